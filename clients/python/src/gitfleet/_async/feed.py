"""Follows a ref feed across connections."""

import asyncio
import os
from collections.abc import AsyncGenerator, AsyncIterator
from typing import Self

import httpx

from .. import models
from .._process import check_process
from .._request import Request
from .._response import EventParser, convert_error, decode_model
from .._retry import INITIAL_BACKOFF, TRANSPORT_ERRORS, AttemptError
from .transport import AsyncTransport

_CHANGE_TYPES = (b"ref_update", b"repo_created", b"repo_deleted", b"repo_expired")


class AsyncRefFeed:
    """A context manager that yields every ref event after a cursor, once and in order, and reconnects as needed.

    Entering it waits for the starting position. So without a cursor, it has every push that starts after that.
    """

    cursor: str
    """The position after the last event that was yielded or that a filter omitted, or else the starting position."""

    def __init__(self, transport: AsyncTransport, request: Request) -> None:
        self._transport = transport
        self._request = request
        self._events: AsyncGenerator[models.RefEvent, None] | None = None

    async def __aenter__(self) -> Self:
        if self._events is not None:
            raise RuntimeError("the feed is already open")
        events = self._read_connections()
        await anext(events)  # A stream starts with a ready event.
        self._events = events
        return self

    async def __aexit__(self, *_: object) -> None:
        events, self._events = self._events, None
        if events is not None:
            await events.aclose()

    async def __aiter__(self) -> AsyncIterator[models.RefEvent]:
        async for event in self.iterate_with_progress():
            if event.type != "progress":
                yield event

    async def iterate_with_progress(self) -> AsyncIterator[models.RefEvent]:
        """Also yields events of type progress, which have only a cursor.

        A reader that stores its cursor needs them if a filter can omit every event during the retention period.
        """
        if self._events is None:
            raise RuntimeError("iterate over the feed inside its with statement")
        while True:
            # An error or a cancellation ends the generator. The next iteration then resumes at the cursor.
            async for event in self._events:
                if event.type != "ready":
                    yield event
            if self._events is None:
                return
            self._events = self._read_connections()

    async def _read_connections(self) -> AsyncGenerator[models.RefEvent, None]:
        while True:
            response, url_index = await self._transport.open_response(self._request)
            process_id, is_silent = os.getpid(), False
            try:
                parser = EventParser()
                async for chunk in response.aiter_bytes():
                    for event_type, data in parser.parse_chunk(chunk):
                        if event_type == b"failure":
                            details = decode_model(models.ErrorResponse, data).error
                            if not details.retryable:
                                raise convert_error(details, response)
                        elif event_type in _CHANGE_TYPES or event_type in (b"ready", b"progress"):
                            event = decode_model(models.RefEvent, data)
                            if event_type not in _CHANGE_TYPES:
                                event.type = event_type.decode()
                            self.cursor = self._request.query["cursor"] = event.cursor
                            yield event
                            check_process(process_id)
            except TRANSPORT_ERRORS as cause:
                is_silent = isinstance(cause, httpx.TimeoutException)
            except AttemptError as failure:
                raise failure.error from None
            finally:
                await response.aclose()
            self._transport.rotation.record_failure(url_index, is_silent=is_silent)
            await asyncio.sleep(INITIAL_BACKOFF)
