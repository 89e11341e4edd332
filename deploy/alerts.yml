# Prometheus alert rules. Scrape every controller's /metrics as the job `duecast`; see docs/monitoring.md.
groups:
  - name: duecast
    rules:
      - alert: DuecastPromiseWillBeMissed
        # The counter catches a miss that came and went between two scrapes.
        expr: >-
          max(duecast_requests_will_miss) > 0
          or sum(increase(duecast_events_total{kind="will_miss"}[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: A promise will be missed. `duecast status` says which, and why.

      - alert: DuecastHasNoLeader
        expr: absent(duecast_leader == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No controller leads. Data moves on old orders, but no request is answered and nothing is repaired.

      - alert: DuecastPromiseAtRisk
        expr: max(duecast_requests_at_risk) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A promise depends on the reserve, and may not survive another fault.

      - alert: DuecastControllerDown
        expr: up{job="duecast"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The controller at {{ $labels.instance }} cannot be scraped.

      - alert: DuecastControllerFailed
        expr: increase(duecast_failures_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: A term of {{ $labels.instance }} ended in a bug. Its log has the traceback.

      - alert: DuecastSiteDown
        expr: max by (site) (duecast_site_up) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The mover of {{ $labels.site }} does not report.

      - alert: DuecastMoverAway
        expr: max by (site, mover) (duecast_mover_up) == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} is working without its mover {{ $labels.mover }}."

      - alert: DuecastLinkRateUnconfirmed
        expr: max by (source, target) (duecast_link_confirmed) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Neither end obeys the lowered rate from {{ $labels.source }} to {{ $labels.target }}.

      - alert: DuecastAnswersSlow
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(duecast_answer_seconds_bucket{operation="submit"}[10m]))) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: More than 1 request in 100 waits over a second for its answer.

      - alert: DuecastClockOff
        expr: abs(duecast_clock_error_seconds) > 15 or abs(duecast_site_clock_offset_seconds) > 15
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The date of {{ or $labels.site $labels.instance }} is far from the cluster's.

      - alert: DuecastWebhookBehind
        expr: max by (webhook) (duecast_webhook_lag_events) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The webhook {{ $labels.webhook }} does not take its events.
