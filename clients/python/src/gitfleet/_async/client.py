"""The client, and its calls that consist of several operations."""

import asyncio
import copy
import hashlib
import itertools
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import replace
from typing import Self

import httpx

from .. import models
from .._process import ProcessLocalClient
from .._request import (
    OMITTED,
    Omitted,
    check_header_value,
    choose_idempotency_key,
    format_authorization,
    parse_base_url,
)
from .._retry import URLRotation
from ..errors import InvalidError, NotAppliedError, OutcomeUnknownError
from .listing import AsyncListing
from .operations import AsyncOperations
from .transport import AsyncTransport


class AsyncClient(AsyncOperations):
    """Calls gitfleet's REST API, and is safe for concurrent use and across fork().

    Every mutation has an idempotency key, so the client can repeat it on the next URL without applying it twice.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        retry_timeout: float = 30.0,
        idle_timeout: float = 30.0,
        http_client: httpx.AsyncClient | None = None,
    ) -> None:
        """Makes no request.

        urls: The base URLs of nodes or load balancers, as a sequence or separated by commas.

        retry_timeout: The seconds after which a call starts no further attempt, except on untried URLs after a
        timeout or a slow failure.

        idle_timeout: The seconds for which an attempt waits for the next bytes of a response.

        http_client: Supplies TLS and proxy settings. The caller closes it. Its transport must not resend requests,
        and only one process can use it.
        """
        base_urls = [parse_base_url(url) for url in (urls.split(",") if isinstance(urls, str) else urls)]
        if not base_urls:
            raise InvalidError("urls is empty")
        headers = {"Authorization": format_authorization(token)}
        self._owns_http_client = True
        # Each feed occupies a connection, so a limit on their number could block every other call.
        # More idle connections make httpx's pool slower: see journal/design/python-client.md.
        limits = httpx.Limits(max_keepalive_connections=20)
        http_clients = ProcessLocalClient(http_client, lambda: httpx.AsyncClient(limits=limits))
        self._transport = AsyncTransport(http_clients, URLRotation(base_urls), headers, retry_timeout, idle_timeout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        """Closes the connections, unless they belong to another client."""
        if self._owns_http_client and (http_client := self._transport.http_clients.find_created_client()):
            await http_client.aclose()

    def with_token(self, token: str) -> Self:
        """Returns a client that shares the connections of this one and sends token."""
        return self._copy_with_header("Authorization", format_authorization(token))

    def with_repository_id(self, repository_id: str) -> Self:
        """Returns a client that shares the connections of this one and finds no repository with another id."""
        return self._copy_with_header("X-Gitfleet-Repository-Id", check_header_value("repository_id", repository_id))

    def _copy_with_header(self, name: str, value: str) -> Self:
        client = copy.copy(self)
        client._owns_http_client = False
        client._transport = replace(self._transport, headers={**self._transport.headers, name: value})
        return client

    async def delete_namespace(
        self, namespace: str, *, force: bool = False, purge: bool = False, idempotency_key: str | Omitted = OMITTED
    ) -> models.NamespaceDeletion:
        """Calls delete_namespace_batch while has_more is true, and returns the totals.

        If a batch after the first fails, the error is an OutcomeUnknownError, because the deletion is partly applied.
        """
        key = choose_idempotency_key(idempotency_key)
        total = await self.delete_namespace_batch(namespace, force=force, purge=purge, idempotency_key=key)
        batch_indexes = itertools.count(1)
        while total.has_more:
            # One key would replay the first batch forever.
            batch_key = f"{hashlib.sha256(key.encode()).hexdigest()}-{next(batch_indexes)}"
            try:
                batch = await self.delete_namespace_batch(
                    namespace, force=force, purge=purge, idempotency_key=batch_key
                )
            except (NotAppliedError, OutcomeUnknownError) as cause:
                error = OutcomeUnknownError(f"at least {total.deleted_count} repositories were deleted: {cause}")
                error.idempotency_key = key
                raise error from cause
            batch.deleted_count += total.deleted_count
            total = batch
        return total

    def follow_audit_records(
        self, namespace: str, *, cursor: str | None = None, poll_interval: float = 1.0
    ) -> AsyncIterator[models.AuditRecord]:
        """Yields each audit record of namespace after cursor once, and polls for more every poll_interval seconds."""
        return follow_listing(lambda cursor: self.list_audit_records(namespace, cursor=cursor), cursor, poll_interval)

    def follow_cluster_audit_records(
        self, *, cursor: str | None = None, poll_interval: float = 1.0
    ) -> AsyncIterator[models.AuditRecord]:
        """Is follow_audit_records for the records that belong to no namespace."""
        return follow_listing(lambda cursor: self.list_cluster_audit_records(cursor=cursor), cursor, poll_interval)


async def follow_listing(
    list_records: Callable[[str | None], AsyncListing[models.AuditPage, models.AuditRecord]],
    cursor: str | None,
    poll_interval: float,
) -> AsyncIterator[models.AuditRecord]:
    while True:
        async for record in list_records(cursor):
            cursor = record.cursor
            yield record
        await asyncio.sleep(poll_interval)
