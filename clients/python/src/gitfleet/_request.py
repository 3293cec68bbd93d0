"""Encodes the arguments of a call."""

import base64
import enum
import json
import re
import secrets
from dataclasses import dataclass, field
from datetime import datetime
from urllib.parse import quote, urlencode

from .errors import InvalidError


class Omitted(enum.Enum):
    """The default of an optional argument. None is not, because an unset variable must not lift a restriction."""

    OMITTED = enum.auto()


OMITTED = Omitted.OMITTED


@dataclass(frozen=True)
class Request:
    """Everything that is the same in each attempt. statuses and media_types describe a successful response."""

    method: str
    path: str
    statuses: tuple[int, ...]
    media_types: tuple[str, ...]
    query: dict[str, object] = field(default_factory=dict)
    body: dict[str, object] | None = None
    idempotency_key: str | None = None
    """It is None unless the request is a mutation."""
    is_slow: bool = False
    """The server may work for minutes before it responds."""
    byte_range: range | Omitted = OMITTED
    """The offsets of the requested bytes. If it is set, 206 is the only success."""

    def encode_headers(self) -> dict[str, str]:
        if self.byte_range is OMITTED:
            return {}
        if not self.byte_range or self.byte_range.start < 0 or self.byte_range.step != 1:
            raise InvalidError(f"byte_range is {self.byte_range!r}: expected range(start, end) with 0 <= start < end")
        return {"Range": f"bytes={self.byte_range.start}-{min(self.byte_range.stop, 1 << 60) - 1}"}

    def encode_target(self) -> str:
        pairs = []
        for name, value in self.query.items():
            if value is OMITTED or (name == "cursor" and value is None):
                continue
            for item in value if isinstance(value, list) else [value]:
                if not isinstance(item, str | int):
                    raise InvalidError(f"{name} must not be {item!r}; omit it to get its default")
                pairs.append((name, json.dumps(item) if isinstance(item, bool) else item))
        return self.path + ("?" + urlencode(pairs, errors="surrogateescape") if pairs else "")

    def encode_body(self) -> bytes | None:
        if self.body is None:
            return None
        try:
            return json.dumps(convert_to_json("body", self.body), ensure_ascii=False).encode()
        except UnicodeEncodeError as error:
            raise InvalidError("a string is not valid UTF-8; for a file, use content_base64 or path_base64") from error


def convert_to_json(name: str, value: object) -> object:
    """Returns the JSON form of the field name. Only a field whose name ends with _base64 takes bytes."""
    if isinstance(value, dict):
        return {key: convert_to_json(str(key), item) for key, item in value.items() if item is not OMITTED}
    if isinstance(value, list | tuple):
        return [convert_to_json(name, item) for item in value]
    if isinstance(value, bytes) and name.endswith("_base64"):
        return base64.b64encode(value).decode()
    if isinstance(value, datetime):
        return value.isoformat()
    if isinstance(value, str | int | float | None):
        return value
    raise InvalidError(f"{name} must not have the type {type(value).__name__}")


def escape_segment(value: str | int) -> str:
    """Returns value as exactly one path segment, so that it cannot address another endpoint."""
    # The server removes a trailing slash even if it is escaped.
    if not isinstance(value, str | int) or "" in str(value).split("/"):
        raise InvalidError(f"a name or id must not be {value!r}")
    segment = quote(str(value), safe="", errors="surrogateescape")
    return segment if segment.strip(".") else segment.replace(".", "%2E")


def escape_repository(repo: str) -> str:
    namespace, _, name = repo.partition("/")
    if not namespace or not name:
        raise InvalidError(f"repository name {repo!r} does not have the form namespace/name")
    return f"{escape_segment(namespace)}/{escape_segment(name)}"


def check_header_value(name: str, value: str) -> str:
    """Returns value. The error omits it, because it may be a token."""
    if not isinstance(value, str) or not re.fullmatch(r"[!-~]([ -~]*[!-~])?", value):
        raise InvalidError(f"{name} must be a non-empty string of printable ASCII without surrounding spaces")
    return value


def choose_idempotency_key(key: str | Omitted) -> str:
    return secrets.token_urlsafe(18) if key is OMITTED else check_header_value("idempotency_key", key)


def format_authorization(token: str) -> str:
    return "Bearer " + check_header_value("token", token and token.strip())


def parse_base_url(text: str) -> str:
    url = text.strip().rstrip("/")
    if not re.fullmatch(r"(?i)https?://(\[[0-9a-f:.]+\]|[\w.-]+)(:[0-9]{1,5})?(/[^\s?#]*)?", url):
        raise InvalidError(f"server URL {text!r} does not have the form http://HOST:PORT or https://HOST:PORT")
    return url
