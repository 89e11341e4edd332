"""Where a daemon listens, and where in a bucket something lies."""

import re

from duecast.model.errors import Invalid


def split_address(address: str, field: str = "address") -> tuple[str, int]:
    match = re.fullmatch(r"(\S+):(\d{1,5})", address)
    if not match or not 0 < int(match[2]) < 65536:
        raise Invalid(field, f"cannot read {address!r}; write it like host:7400")
    return match[1].strip("[]"), int(match[2])


def is_bucket_url(text: str) -> bool:
    return text.startswith("s3://")


def split_bucket_url(url: str, field: str) -> tuple[str, str]:
    """The bucket and the prefix. Nothing that a server might read as another place gets through."""
    match = re.fullmatch(r"s3://([a-z0-9][a-z0-9.-]{1,62})((?:/[^/\\\x00-\x1f\x7f\ud800-\udfff]+)*)/?", url)
    if not match or {".", ".."} & set(match[2].split("/")):
        raise Invalid(field, f"cannot read {url!r}; write it like s3://bucket/prefix")
    return match[1], match[2].removeprefix("/")
