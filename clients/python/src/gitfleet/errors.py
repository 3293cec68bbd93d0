"""The exceptions of the client. A failed mutation raises either a NotAppliedError or an OutcomeUnknownError."""

from . import models


class GitfleetError(Exception):
    """The base class. details is the server's error body. An attribute is None if no response supplied it."""

    def __init__(
        self,
        message: str,
        details: models.Error | None = None,
        status_code: int | None = None,
        request_id: str | None = None,
    ) -> None:
        super().__init__(message)
        self.details = details
        self.status_code = status_code
        self.request_id = request_id

    def __str__(self) -> str:
        return super().__str__() + (f" (request {self.request_id})" if self.request_id else "")


class OutcomeUnknownError(GitfleetError):
    """The mutation may be applied, also later. Repeat the call with idempotency_key to learn the result."""

    idempotency_key: str


class NotAppliedError(GitfleetError):
    """No attempt of this call has changed anything, and none will."""


class InvalidError(NotAppliedError):
    """An argument is invalid, or the events after a cursor are no longer retained."""


class UnauthenticatedError(NotAppliedError):
    """The token is malformed, expired or revoked."""


class ForbiddenError(NotAppliedError):
    """The token is insufficient, or the repository is read-only."""


class NotFoundError(NotAppliedError):
    """The repository, revision, path or endpoint does not exist."""


class NameExistsError(NotAppliedError):
    """Another repository has the name."""


class ConflictError(NotAppliedError):
    """A ref has moved to details.current_tip, or an idempotency key or a cursor belongs to something else."""


class MergeConflictError(NotAppliedError):
    """The commits cannot be combined with the branch. details.paths lists conflicting files."""


class LimitExceededError(NotAppliedError):
    """The request exceeds a limit or a quota."""


class UnavailableError(NotAppliedError):
    """No node served the call within the retry timeout, or a download was interrupted. A later call may succeed."""


class OverloadedError(UnavailableError):
    """The last attempt was refused because of load."""


class AuditRecordsExpiredError(GitfleetError):
    """An audit record after the cursor has expired. A listing without a cursor returns those that remain."""


class IncompleteListError(GitfleetError):
    """Ends a listing that may lack the items of unavailable_shards, or of the repositories in unsearched."""

    unavailable_shards: list[int]
    unsearched: list[str]
