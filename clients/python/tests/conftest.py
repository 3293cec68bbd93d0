"""The Go test in test/python starts the servers, and describes them in environment variables."""

import os
import secrets
from dataclasses import dataclass

import httpx
import pytest


@dataclass(frozen=True)
class Cluster:
    node_urls: dict[str, str]
    admin_token: str
    lossy_url: str
    """A proxy that forwards each request to a node, and closes the connection instead of relaying the response."""
    untrusted_url: str
    """A server with a self-signed certificate."""
    control_url: str

    @property
    def urls(self) -> list[str]:
        return list(self.node_urls.values())

    def control_node(self, action: str, node_id: str) -> None:
        """action is kill, start, pause or resume."""
        httpx.post(f"{self.control_url}/{action}/{node_id}", timeout=120).raise_for_status()


@pytest.fixture(scope="session")
def cluster() -> Cluster:
    return Cluster(
        node_urls=dict(pair.split("=") for pair in os.environ["TEST_NODES"].split()),
        admin_token=os.environ["TEST_ADMIN_TOKEN"],
        lossy_url=os.environ["TEST_LOSSY_URL"],
        untrusted_url=os.environ["TEST_UNTRUSTED_URL"],
        control_url=os.environ["TEST_CONTROL_URL"],
    )


@pytest.fixture
def namespace() -> str:
    return "n" + secrets.token_hex(8)


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"
