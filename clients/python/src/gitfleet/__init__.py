"""A typed, synchronous and asynchronous client of gitfleet's REST API."""

from . import models
from ._async.client import AsyncClient
from ._async.feed import AsyncRefFeed
from ._async.listing import AsyncListing
from ._request import OMITTED, Omitted
from ._sync.client import Client
from ._sync.feed import RefFeed
from ._sync.listing import Listing
from .errors import (
    AuditRecordsExpiredError,
    ConflictError,
    ForbiddenError,
    GitfleetError,
    IncompleteListError,
    InvalidError,
    LimitExceededError,
    MergeConflictError,
    NameExistsError,
    NotAppliedError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    UnauthenticatedError,
    UnavailableError,
)

__all__ = [
    "OMITTED",
    "AsyncClient",
    "AsyncListing",
    "AsyncRefFeed",
    "AuditRecordsExpiredError",
    "Client",
    "ConflictError",
    "ForbiddenError",
    "GitfleetError",
    "IncompleteListError",
    "InvalidError",
    "LimitExceededError",
    "Listing",
    "MergeConflictError",
    "NameExistsError",
    "NotAppliedError",
    "NotFoundError",
    "Omitted",
    "OutcomeUnknownError",
    "OverloadedError",
    "RefFeed",
    "UnauthenticatedError",
    "UnavailableError",
    "models",
]
