"""One bucket, with the store's kinds of error: a missing object is damage, and a bucket that fails is not.

While a bucket fails, every call but `try_again` is refused at once. Otherwise each would wait out its timeout, and
hold up the link whose turn it is.
"""

import errno
import time
import tomllib
from collections.abc import Callable, Iterator
from datetime import timedelta
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from obstore.exceptions import BaseError, PermissionDeniedError
from obstore.store import S3Store

from duecast.config import S3Entry
from duecast.model.errors import Invalid
from duecast.model.settings import Settings
from duecast.mover.storage.buckets.expiring import ExpiringRequests
from duecast.mover.storage.interface import Damaged

_T = TypeVar("_T")

PART_BYTES = 8 << 20
MAX_PARTS = 10_000
UPLOADING_BYTES = 48 << 20
WRITE_TIMEOUT_S = 120.0


class Credentials(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    access_key_id: str
    secret_access_key: str


class Object(NamedTuple):
    key: str
    size_bytes: int
    mtime_ns: int
    tag: str | None


def read_credentials(path: Path) -> Credentials:
    try:
        return msgspec.convert(tomllib.loads(path.read_text()), Credentials)
    except OSError as error:
        raise Invalid("s3.credentials_file", f"cannot read {path}: {error.strerror}") from None
    except (ValueError, msgspec.ValidationError):
        raise Invalid("s3.credentials_file", f"{path} must be TOML with access_key_id and secret_access_key") from None


class Bucket:
    def __init__(
        self,
        name: str,
        entry: S3Entry,
        credentials: Credentials | None,
        settings: Settings,
        expiring: ExpiringRequests | None = None,
    ) -> None:
        """Give `expiring` if the site has other movers, one of which may take over from this one."""
        self._expiring = expiring
        access = {"endpoint": entry.endpoint, "region": entry.region}
        access |= msgspec.structs.asdict(credentials) if credentials else {}

        def connect(timeout_s: float) -> S3Store:
            return S3Store(
                name,
                config={key: value for key, value in access.items() if value},  # type: ignore[arg-type]
                client_options={
                    "allow_http": (entry.endpoint or "").startswith("http://"),
                    "timeout": timedelta(seconds=timeout_s),
                },
                retry_config={"max_retries": 5, "retry_timeout": timedelta(seconds=timeout_s / 2)},
            )

        self.name, self._patience_s = name, settings.round_s
        self._quick, self._slow = connect(2 * settings.silence_s), connect(WRITE_TIMEOUT_S)
        self._failure: tuple[float, str, str] | None = None  # since when, on which key, and why
        self._good_key = ""

    @property
    def is_away(self) -> bool:
        """It has failed for so long that copies had better be planned without it."""
        failure = self._failure
        return failure is not None and time.monotonic() - failure[0] > self._patience_s

    def try_again(self) -> str | None:
        """Returns why the bucket still fails, if it does."""
        if failure := self._failure:
            self._look(failure[1])
        return self._failure[2] if self._failure else None

    def size_bytes(self, key: str) -> int | None:
        found = self.find(key)
        return found.size_bytes if found else None

    def find(self, key: str) -> Object | None:
        try:
            found = self._call(key, lambda: self._quick.head(key))
        except FileNotFoundError:
            return None
        return Object(key, found["size"], int(found["last_modified"].timestamp()) * 10**9, found["e_tag"])

    def below(self, prefix: str) -> Iterator[list[Object]]:
        """In pages."""
        pages = self._slow.list(prefix or None, chunk_size=1000)
        while page := self._call(f"{prefix}/", lambda: next(pages, None)):
            yield [Object(o["path"], o["size"], int(o["last_modified"].timestamp()) * 10**9, o["e_tag"]) for o in page]

    def read(self, key: str, offset: int, size_bytes: int) -> bytes:
        try:
            data = self._call(key, lambda: self._quick.get_range(key, start=offset, length=size_bytes).to_bytes())
        except OSError:  # a range that lies beyond the end is an error like any other
            if (self.size_bytes(key) or 0) >= offset + size_bytes:
                raise
            data = b""
        if len(data) != size_bytes:
            raise Damaged(f"{key!r} is gone, or too short")
        return data

    def write(self, key: str, data: bytes) -> None:
        self._call(key, lambda: self._slow.put(key, data, use_multipart=False))

    def write_large(self, key: str, blocks: Iterator[bytes], size_bytes: int) -> None:
        part_bytes = max(PART_BYTES, -(-size_bytes // MAX_PARTS))
        at_once = max(1, UPLOADING_BYTES // part_bytes)
        self._call(key, lambda: self._slow.put(key, blocks, chunk_size=part_bytes, max_concurrency=at_once))

    def write_marker(self, key: str, data: bytes) -> None:
        if expiring := self._expiring:
            self._call(key, lambda: expiring.write(self._slow, key, data))
        else:
            self.write(key, data)

    def delete(self, key: str) -> None:
        if self.find(key):
            self._delete(key)

    def delete_keys(self, keys: list[str], each: Callable[[Callable[[str], None], list[str]], Iterator[None]]) -> None:
        """Some may be gone already. A request for many objects cannot be made to expire."""
        if self._expiring:
            list(each(self._delete, keys))
        else:
            self._call(keys[0], lambda: self._slow.delete(keys))

    def _delete(self, key: str) -> None:
        expiring = self._expiring
        self._call(key, lambda: expiring.delete(self._slow, key) if expiring else self._slow.delete(key))

    def _call(self, key: str, request: Callable[[], _T]) -> _T:
        if failure := self._failure:
            raise OSError(errno.EHOSTUNREACH, failure[2])
        try:
            answer = request()
        except FileNotFoundError as error:
            raise FileNotFoundError(errno.ENOENT, self._reason(error), key) from None
        except BaseError as error:
            denied = self._look(self._good_key or key) and isinstance(error, PermissionDeniedError)
            raise OSError(errno.EACCES if denied else errno.EHOSTUNREACH, self._reason(error), key) from None
        self._good_key = key
        return answer

    def _look(self, key: str) -> bool:
        """Trouble with one object is not the bucket's. So this asks for one beside it, which need not exist."""
        try:
            self._quick.head(f"{key.rpartition('/')[0]}/.duecast")
        except FileNotFoundError:
            pass
        except BaseError as error:
            # Being denied a prefix that has never been open must not close the others.
            closed = self._good_key or not isinstance(error, PermissionDeniedError)
            since_s = self._failure[0] if self._failure else time.monotonic()
            self._failure = (since_s, key, self._reason(error)) if closed else None
            return False
        self._failure = None
        return True

    def _reason(self, error: Exception) -> str:
        """Without the address and the timings, so that the same trouble always reads the same."""
        line = str(error).partition("\n")[0]
        return f"bucket {self.name}: {(line.partition(' - ')[2] or line).partition('<?xml')[0].rstrip(': ')[:200]}"
