"""Tests against a real cluster."""

import io
import tarfile
from collections.abc import AsyncIterator
from datetime import UTC, datetime

import pytest
from conftest import Cluster

import gitfleet
from gitfleet import AsyncClient, models

pytestmark = pytest.mark.anyio

AUTHOR: models.SignatureInput = {"name": "Ada", "email": "ada@example.com"}


@pytest.fixture
async def fleet(cluster: Cluster) -> AsyncIterator[AsyncClient]:
    async with AsyncClient(cluster.urls, cluster.admin_token) as client:
        yield client


@pytest.fixture
async def repo(fleet: AsyncClient, namespace: str) -> str:
    created = await fleet.create_repository(name=f"{namespace}/base", default_branch="main")
    await fleet.create_commit(created.name, message="First", author=AUTHOR, changes=[{"path": "a", "content": "1\n"}])
    return created.name


async def commit_file(fleet: AsyncClient, repo: str, path: str) -> str:
    changes: list[models.FileChangeInput] = [{"path": path, "content": path}]
    commit = await fleet.create_commit(repo, land=True, message=path, author=AUTHOR, changes=changes)
    return commit.id


async def list_commit_ids(fleet: AsyncClient, repo: str) -> list[str]:
    """Returns the commits after the first one, oldest first."""
    return [commit.id async for commit in fleet.list_commits(repo)][-2::-1]


async def read_new_ids(feed: gitfleet.AsyncRefFeed, last_id: str) -> list[str | None]:
    new_ids: list[str | None] = []
    async for event in feed:
        new_ids += [update.new for update in event.updates]
        if last_id in new_ids:
            break
    return new_ids


async def test_ranges_paths_and_single_labels(fleet: AsyncClient, repo: str) -> None:
    base, head = await commit_file(fleet, repo, "first"), await commit_file(fleet, repo, "second")
    assert [commit.id async for commit in fleet.list_commits(repo, base=base)] == [head]
    assert b"+second" in await fleet.get_diff(repo, base=base, path="second", merge_base=True)
    assert await fleet.get_diff(repo, base=base, path="first") == b""
    assert await fleet.get_raw_file(repo, path="second", byte_range=range(2, 100)) == b"cond"
    for byte_range in (range(6, 7), range(0)):
        with pytest.raises(gitfleet.InvalidError):
            await fleet.get_raw_file(repo, path="second", byte_range=byte_range)
    await fleet.set_label(repo, "grade/a", value="1")
    await fleet.set_label(repo, "grade/b", value="")
    await fleet.delete_label(repo, "grade/a")
    assert (await fleet.get_repository(repo)).labels == {"grade/b": ""}


async def test_fork_commit_review_and_merge(fleet: AsyncClient, namespace: str, repo: str) -> None:
    fork = await fleet.fork_repository(repo, name=f"{namespace}/agent", access="push", labels={"task": "ü &1"})
    assert fork.token
    assert fork.token not in repr(fork)
    agent, content = fleet.with_token(fork.token), bytes(range(256)) * 1000
    commit_time = datetime(2020, 1, 2, tzinfo=UTC)
    commit = await agent.create_commit(
        fork.name,
        land=True,
        message="Add data",
        author={**AUTHOR, "time": commit_time},
        changes=[{"path_base64": b"d\xff", "content_base64": content}, {"path": "a", "content": "2\n"}],
    )
    assert commit.author.time == commit_time
    assert await agent.get_commit(fork.name, "refs/heads/main") == commit
    files = [(file.path_base64, file.status) async for file in agent.compare_commits(fork.name)]
    assert files == [(None, "modified"), (b"d\xff", "added")]
    assert [entry.size async for entry in agent.get_tree(fork.name)] == [2, len(content)]
    assert [match.path async for match in agent.search_text(fork.name, q="2")] == ["a"]
    assert b"-1\n+2\n" in await agent.get_diff(fork.name)
    async with agent.open_raw_file(fork.name, path="d\udcff") as chunks:
        assert b"".join([chunk async for chunk in chunks]) == content
    with tarfile.open(fileobj=io.BytesIO(await agent.get_archive(fork.name, prefix="p/"))) as archive:
        assert archive.getmember("p/a").size == 2
    holders = [name async for name in fleet.search_objects(namespace, ids=[commit.id])]
    labeled = [item.name async for item in fleet.list_repositories(namespace=namespace, label=["task=ü &1"])]
    assert holders == labeled == [item.name async for item in fleet.list_forks(repo)] == [fork.name]
    for _ in range(2):  # The second call has nothing to merge.
        merge = await fleet.create_merge(repo, source_repo=fork.name, source_ref="main", strategy="fast_forward")
        assert merge.id == commit.id
    await fleet.prewarm_clones(repo, commits=[commit.id])
    assert await fleet.get_raw_file(repo, path="a") == b"2\n"


async def test_administration(fleet: AsyncClient, cluster: Cluster, namespace: str, repo: str) -> None:
    assert {node.id for node in (await fleet.get_cluster()).nodes} == set(cluster.node_urls)
    assert (await fleet.get_traffic()).served_by in cluster.node_urls
    assert (await fleet.collect_garbage(repo, prune="now")).removed_objects == 0
    await fleet.delete_repository(repo)
    assert (await fleet.restore_repository(repo, ttl_seconds=3600)).expires_at
    assert (await fleet.update_repository(repo, ttl_seconds=0)).expires_at is None
    assert (await fleet.get_namespace_usage(namespace)).live.repo_count == 1
    token = await fleet.create_token(namespace=namespace, access="read")
    restricted = await fleet.create_token(repo=repo, access="push", push_refs=[])
    assert (token.push_refs, restricted.push_refs) == (None, [])
    with pytest.raises(gitfleet.ForbiddenError):
        await fleet.with_token(restricted.token).set_ref(repo, "tags/denied", target="main")
    await fleet.revoke_token(token.id)
    with pytest.raises(gitfleet.UnauthenticatedError):
        await fleet.with_token(token.token).get_repository(repo)
    assert (await fleet.delete_namespace(namespace)).deleted_count == 1


async def test_narrow_tokens_and_forks(fleet: AsyncClient, namespace: str, repo: str) -> None:
    monitor = await fleet.create_token(access="monitor")
    assert (await fleet.with_token(monitor.token).get_cluster()).nodes
    other = f"{namespace}-other"
    harness = await fleet.create_token(namespace=other, access="write", read_namespaces=[namespace])
    tip = (await fleet.get_commit(repo, "main")).id
    refs = {"refs/heads/main": tip, "refs/heads/topic": tip}
    fork = await fleet.with_token(harness.token).fork_repository(
        repo, name=f"{other}/a", refs=refs, fork_point=tip, max_forks=0
    )
    assert {ref.name: ref.id async for ref in fleet.list_refs(fork.name)} == refs
    assert fork.token
    with pytest.raises(gitfleet.ForbiddenError):
        await fleet.with_token(fork.token).fork_repository(fork.name, name=f"{other}/b")
    agent = await fleet.create_token(repo=fork.name, access="push", push_repos=[repo])
    await fleet.with_token(agent.token).set_ref(repo, "heads/agent", target="main")


async def test_listing_follows_cursors(fleet: AsyncClient, repo: str) -> None:
    names = [f"refs/tags/v#{index}%" for index in range(5)]
    refs = [await fleet.set_ref(repo, name, target="main") for name in names]
    listing = fleet.list_refs(repo, prefix="refs/tags/", limit=2)
    assert [len(page.refs) async for page in listing.iterate_pages()] == [2, 2, 1]
    await fleet.delete_ref(repo, names[0], expected_id=refs[0].id)
    assert [ref.name async for ref in listing] == names[1:]


async def test_errors_have_types_and_details(fleet: AsyncClient, namespace: str, repo: str) -> None:
    old_id = (await fleet.get_commit(repo, "main")).id
    new_id = await commit_file(fleet, repo, "a")
    changes: list[models.FileChangeInput] = [{"path": "a", "content": "3"}]
    with pytest.raises(gitfleet.ConflictError) as conflict:
        await fleet.create_commit(repo, expected_parent=old_id, message="m", author=AUTHOR, changes=changes)
    assert conflict.value.details
    assert (conflict.value.status_code, conflict.value.details.current_tip) == (409, new_id)
    assert conflict.value.request_id
    with pytest.raises(gitfleet.MergeConflictError):
        await fleet.create_commit(repo, expected_parent=old_id, land=True, message="m", author=AUTHOR, changes=changes)
    with pytest.raises(gitfleet.NameExistsError):
        await fleet.create_repository(name=repo)
    other = await fleet.create_repository(name=f"{namespace}/other")
    with pytest.raises(gitfleet.NotFoundError):
        await fleet.with_repository_id(other.id).delete_repository(repo)
    with pytest.raises(gitfleet.ForbiddenError):
        await fleet.with_token(other.token or "").get_cluster()


async def test_unset_variable_lifts_no_restriction(fleet: AsyncClient, namespace: str, repo: str) -> None:
    with pytest.raises(gitfleet.InvalidError, match="ttl_seconds"):
        await fleet.fork_repository(repo, name=f"{namespace}/fork", ttl_seconds=None)  # type: ignore[arg-type]
    with pytest.raises(gitfleet.InvalidError, match="ref"):
        await fleet.get_raw_file(repo, path="a", ref=None)  # type: ignore[arg-type]


@pytest.mark.parametrize("ref", ["", "/", ".", "..", "../..", "?", "#"])
async def test_name_cannot_address_another_endpoint(fleet: AsyncClient, repo: str, ref: str) -> None:
    with pytest.raises(gitfleet.NotAppliedError):
        await fleet.get_commit(repo, ref)
    with pytest.raises(gitfleet.NotAppliedError):
        await fleet.delete_repository(f"{repo}/{ref}")
    assert (await fleet.get_repository(repo)).name == repo


async def test_lost_response_is_applied_once(cluster: Cluster, repo: str) -> None:
    async with AsyncClient([cluster.lossy_url, cluster.urls[1]], cluster.admin_token) as client:
        commit_id = await commit_file(client, repo, "b")
        assert await list_commit_ids(client, repo) == [commit_id]


async def test_unknown_outcome_is_resolved_by_its_key(fleet: AsyncClient, cluster: Cluster, namespace: str) -> None:
    name = f"{namespace}/new"
    async with AsyncClient(cluster.lossy_url, cluster.admin_token, retry_timeout=0) as client:
        with pytest.raises(gitfleet.OutcomeUnknownError) as unknown:
            await client.create_repository(name=name)
    applied = await fleet.get_repository(name)
    assert (await fleet.create_repository(name=name, idempotency_key=unknown.value.idempotency_key)).id == applied.id


async def test_untrusted_certificate_is_retried_only_on_other_urls(cluster: Cluster, namespace: str) -> None:
    async with AsyncClient(cluster.untrusted_url, cluster.admin_token, retry_timeout=3600) as client:
        with pytest.raises(gitfleet.NotAppliedError, match="CERTIFICATE_VERIFY_FAILED"):
            await client.create_repository(name=f"{namespace}/new")
    async with AsyncClient([cluster.untrusted_url, *cluster.urls], cluster.admin_token) as client:
        assert (await client.create_repository(name=f"{namespace}/new")).name == f"{namespace}/new"


async def test_feed_resumes_at_a_stored_cursor(fleet: AsyncClient, repo: str) -> None:
    async with fleet.stream_events(repo) as feed:
        first_id = await commit_file(fleet, repo, "b")
        assert await read_new_ids(feed, first_id) == [first_id]
    second_id = await commit_file(fleet, repo, "c")
    async with fleet.stream_events(repo, cursor=feed.cursor) as feed:
        assert await read_new_ids(feed, second_id) == [second_id]
        await fleet.delete_repository(repo)
        with pytest.raises(gitfleet.NotFoundError):
            await read_new_ids(feed, second_id)


@pytest.mark.parametrize(("fault", "repair", "idle_timeout"), [("kill", "start", 30), ("pause", "resume", 1)])
async def test_writes_and_readers_survive_a_failed_node(
    fleet: AsyncClient, cluster: Cluster, namespace: str, repo: str, fault: str, repair: str, idle_timeout: int
) -> None:
    owner = (await fleet.get_placement(repo)).owner
    urls = sorted(cluster.urls, key=lambda url: url != cluster.node_urls[owner])
    async with (
        AsyncClient(urls, cluster.admin_token, retry_timeout=100, idle_timeout=idle_timeout) as client,
        client.stream_events(repo) as feed,
        client.stream_namespace_events(namespace, cursor="0") as namespace_feed,
    ):
        records = client.follow_audit_records(namespace, poll_interval=0.05)
        assert (await anext(records)).repo == repo
        commit_ids = [await commit_file(client, repo, f"before{index}") for index in range(3)]
        assert await read_new_ids(feed, commit_ids[-1]) == commit_ids
        cluster.control_node(fault, owner)
        commit_ids += [await commit_file(client, repo, f"after{index}") for index in range(3)]
        fork = await client.fork_repository(repo, name=f"{namespace}/fork")

        assert await list_commit_ids(client, repo) == commit_ids
        assert await read_new_ids(feed, commit_ids[-1]) == commit_ids[3:]
        assert (await read_new_ids(namespace_feed, commit_ids[-1]))[1:] == commit_ids
        assert (await anext(records)).repo == fork.name
    cluster.control_node(repair, owner)
