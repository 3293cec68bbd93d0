"""Follows the cursors of a list."""

from collections.abc import AsyncIterator, Callable
from dataclasses import replace
from typing import Generic, TypeVar

from .. import models
from .._request import OMITTED, Request
from .._response import ModelT
from ..errors import AuditRecordsExpiredError, IncompleteListError
from .transport import AsyncTransport

ItemT = TypeVar("ItemT")

MAX_PAGE_SIZE = 1000


class AsyncListing(Generic[ModelT, ItemT]):
    """The items of every page of a list. Each iteration starts again, and requests a page only when it needs it."""

    def __init__(
        self,
        transport: AsyncTransport,
        request: Request,
        page_class: type[ModelT],
        get_items: Callable[[ModelT], list[ItemT]],
    ) -> None:
        self._transport = transport
        self._request = request
        self._page_class = page_class
        self._get_items = get_items

    async def iterate_pages(self) -> AsyncIterator[ModelT]:
        """Yields the pages as they are. The caller must check their fields incomplete and unsearched."""
        request = self._request
        while True:
            page = await self._transport.fetch_model(request, self._page_class)
            cursor = vars(page)["next_cursor"]
            yield page
            if not cursor:
                return
            # Only the first page has the default size, because many callers stop early.
            limit = MAX_PAGE_SIZE if request.query["limit"] is OMITTED else request.query["limit"]
            request = replace(request, query={**request.query, "cursor": cursor, "limit": limit})

    async def __aiter__(self) -> AsyncIterator[ItemT]:
        unavailable_shards: set[int] = set()
        unsearched: list[str] = []
        async for page in self.iterate_pages():
            if isinstance(page, models.AuditPage) and page.incomplete:
                raise AuditRecordsExpiredError("audit records after the cursor have expired")
            if isinstance(page, models.RepositoryList):
                unavailable_shards.update(page.unavailable_shards)
            if isinstance(page, models.ObjectSearchPage):
                unsearched += page.unsearched
            for item in self._get_items(page):
                yield item
        if unavailable_shards or unsearched:
            missing = f"repositories {unsearched}" if unsearched else f"shards {sorted(unavailable_shards)}"
            error = IncompleteListError(f"the listing is incomplete: {missing} are unavailable")
            error.unavailable_shards, error.unsearched = sorted(unavailable_shards), unsearched
            raise error
