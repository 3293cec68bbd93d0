"""Concurrent calls of one client while a node is killed."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import Cluster

from gitfleet import AsyncClient, Client

CALL_COUNT, CONCURRENCY = 400, 16


def create_in_threads(cluster: Cluster, names: list[str], node_id: str) -> list[str]:
    def create_repository(name: str) -> str:
        if name == names[CALL_COUNT // 4]:
            cluster.control_node("kill", node_id)
        return client.create_repository(name=name).id

    with (
        Client(cluster.urls, cluster.admin_token, retry_timeout=100) as client,
        ThreadPoolExecutor(CONCURRENCY) as pool,
    ):
        return list(pool.map(create_repository, names))


async def create_in_tasks(cluster: Cluster, names: list[str], node_id: str) -> list[str]:
    semaphore = asyncio.Semaphore(CONCURRENCY)

    async def create_repository(name: str) -> str:
        async with semaphore:
            if name == names[CALL_COUNT // 4]:
                await asyncio.to_thread(cluster.control_node, "kill", node_id)
            return (await client.create_repository(name=name)).id

    async with AsyncClient(cluster.urls, cluster.admin_token, retry_timeout=100) as client:
        return await asyncio.gather(*map(create_repository, names))


@pytest.mark.parametrize("uses_threads", [False, True])
def test_each_creation_is_applied_once(cluster: Cluster, namespace: str, uses_threads: bool) -> None:
    names, node_id = [f"{namespace}/r{index:03}" for index in range(CALL_COUNT)], next(iter(cluster.node_urls))
    if uses_threads:
        created_ids = create_in_threads(cluster, names, node_id)
    else:
        created_ids = asyncio.run(create_in_tasks(cluster, names, node_id))
    with Client(cluster.urls, cluster.admin_token) as client:
        assert [item.id for item in client.list_repositories(namespace=namespace)] == created_ids
        assert sorted(record.repo or "" for record in client.list_audit_records(namespace)) == names
    cluster.control_node("start", node_id)
