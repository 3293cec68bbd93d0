"""Keeps the processes that fork() creates off each other's connections, on which they would swap responses."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar
from weakref import WeakKeyDictionary

import httpx

from .errors import InvalidError

ClientT = TypeVar("ClientT", httpx.Client, httpx.AsyncClient)

# The id of the process that has first sent a request with each client that a caller has supplied.
_user_process_ids: WeakKeyDictionary[httpx.Client | httpx.AsyncClient, int] = WeakKeyDictionary()


class ProcessLocalClient(Generic[ClientT]):
    """An HTTP client for each process. The one that a caller has supplied cannot be replaced, so it serves only one."""

    def __init__(self, supplied_client: ClientT | None, create_client: Callable[[], ClientT]) -> None:
        self._supplied_client: ClientT | None = supplied_client
        self._create_client: Callable[[], ClientT] = create_client
        # An inherited client stays referenced and unused, because closing it could end the parent's connections.
        self._created_clients: dict[int, ClientT] = {} if supplied_client else {os.getpid(): create_client()}

    def get_client(self) -> ClientT:
        if self._supplied_client is None:
            return self.find_created_client() or self._created_clients.setdefault(os.getpid(), self._create_client())
        if _user_process_ids.setdefault(self._supplied_client, os.getpid()) != os.getpid():
            raise InvalidError("http_client was used before fork(): create a new one in this process, or omit it")
        return self._supplied_client

    def find_created_client(self) -> ClientT | None:
        return self._created_clients.get(os.getpid())


def check_process(process_id: int) -> None:
    """Precedes each read of a response that the process process_id has opened."""
    if os.getpid() != process_id:
        raise InvalidError("the response was opened before fork(): open it again in this process")
