"""Decides what a failed attempt proves, and whether another one follows. It does no I/O."""

import enum
import random
import ssl
from time import monotonic

import httpx

from .errors import GitfleetError, NotAppliedError, OutcomeUnknownError, UnavailableError

INITIAL_BACKOFF = 0.05
MAX_BACKOFF = 2.0
# A node that is cut off from its peers answers after 10 s. Every node is as slow if a shard has no leader,
# so a failure after SLOW_ATTEMPT_DURATION seconds leads to only SLOW_ATTEMPT_URL_COUNT URLs.
SLOW_ATTEMPT_DURATION = 5.0
SLOW_ATTEMPT_URL_COUNT = 3
# After a timeout, calls try a URL last for SILENT_URL_DELAY seconds.
SILENT_URL_DELAY = 60.0
# httpcore does not convert the SSLError of a damaged record in its asynchronous backend.
TRANSPORT_ERRORS = (httpx.RequestError, ssl.SSLError)


class FailureKind(enum.Enum):
    REJECTED = enum.auto()
    """Final, and this attempt was not applied. A paused node may still apply an earlier one."""
    UNVERIFIED = enum.auto()
    """Final, and a mutation may be applied: a server error, or a success that no node is known to have sent."""
    UNTRUSTED = enum.auto()
    """Final once every URL has had it, and nothing was sent: the certificate is not accepted."""
    REFUSED = enum.auto()
    """Transient, and this attempt was not applied."""
    UNANSWERED = enum.auto()
    """Transient, and a mutation may be applied."""


class AttemptError(Exception):
    """One failed attempt. The call raises error if it ends now and cannot have been applied."""

    def __init__(self, kind: FailureKind, error: GitfleetError, retry_after: int = 0) -> None:
        self.kind, self.error, self.retry_after = kind, error, retry_after
        self.is_transient = kind in (FailureKind.REFUSED, FailureKind.UNANSWERED)


def classify_transport_error(cause: Exception, base_url: str) -> AttemptError:
    message = f"request to {base_url} failed: {cause!r}"
    error: GitfleetError = UnavailableError(message)
    kind = FailureKind.UNANSWERED
    if is_certificate_error(cause):
        kind, error = FailureKind.UNTRUSTED, NotAppliedError(message)
    elif isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout | httpx.PoolTimeout):
        kind = FailureKind.REFUSED
    error.__cause__ = cause
    return AttemptError(kind, error)


def is_certificate_error(error: Exception) -> bool:
    # httpcore passes the original exception as the argument of its own.
    arguments = error.__cause__.args if error.__cause__ else ()
    return any(isinstance(argument, ssl.SSLCertVerificationError) for argument in arguments)


class URLRotation:
    """The base URLs of a client. All its calls start with the same one until that fails or another one does better."""

    def __init__(self, urls: list[str]) -> None:
        self.urls = urls
        self.index = 0
        self._silent_until = [float("-inf")] * len(urls)

    def list_indexes(self) -> list[int]:
        """Returns the order in which a call tries the URLs."""
        now, start = monotonic(), self.index
        return sorted(range(len(self.urls)), key=lambda i: (self._silent_until[i] > now, (i - start) % len(self.urls)))

    def record_failure(self, failed_index: int, *, is_silent: bool) -> None:
        """Concurrent calls that fail on one URL advance only once."""
        if is_silent:
            self._silent_until[failed_index] = monotonic() + SILENT_URL_DELAY
        if self.index == failed_index:
            self.index = (failed_index + 1) % len(self.urls)


class RetryState:
    """The attempts of one call. idempotency_key is None for a read."""

    def __init__(self, rotation: URLRotation, retry_timeout: float, idempotency_key: str | None) -> None:
        self._rotation = rotation
        self._url_indexes = rotation.list_indexes()
        self._url_count = len(self._url_indexes)
        self._untrusted_indexes: set[int] = set()
        self._last_response: GitfleetError | None = None
        self._deadline = monotonic() + retry_timeout
        self._idempotency_key = idempotency_key
        self._backoff = INITIAL_BACKOFF
        self._may_be_applied = False
        self._attempt_count = 0
        self._min_attempt_count = 0

    def get_url_index(self) -> int:
        return self._url_indexes[self._attempt_count % self._url_count]

    def record_success(self) -> None:
        if self._attempt_count > 0:
            self._rotation.index = self.get_url_index()

    def plan_retry(self, failure: AttemptError, attempt_duration: float) -> float:
        """Returns the seconds to wait before the next attempt, or raises the error of the call."""
        url_index, is_silent = self.get_url_index(), isinstance(failure.error.__cause__, httpx.TimeoutException)
        # The error of a node may concern only this call, and must not send the others to a worse URL.
        if failure.error.details is None or attempt_duration >= SLOW_ATTEMPT_DURATION:
            self._rotation.record_failure(url_index, is_silent=is_silent)
        can_retry = failure.is_transient
        if failure.kind is FailureKind.UNTRUSTED:
            self._untrusted_indexes.add(url_index)
            can_retry = len(self._untrusted_indexes) < self._url_count
        self._may_be_applied |= failure.kind in (FailureKind.UNANSWERED, FailureKind.UNVERIFIED)
        self._attempt_count += 1
        # A silent or isolated node can use up the retry timeout in one attempt.
        if is_silent or failure.kind is FailureKind.UNTRUSTED:
            self._min_attempt_count = self._url_count
        elif attempt_duration >= SLOW_ATTEMPT_DURATION:
            self._min_attempt_count = max(self._min_attempt_count, min(SLOW_ATTEMPT_URL_COUNT, self._url_count))
        delay = failure.retry_after + random.uniform(self._backoff / 2, self._backoff)
        self._backoff = min(2 * self._backoff, MAX_BACKOFF)
        can_continue = monotonic() + delay < self._deadline or self._attempt_count < self._min_attempt_count
        cause = failure.error
        # The connection error of a node that is down must not hide why the other nodes failed.
        if cause.status_code is not None:
            self._last_response = cause
        elif self._last_response is not None:
            cause.args = (f"{cause.args[0]}; the response to an earlier attempt was: {self._last_response}",)
        if can_retry and can_continue:
            return delay
        if not self._may_be_applied or self._idempotency_key is None:
            raise cause
        message = f"the request may or may not have been applied: {cause.args[0]}"
        error = OutcomeUnknownError(message, status_code=cause.status_code, request_id=cause.request_id)
        error.idempotency_key = self._idempotency_key
        raise error from cause
