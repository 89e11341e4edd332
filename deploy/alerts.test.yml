# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'duecast_requests_will_miss', values: '0x9 1x20'}
    alert_rule_test:
      - {alertname: DuecastPromiseWillBeMissed, eval_time: 9m}
      - alertname: DuecastPromiseWillBeMissed
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A promise will be missed. `duecast status` says which, and why.

  - interval: 1m
    input_series:
      - {series: 'duecast_requests_will_miss', values: '0x20'}
      - {series: 'duecast_events_total{kind="will_miss"}', values: '0x9 1x20'}
    alert_rule_test:
      - {alertname: DuecastPromiseWillBeMissed, eval_time: 20m}
      - alertname: DuecastPromiseWillBeMissed
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A promise will be missed. `duecast status` says which, and why.

  - interval: 1m
    input_series:
      - {series: 'duecast_leader{instance="one"}', values: '1x4 0x20'}
      - {series: 'duecast_leader{instance="two"}', values: '0x5 1x4 0x20'}
    alert_rule_test:
      - {alertname: DuecastHasNoLeader, eval_time: 6m}
      - alertname: DuecastHasNoLeader
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No controller leads. Data moves on old orders, but no request is answered and nothing is repaired.

  - interval: 1m
    input_series:
      - {series: 'duecast_requests_at_risk', values: '1x20'}
    alert_rule_test:
      - {alertname: DuecastPromiseAtRisk, eval_time: 5m}
      - alertname: DuecastPromiseAtRisk
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: A promise depends on the reserve, and may not survive another fault.

  - interval: 1m
    input_series:
      - {series: 'up{job="duecast", instance="one"}', values: '0x20'}
    alert_rule_test:
      - {alertname: DuecastControllerDown, eval_time: 2m}
      - alertname: DuecastControllerDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, job: duecast, instance: one}
            exp_annotations:
              summary: The controller at one cannot be scraped.

  - interval: 1m
    input_series:
      - {series: 'duecast_failures_total{instance="one"}', values: '0x4 1x30'}
    alert_rule_test:
      - {alertname: DuecastControllerFailed, eval_time: 25m}
      - alertname: DuecastControllerFailed
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: one}
            exp_annotations:
              summary: A term of one ended in a bug. Its log has the traceback.

  - interval: 1m
    input_series:
      - {series: 'duecast_site_up{site="ams"}', values: '1x4 0x20'}
      - {series: 'duecast_site_up{site="fra"}', values: '1x20'}
    alert_rule_test:
      - {alertname: DuecastSiteDown, eval_time: 6m}
      - alertname: DuecastSiteDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: ticket, site: ams}
            exp_annotations:
              summary: The mover of ams does not report.

  - interval: 1m
    input_series:
      - {series: 'duecast_link_confirmed{source="ams", target="fra"}', values: '1x4 0x20'}
    alert_rule_test:
      - {alertname: DuecastLinkRateUnconfirmed, eval_time: 4m}
      - alertname: DuecastLinkRateUnconfirmed
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: page, source: ams, target: fra}
            exp_annotations:
              summary: Neither end obeys the lowered rate from ams to fra.

  - interval: 1m
    input_series:
      - {series: 'duecast_answer_seconds_bucket{operation="submit", le="1.0"}', values: '0+100x20 2090+90x30'}
      - {series: 'duecast_answer_seconds_bucket{operation="submit", le="2.5"}', values: '0+100x50'}
      - {series: 'duecast_answer_seconds_bucket{operation="submit", le="+Inf"}', values: '0+100x50'}
    alert_rule_test:
      - {alertname: DuecastAnswersSlow, eval_time: 20m}
      - alertname: DuecastAnswersSlow
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: More than 1 request in 100 waits over a second for its answer.

  - interval: 1m
    input_series:
      - {series: 'duecast_site_clock_offset_seconds{site="ams"}', values: '-120x20'}
      - {series: 'duecast_clock_error_seconds{instance="one"}', values: '1x20'}
    alert_rule_test:
      - {alertname: DuecastClockOff, eval_time: 5m}
      - alertname: DuecastClockOff
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: ticket, site: ams}
            exp_annotations:
              summary: The date of ams is far from the cluster's.

  - interval: 1m
    input_series:
      - {series: 'duecast_webhook_lag_events{webhook="pager"}', values: '3 0 5x20'}
    alert_rule_test:
      - {alertname: DuecastWebhookBehind, eval_time: 11m}
      - alertname: DuecastWebhookBehind
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: ticket, webhook: pager}
            exp_annotations:
              summary: The webhook pager does not take its events.

  - interval: 1m
    input_series:
      - {series: 'duecast_mover_up{site="ams", mover="ams-2"}', values: '1x4 0x20'}
    alert_rule_test:
      - {alertname: DuecastMoverAway, eval_time: 14m}
      - alertname: DuecastMoverAway
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: ticket, site: ams, mover: ams-2}
            exp_annotations:
              summary: ams is working without its mover ams-2.
