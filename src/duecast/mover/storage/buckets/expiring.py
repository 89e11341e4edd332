"""Keeps a steward that has been replaced from deleting in a bucket, or marking a replica there as complete.

It may freeze between any look and the request that follows, so only the bucket itself can refuse it:

    1. The steward signs a request that expires within VALID_S, by the bucket's clock.
    2. It sends it only if it still holds the fence in the store. So it was signed before any successor began.
    3. A new steward deletes nothing for VALID_S. And no key is written afresh that a removal or repair has not deleted.
"""

import errno
import math
import ssl
import threading
import time
import urllib.error
import urllib.request
from datetime import timedelta
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from http.client import HTTPException
from typing import Literal

import obstore
from obstore.store import S3Store

from duecast.mover.storage.fence import Fence

VALID_S = 10.0
DATE_S = 60.0
"""A reading of the bucket's clock is good for this long."""


class ExpiringRequests:
    def __init__(self, fence: Fence, closed: threading.Event) -> None:
        self._fence, self._closed = fence, closed
        self._date = 0.0, -math.inf  # the server's, and when it was at least that
        self._context = ssl.create_default_context()

    def delete(self, store: S3Store, key: str) -> None:
        if self._closed.wait(self._fence.taken_s + VALID_S + 1 - time.monotonic()):  # a bucket counts whole seconds
            raise InterruptedError(errno.EINTR, "the mover is stopping")
        self._change(store, "DELETE", key, None)

    def write(self, store: S3Store, key: str, data: bytes) -> None:
        self._change(store, "PUT", key, data)

    def _change(self, store: S3Store, method: Literal["DELETE", "PUT"], key: str, data: bytes | None) -> None:
        ahead_s = self._clock_ahead_s(store, key)
        if (valid_s := math.floor(VALID_S - ahead_s)) < 1:
            raise OSError(errno.ETIME, f"this machine's clock is {ahead_s:.0f} s ahead of the bucket's")
        url = obstore.sign(store, method, key, timedelta(seconds=valid_s))
        self._fence.check()
        status, _ = self._send(method, url, data)
        if status >= HTTPStatus.MULTIPLE_CHOICES and (method, status) != ("DELETE", HTTPStatus.NOT_FOUND):
            raise OSError(errno.EHOSTUNREACH, f"the bucket answered a {method} with {status}")

    def _clock_ahead_s(self, store: S3Store, key: str) -> float:
        """At most. A signature bears this machine's date, and the bucket judges it by its own."""
        if time.monotonic() - self._date[1] > DATE_S:
            _, date = self._send("HEAD", obstore.sign(store, "HEAD", key, timedelta(seconds=VALID_S)), None)
            try:
                self._date = parsedate_to_datetime(date).timestamp(), time.monotonic()
            except ValueError:
                raise OSError(errno.EPROTO, "the bucket does not tell its date") from None
        date_s, read_s = self._date
        passed_s = time.monotonic() - read_s  # first, so that a freeze here makes the signature shorter
        return time.time() - date_s - passed_s

    def _send(self, method: str, url: str, data: bytes | None) -> tuple[int, str]:
        request = urllib.request.Request(url, data, {"Content-Type": "application/json"} if data else {}, method=method)
        try:
            answer = urllib.request.urlopen(request, timeout=VALID_S, context=self._context)
        except urllib.error.HTTPError as refusal:
            answer = refusal
        except (OSError, HTTPException):  # its text has the address, and would never read the same
            raise OSError(errno.EHOSTUNREACH, f"the bucket did not answer a {method}") from None
        with answer:
            return answer.status, answer.headers.get("Date", "")
