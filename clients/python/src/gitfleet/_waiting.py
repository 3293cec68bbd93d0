"""The parts of an attempt that differ between threads and asyncio, and so cannot be generated."""

import asyncio
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, wait
from contextlib import suppress
from typing import Any

import httpx

PROBE_INTERVAL = 10.0


class CancellationGuard:
    """Raises the cancellation that anyio loses if it arrives as a TCP connection is established."""

    def __init__(self) -> None:
        self._task: asyncio.Task[Any] | None = None
        with suppress(RuntimeError):  # No event loop is running.
            self._task = asyncio.current_task()
        self._cancellation_count = self._task.cancelling() if self._task else 0

    def raise_if_cancelled(self) -> None:
        if self._task and self._task.cancelling() > self._cancellation_count:
            raise asyncio.CancelledError


class Watchdog:
    """Waits for a slow response for as long as probe returns. probe raises if the server is silent."""

    @staticmethod
    def wait_for_response(
        send: Callable[[], httpx.Response], probe: Callable[[], None], interval: float
    ) -> httpx.Response:
        future: Future[httpx.Response] = Future()

        def run_send() -> None:
            try:
                future.set_result(send())
            except BaseException as error:
                future.set_exception(error)

        # A blocked read cannot be interrupted, so the thread outlives an abandoned attempt until its timeout.
        threading.Thread(target=run_send, daemon=True).start()
        try:
            while not wait([future], interval).done:
                probe()
        except BaseException:
            future.add_done_callback(lambda _: None if future.exception() else future.result().close())
            raise
        return future.result()


class AsyncWatchdog:
    """Is Watchdog for asyncio."""

    @staticmethod
    async def wait_for_response(
        send: Callable[[], Coroutine[Any, Any, httpx.Response]],
        probe: Callable[[], Coroutine[Any, Any, None]],
        interval: float,
    ) -> httpx.Response:
        task = asyncio.create_task(send())
        try:
            while not (await asyncio.wait([task], timeout=interval))[0]:
                await probe()
        except BaseException:
            task.cancel()
            (result,) = await asyncio.gather(task, return_exceptions=True)
            if isinstance(result, httpx.Response):
                await result.aclose()
            raise
        return task.result()
