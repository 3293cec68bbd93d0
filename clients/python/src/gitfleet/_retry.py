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


class FailureKind(enum.Enum):
    REJECTED = enum.auto()
    """Final, and this attempt was not applied. A paused node may still apply an earlier one."""
    UNVERIFIED = enum.auto()
    """Final, and a mutation may be applied: a server error, or a success that no node is known to have sent."""
    REFUSED = enum.auto()
    """Transient, and this attempt was not applied."""
    UNANSWERED = enum.auto()
    """Transient, and a mutation may be applied."""


class AttemptError(Exception):
    """One failed attempt. The call raises error if it ends now and cannot have been applied."""

    def __init__(self, kind: FailureKind, error: GitfleetError, retry_after: int = 0) -> None:
        self.kind, self.error, self.retry_after = kind, error, retry_after
        self.is_transient = kind in (FailureKind.REFUSED, FailureKind.UNANSWERED)


def classify_transport_error(cause: httpx.RequestError, base_url: str) -> AttemptError:
    message = f"request to {base_url} failed: {cause!r}"
    error: GitfleetError = UnavailableError(message)
    kind = FailureKind.UNANSWERED
    if is_certificate_error(cause):
        kind, error = FailureKind.REJECTED, NotAppliedError(message)
    elif isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout | httpx.PoolTimeout):
        kind = FailureKind.REFUSED
    error.__cause__ = cause
    return AttemptError(kind, error)


def is_certificate_error(error: httpx.RequestError) -> bool:
    # httpcore passes the original exception as the argument of its own.
    arguments = error.__cause__.args if error.__cause__ else ()
    return any(isinstance(argument, ssl.SSLCertVerificationError) for argument in arguments)


class URLRotation:
    """The base URLs of a client. All its calls use the same one until that fails."""

    def __init__(self, urls: list[str]) -> None:
        self.urls = urls
        self.index = 0

    def advance_from(self, failed_index: int) -> None:
        """Concurrent calls that fail on one URL advance only once."""
        if self.index == failed_index:
            self.index = (failed_index + 1) % len(self.urls)


class RetryState:
    """The attempts of one call. idempotency_key is None for a read."""

    def __init__(self, url_count: int, retry_timeout: float, idempotency_key: str | None) -> None:
        self._url_count = url_count
        self._deadline = monotonic() + retry_timeout
        self._idempotency_key = idempotency_key
        self._backoff = INITIAL_BACKOFF
        self._may_be_applied = False
        self._attempt_count = 0
        self._min_attempt_count = 0

    def plan_retry(self, failure: AttemptError, attempt_duration: float) -> float:
        """Returns the seconds to wait before the next attempt, or raises the error of the call."""
        self._may_be_applied |= failure.kind in (FailureKind.UNANSWERED, FailureKind.UNVERIFIED)
        self._attempt_count += 1
        # A silent or isolated node can use up the retry timeout in one attempt.
        if isinstance(failure.error.__cause__, httpx.TimeoutException):
            self._min_attempt_count = self._url_count
        elif attempt_duration >= SLOW_ATTEMPT_DURATION:
            self._min_attempt_count = max(self._min_attempt_count, min(SLOW_ATTEMPT_URL_COUNT, self._url_count))
        delay = failure.retry_after + random.uniform(self._backoff / 2, self._backoff)
        self._backoff = min(2 * self._backoff, MAX_BACKOFF)
        can_continue = monotonic() + delay < self._deadline or self._attempt_count < self._min_attempt_count
        if failure.is_transient and can_continue:
            return delay
        cause = failure.error
        if not self._may_be_applied or self._idempotency_key is None:
            raise cause
        message = f"the request may or may not have been applied: {cause.args[0]}"
        error = OutcomeUnknownError(message, status_code=cause.status_code, request_id=cause.request_id)
        error.idempotency_key = self._idempotency_key
        raise error from cause
