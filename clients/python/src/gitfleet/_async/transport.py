"""Sends the attempts of a request."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from time import monotonic
from typing import TypeVar

import httpx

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
from .._retry import AttemptError, RetryState, URLRotation, classify_transport_error
from ..errors import UnavailableError

ResultT = TypeVar("ResultT")

CONNECT_TIMEOUT = 5.0
SLOW_REQUEST_TIMEOUT = 900.0


@dataclass(frozen=True)
class AsyncTransport:
    http_client: httpx.AsyncClient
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
        state = RetryState(len(self.rotation.urls), self.retry_timeout, request.idempotency_key)
        while True:
            url_index, start_time = self.rotation.index, monotonic()
            base_url = self.rotation.urls[url_index]
            attempt = self.http_client.build_request(
                request.method, base_url + target, content=body, headers=headers, timeout=timeout
            )
            try:
                # Following a redirect can turn a mutation into a GET, or send the token over plain HTTP.
                response = await self.http_client.send(attempt, stream=True, follow_redirects=False)
                try:
                    if not is_node_success(request, response):
                        raise classify_response(response, await read_error_body(response))
                    return await read_response(response, url_index)
                except BaseException:
                    await response.aclose()
                    raise
            except httpx.RequestError as cause:
                failure = classify_transport_error(cause, base_url)
            except AttemptError as cause:
                failure = cause
            if failure.is_transient:
                self.rotation.advance_from(url_index)
            await asyncio.sleep(state.plan_retry(failure, monotonic() - start_time))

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

        async def iterate_download() -> AsyncIterator[bytes]:
            try:
                async for chunk in iterate_chunks(response):
                    yield chunk
            except httpx.RequestError as cause:
                self.rotation.advance_from(url_index)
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
