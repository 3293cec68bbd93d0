"""Scripted responses that a healthy cluster does not produce. No request leaves the process."""

import gzip
import itertools
import json
import random

import httpx
import pytest

import gitfleet
from gitfleet import Client
from gitfleet._response import EventParser

NODE_HEADERS = {"X-Request-Id": "r1"}
Outcome = httpx.Response | Exception


def script_client(
    *outcomes: Outcome, retry_timeout: float = 30, urls: str = "https://a.invalid,https://b.invalid"
) -> tuple[Client, list[httpx.Request]]:
    """Returns a client whose attempts have outcomes, and the list that receives its requests."""
    requests: list[httpx.Request] = []

    def handle_request(request: httpx.Request) -> httpx.Response:
        outcome = outcomes[len(requests)]
        requests.append(request)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    http_client = httpx.Client(transport=httpx.MockTransport(handle_request), follow_redirects=True)
    return Client(urls, "secret", retry_timeout=retry_timeout, http_client=http_client), requests


def build_json(body: object, status: int = 200) -> httpx.Response:
    return httpx.Response(status, headers=NODE_HEADERS, json=body)


def build_error(status: int, code: str) -> httpx.Response:
    return build_json({"error": {"code": code, "message": code, "retryable": status in (429, 503)}}, status)


def build_content(media_type: str, content: bytes, status: int = 200) -> httpx.Response:
    return httpx.Response(status, headers={**NODE_HEADERS, "Content-Type": media_type}, content=content)


def build_repository(**fields: object) -> dict[str, object]:
    return {
        **dict.fromkeys(["parent", "parent_id", "expires_at", "last_push_at"]),
        **{"id": "1", "name": "a/b", "default_branch": "main", "remote": "http://node/a/b.git"},
        **{"created_at": "2020-01-02T03:04:05.123456789Z", "object_format": "sha1", "read_only": False},
        **{"deny_force_push": False, "size_bytes": 0, "inherited_bytes": 0, **fields},
    }


# Each row has the outcome of an attempt, whether it may have been applied, and whether it is retried.
FAILURES: list[tuple[Outcome, bool, bool]] = [
    (httpx.ConnectError("refused"), False, True),
    (build_error(429, "overloaded"), False, True),
    (build_error(503, "unavailable"), False, True),
    (httpx.ReadError("reset"), True, True),
    (build_error(504, "outcome_unknown"), True, True),
    (httpx.Response(502), True, True),
    (httpx.Response(503, text="a proxy's page"), True, True),
    (build_content("application/json", b'{"id": "', 201), True, True),
    (build_content("application/json", b'{"error": {', 409), True, True),
    (build_error(409, "name_exists"), False, False),
    (build_error(418, "a_new_code"), False, False),
    (httpx.Response(307, headers={"Location": "http://c.invalid"}), False, False),
    (build_error(500, "internal"), True, False),
    (httpx.Response(201, json=build_repository()), True, False),
    (build_json({"repos": [], "next_cursor": None}), True, False),
]


@pytest.mark.parametrize(("outcome", "may_be_applied", "is_retried"), FAILURES)
def test_failure_is_classified(outcome: Outcome, may_be_applied: bool, is_retried: bool) -> None:
    expected_class = gitfleet.OutcomeUnknownError if may_be_applied else gitfleet.NotAppliedError
    client, requests = script_client(outcome, retry_timeout=0)
    with pytest.raises(expected_class):
        client.create_repository(name="a/b")

    # A rejection of the second attempt says nothing about the first.
    client, requests = script_client(outcome, build_error(403, "forbidden"))
    with pytest.raises(expected_class):
        client.create_repository(name="a/b")
    assert [request.url.host for request in requests] == ["a.invalid", "b.invalid"][: 1 + is_retried]
    assert len({(request.headers["Idempotency-Key"], request.content) for request in requests}) == 1

    client, requests = script_client(outcome, retry_timeout=0)
    with pytest.raises(gitfleet.NotAppliedError):
        client.get_repository("a/b")


def test_timeout_leads_to_every_url_after_the_retry_timeout() -> None:
    client, requests = script_client(httpx.ReadTimeout("paused"), httpx.ConnectError("refused"), retry_timeout=0)
    with pytest.raises(gitfleet.OutcomeUnknownError):
        client.delete_repository("a/b")
    assert len(requests) == 2


def test_retry_after_beyond_the_retry_timeout_ends_the_call() -> None:
    response = build_error(429, "overloaded")
    response.headers["Retry-After"] = "60"
    with pytest.raises(gitfleet.OverloadedError):
        script_client(response)[0].delete_repository("a/b")


def test_newer_server_behind_a_tls_proxy() -> None:
    client, _ = script_client(build_json(build_repository(new_field=1, object_format="new")))
    repository = client.get_repository("a/b")
    assert (repository.remote, repository.object_format) == ("https://a.invalid/a/b.git", "new")


def test_incomplete_listings_raise() -> None:
    client, _ = script_client(
        build_json({"repos": [], "next_cursor": "c", "incomplete": True, "unavailable_shards": [3]}),
        build_json({"repos": [build_repository()], "next_cursor": None}),
        build_json({"holders": [], "unsearched": ["a/b"], "next_cursor": None}),
        build_json({"records": [], "incomplete": True, "next_cursor": None}),
    )
    repositories = iter(client.list_repositories(allow_incomplete=True))
    assert next(repositories).name == "a/b"
    with pytest.raises(gitfleet.IncompleteListError, match=r"shards \[3\]"):
        next(repositories)
    with pytest.raises(gitfleet.IncompleteListError, match="a/b"):
        list(client.search_objects("a", ids=["1"]))
    with pytest.raises(gitfleet.AuditRecordsExpiredError):
        next(client.follow_audit_records("a", cursor="old"))


def test_namespace_deletion_has_a_reproducible_key_for_each_batch() -> None:
    batch = {"deleted_count": 2, "skipped_count": 0, "has_more": True}
    first_run = [build_json(batch), build_error(403, "forbidden")]
    client, requests = script_client(*first_run, *[build_json(batch)] * 2, build_json({**batch, "has_more": False}))
    with pytest.raises(gitfleet.OutcomeUnknownError) as unknown:
        client.delete_namespace("a")
    assert client.delete_namespace("a", idempotency_key=unknown.value.idempotency_key).deleted_count == 6
    keys = [request.headers["Idempotency-Key"] for request in requests]
    assert keys[:2] == keys[2:4]
    assert len(set(keys)) == 3


def test_truncated_archive_is_never_a_result() -> None:
    archive = gzip.compress(bytes(5 << 20))
    truncated, complete = build_content("application/gzip", archive[:-1]), build_content("application/gzip", archive)
    client, _ = script_client(truncated, complete, truncated)
    assert client.get_archive("a/b") == archive
    with client.open_archive("a/b") as chunks, pytest.raises(gitfleet.UnavailableError, match="truncated"):
        list(chunks)


def format_event(event_type: str, data: object) -> bytes:
    return f"event: {event_type}\ndata: {json.dumps(data, ensure_ascii=False)}\n\n".encode()


def test_feed_reconnects_at_the_last_complete_event() -> None:
    ready = [format_event("ready", {"cursor": str(index)}) for index in range(3)]
    updates = [format_event("ref_update", {"cursor": str(index)}) for index in range(4)]
    failure = format_event("failure", build_error(503, "unavailable").json())
    streams = [
        ready[0] + updates[1][:-3],
        ready[0] + updates[1] + failure,
        ready[1] + updates[2],
        ready[2] + updates[3],
    ]
    outcomes = [build_content("text/event-stream", stream) for stream in streams]
    client, requests = script_client(*outcomes[:3], build_error(401, "unauthenticated"), outcomes[3])
    with client.stream_events("a/b") as feed:
        assert [event.cursor for event in itertools.islice(feed, 2)] == ["1", "2"]
        with pytest.raises(gitfleet.UnauthenticatedError):
            next(iter(feed))
        assert next(iter(feed)).cursor == "3"
    assert [request.url.params.get("cursor") for request in requests] == [None, "0", "1", "2", "2"]


@pytest.mark.parametrize("seed", range(20))
def test_events_do_not_depend_on_chunk_boundaries(seed: int) -> None:
    generator = random.Random(seed)
    texts = ["".join(generator.choices("a: \n\r\x85\u2028ü", k=generator.randrange(30))) for _ in range(20)]
    stream = b": keepalive\n\n".join(format_event("ref_update", text) for text in texts)
    offsets = [0, *sorted(generator.choices(range(len(stream)), k=100)), len(stream)]
    parser = EventParser()
    events = [event for start, end in itertools.pairwise(offsets) for event in parser.parse_chunk(stream[start:end])]
    assert [(event_type, json.loads(data)) for event_type, data in events] == [(b"ref_update", text) for text in texts]


def test_invalid_arguments_send_nothing() -> None:
    client, requests = script_client()
    for urls in ("", "node:80", "ftp://node", "http://user:password@node", "http://node?a"):
        with pytest.raises(gitfleet.InvalidError, match="URL"):
            script_client(urls=urls)
    for token in ("", "a\nb"):
        with pytest.raises(gitfleet.InvalidError, match="token"):
            client.with_token(token)
    with pytest.raises(gitfleet.InvalidError, match="idempotency_key"):
        client.delete_repository("a/b", idempotency_key="")
    with pytest.raises(gitfleet.InvalidError, match="namespace/name"):
        client.delete_repository("a")
    with pytest.raises(gitfleet.InvalidError, match="UTF-8"):
        client.create_repository(name="a/\udcff")
    with pytest.raises(gitfleet.InvalidError, match="name must not have the type bytes"):
        client.create_repository(name=b"a/b")  # type: ignore[arg-type]
    assert not requests


def test_error_quotes_body_of_another_server() -> None:
    client, _ = script_client(httpx.Response(400, text="this port expects HTTPS\n"))
    with pytest.raises(gitfleet.NotAppliedError, match="this port expects HTTPS"):
        client.get_repository("a/b")
