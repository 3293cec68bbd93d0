"""Checks and decodes responses. It does no I/O."""

import zlib
from typing import TypeVar

import httpx
from pydantic import ValidationError

from . import errors, models
from ._model import Model
from ._request import OMITTED, Request
from ._retry import AttemptError, FailureKind

ModelT = TypeVar("ModelT", bound=Model)

REQUEST_ID_HEADER = "X-Request-Id"
# It has room for the escaped paths of a merge conflict.
MAX_ERROR_BYTES = 8 << 20
ERROR_CLASSES: dict[str, type[errors.NotAppliedError]] = {
    "invalid": errors.InvalidError,
    "unauthenticated": errors.UnauthenticatedError,
    "forbidden": errors.ForbiddenError,
    "not_found": errors.NotFoundError,
    "name_exists": errors.NameExistsError,
    "conflict": errors.ConflictError,
    "merge_conflict": errors.MergeConflictError,
    "limit_exceeded": errors.LimitExceededError,
    "overloaded": errors.OverloadedError,
    "unavailable": errors.UnavailableError,
    "outcome_unknown": errors.UnavailableError,  # RetryState replaces it if the request is a mutation.
}


def get_media_type(response: httpx.Response) -> str:
    return str(response.headers.get("Content-Type", "")).partition(";")[0]


def is_node_success(request: Request, response: httpx.Response) -> bool:
    """A proxy's page, or the listing that a proxy gets by following a redirect with GET, is no success."""
    return (
        response.status_code in request.statuses
        and (response.status_code == 206) == (request.byte_range is not OMITTED)
        and REQUEST_ID_HEADER in response.headers
        and (not request.media_types or get_media_type(response) in request.media_types)
    )


def convert_error(details: models.Error, response: httpx.Response) -> errors.GitfleetError:
    error_class = ERROR_CLASSES.get(details.code, errors.NotAppliedError)
    return error_class(details.message, details, response.status_code, response.headers.get(REQUEST_ID_HEADER))


def classify_response(response: httpx.Response, body: bytes) -> AttemptError:
    """Returns the failure for a response that is not a node's success."""
    status, request_id = response.status_code, response.headers.get(REQUEST_ID_HEADER)
    try:
        details = models.ErrorResponse.model_validate_json(body).error
    except ValidationError:
        details = None
    is_truncated = not details and status >= 400 and request_id and get_media_type(response) == "application/json"
    if details and details.retryable:
        kind = FailureKind.REFUSED
    elif is_truncated or status in (429, 502, 503, 504):
        kind = FailureKind.UNANSWERED
    else:
        kind = FailureKind.REJECTED if 300 <= status < 500 else FailureKind.UNVERIFIED
    if details:
        error = convert_error(details, response)
    else:
        message = f"{response.url.netloc.decode()} answered {status}, which is not a gitfleet response to this request"
        if response.has_redirect_location:
            message += f"; the redirect to {response.headers['Location']!r:.200} is not followed"
        elif status >= 400 and (text := body.decode(errors="replace").strip()):
            message += f": {text[:100]!r}"
        error_class = errors.UnavailableError if kind is FailureKind.UNANSWERED else errors.NotAppliedError
        error = error_class(message, None, status, request_id)
    retry_after = response.headers.get("Retry-After", "")
    return AttemptError(kind, error, int(retry_after) if retry_after.isdecimal() else 0)


def decode_model(model_class: type[ModelT], body: bytes) -> ModelT:
    """A proxy can end a truncated body cleanly, so an invalid body is a lost response."""
    try:
        return model_class.model_validate_json(body)
    except ValidationError as cause:
        raise AttemptError(FailureKind.UNANSWERED, errors.UnavailableError(f"invalid response: {cause}")) from None


def secure_remotes(result: Model, base_url: str) -> None:
    """Replaces each plain-HTTP remote if base_url is HTTPS. A node cannot detect every proxy that terminates TLS."""
    if isinstance(result, models.RepositoryList):
        for repository in result.repos:
            secure_remotes(repository, base_url)
    elif isinstance(result, models.Repository) and is_https(base_url) and not is_https(result.remote):
        result.remote = f"{base_url}/{result.name}.git"


def is_https(url: str) -> bool:
    return url.lower().startswith("https://")


class ArchiveVerifier:
    """Detects a truncated gzip stream. Through an HTTP/1.0 proxy, an aborted response ends like a complete one."""

    def __init__(self) -> None:
        self._decompressor = zlib.decompressobj(wbits=31)

    def add_chunk(self, chunk: bytes) -> None:
        try:
            while not self._decompressor.eof and self._decompressor.decompress(chunk, 1 << 20):
                chunk = self._decompressor.unconsumed_tail
        except zlib.error as cause:
            raise httpx.DecodingError(f"the archive is corrupt: {cause}") from cause

    def check_end(self) -> None:
        if not self._decompressor.eof:
            raise httpx.DecodingError("the archive is truncated")


class EventParser:
    """Parses server-sent events. The server sends the type before the data, and the data as one line."""

    def __init__(self) -> None:
        self._partial_line = bytearray()
        self._event_type = b""

    def parse_chunk(self, chunk: bytes) -> list[tuple[bytes, bytes]]:
        """Returns the type and data of each event that chunk completes."""
        # Response.iter_lines would return a truncated last line, and split a ref name at U+0085.
        events = []
        *line_ends, remainder = chunk.split(b"\n")
        for line_end in line_ends:
            field, _, value = (bytes(self._partial_line) + line_end).strip().partition(b": ")
            self._partial_line.clear()
            if field == b"event":
                self._event_type = value
            elif field == b"data":
                events.append((self._event_type, value))
        self._partial_line += remainder
        return events
