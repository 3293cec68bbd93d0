"""Sends the attempts of a request."""

import asyncio
import os
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from functools import partial
from time import monotonic
from typing import TypeVar

import httpx

from .._process import ProcessLocalClient, check_process
from .._request import Request
from .._response import (
    MAX_ERROR_BYTES,
    ArchiveVerifier,
    ModelT,
    classify_response,
    decode_model,
    get_media_type,
    is_node_success,
    secure_remotes,
)
from .._retry import TRANSPORT_ERRORS, AttemptError, RetryState, URLRotation, classify_transport_error
from .._waiting import PROBE_INTERVAL, AsyncWatchdog, CancellationGuard
from ..errors import UnavailableError

ResultT = TypeVar("ResultT")

CONNECT_TIMEOUT = 5.0
SLOW_REQUEST_TIMEOUT = 900.0


@dataclass(frozen=True)
class AsyncTransport:
    http_clients: ProcessLocalClient[httpx.AsyncClient]
    rotation: URLRotation
    headers: dict[str, str] = field(repr=False)
    retry_timeout: float
    idle_timeout: float

    async def send_with_retries(
        self, request: Request, read_response: Callable[[httpx.Response, int], Awaitable[ResultT]]
    ) -> ResultT:
        """Repeats request until read_response, which also gets the index of the URL, has accepted a success.

        If read_response returns, it or the caller must close the response.
        """
        target, body = request.encode_target(), request.encode_body()
        headers = {**self.headers, **request.encode_headers(), "Accept-Encoding": "identity"}
        if body is not None:
            headers["Content-Type"] = "application/json"
        if request.idempotency_key is not None:
            headers["Idempotency-Key"] = request.idempotency_key
        idle_timeout = max(self.idle_timeout, SLOW_REQUEST_TIMEOUT) if request.is_slow else self.idle_timeout
        timeout = httpx.Timeout(idle_timeout, connect=CONNECT_TIMEOUT)
        http_client, guard = self.http_clients.get_client(), CancellationGuard()
        state = RetryState(self.rotation, self.retry_timeout, request.idempotency_key)
        while True:
            url_index, start_time = state.get_url_index(), monotonic()
            base_url = self.rotation.urls[url_index]
            attempt = http_client.build_request(
                request.method, base_url + target, content=body, headers=headers, timeout=timeout
            )
            try:
                if request.is_slow:
                    response = await AsyncWatchdog.wait_for_response(
                        partial(self._send_once, attempt),
                        partial(self._probe_server, base_url),
                        min(PROBE_INTERVAL, self.idle_timeout),
                    )
                else:
                    response = await self._send_once(attempt)
                try:
                    if not is_node_success(request, response):
                        raise classify_response(response, await read_error_body(response))
                    result = await read_response(response, url_index)
                except BaseException:
                    await response.aclose()
                    raise
                state.record_success()
                return result
            except TRANSPORT_ERRORS as cause:
                failure = classify_transport_error(cause, base_url)
            except AttemptError as cause:
                failure = cause
            guard.raise_if_cancelled()
            await asyncio.sleep(state.plan_retry(failure, monotonic() - start_time))

    async def _send_once(self, attempt: httpx.Request) -> httpx.Response:
        guard = CancellationGuard()

        async def trace_event(name: str, _: object) -> None:
            if name.endswith(".send_request_headers.started"):
                guard.raise_if_cancelled()

        attempt.extensions["trace"] = trace_event
        # Following a redirect can turn a mutation into a GET, or send the token over plain HTTP.
        return await self.http_clients.get_client().send(attempt, stream=True, follow_redirects=False)

    async def _probe_server(self, base_url: str) -> None:
        """Raises only after a timeout: a stopping node refuses connections, but completes its requests."""
        probe = self.http_clients.get_client().build_request("GET", base_url + "/healthz", timeout=self.idle_timeout)
        try:
            await (await self._send_once(probe)).aclose()
        except (httpx.ConnectTimeout, httpx.ReadTimeout) as cause:
            # The request was sent, so the error must not be that of a connection attempt.
            raise httpx.ReadTimeout(f"GET /healthz had no response within {self.idle_timeout} s") from cause
        except TRANSPORT_ERRORS:
            pass

    async def fetch_model(self, request: Request, model_class: type[ModelT]) -> ModelT:
        async def read_model(response: httpx.Response, url_index: int) -> ModelT:
            result = decode_model(model_class, await response.aread())
            secure_remotes(result, self.rotation.urls[url_index])
            return result

        return await self.send_with_retries(request, read_model)

    async def fetch_bytes(self, request: Request) -> bytes:
        async def read_bytes(response: httpx.Response, _: int) -> bytes:
            return b"".join([chunk async for chunk in iterate_chunks(response)])

        return await self.send_with_retries(request, read_bytes)

    async def open_response(self, request: Request) -> tuple[httpx.Response, int]:
        """Returns a response that has begun, which the caller closes, and the index of its URL."""

        async def keep_response(response: httpx.Response, url_index: int) -> tuple[httpx.Response, int]:
            return response, url_index

        return await self.send_with_retries(request, keep_response)

    @asynccontextmanager
    async def open_download(self, request: Request) -> AsyncGenerator[AsyncIterator[bytes], None]:
        response, url_index = await self.open_response(request)
        process_id = os.getpid()

        async def iterate_download() -> AsyncIterator[bytes]:
            try:
                check_process(process_id)
                async for chunk in iterate_chunks(response):
                    yield chunk
                    check_process(process_id)
            except TRANSPORT_ERRORS as cause:
                self.rotation.record_failure(url_index, is_silent=isinstance(cause, httpx.TimeoutException))
                raise UnavailableError(f"the download of {request.path} was interrupted: {cause!r}") from cause

        try:
            yield iterate_download()
        finally:
            await response.aclose()


async def iterate_chunks(response: httpx.Response) -> AsyncIterator[bytes]:
    verifier = ArchiveVerifier() if get_media_type(response) == "application/gzip" else None
    async for chunk in response.aiter_bytes():
        if verifier:
            verifier.add_chunk(chunk)
        yield chunk
    if verifier:
        verifier.check_end()


async def read_error_body(response: httpx.Response) -> bytes:
    body = bytearray()
    async for chunk in response.aiter_bytes():
        body += chunk
        if len(body) > MAX_ERROR_BYTES:
            break
    return bytes(body)
