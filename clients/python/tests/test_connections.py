"""Faults of real connections, against servers in this process."""

import asyncio
import gc
import json
import multiprocessing
import socket
import ssl
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest
from test_responses import build_content, build_error, build_json, build_repository, script_client

import gitfleet

pytestmark = pytest.mark.filterwarnings("ignore:This process .* is multi-threaded:DeprecationWarning")


class PortHandler(BaseHTTPRequestHandler):
    """Answers with a repository whose id is the client's port, or for a feed with a ready event."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        is_feed = self.path.endswith("/events")
        body = json.dumps(build_repository(id=str(self.client_address[1]), commit_count=1)).encode()
        if is_feed:
            body = b'event: ready\ndata: {"type": "ready", "cursor": "1"}\n\n'
        self.send_response(200)
        self.send_header("X-Request-Id", "r1")
        self.send_header("Content-Type", "text/event-stream" if is_feed else "application/json")
        self.send_header("Content-Length", str(len(body) + is_feed))  # A feed does not end.
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(204)
        self.send_header("X-Request-Id", "r1")
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


@pytest.fixture
def server_url() -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), PortHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.fixture
def paused_url() -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def call_in_child(client: gitfleet.Client) -> str:
    """Returns the id of a repository or the text of an error."""
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)

    def send_result() -> None:
        try:
            with client:
                sender.send(client.get_repository("a/b").id)
        except gitfleet.InvalidError as error:
            sender.send(str(error))

    child = context.Process(target=send_result)
    child.start()
    sender.close()
    child.join()
    with receiver:
        return str(receiver.recv())


def test_child_process_has_its_own_connections(server_url: str) -> None:
    with gitfleet.Client(server_url, "secret") as client:
        parent_port = client.get_repository("a/b").id
        assert int(call_in_child(client.with_token("other"))) != int(parent_port)
        assert int(call_in_child(client)) != int(parent_port)
        assert client.get_repository("a/b").id == parent_port


def test_child_process_refuses_a_supplied_client_only_after_its_use(server_url: str) -> None:
    with httpx.Client() as http_client:
        client = gitfleet.Client(server_url, "secret", http_client=http_client)
        assert call_in_child(client).isdigit()
        client.get_repository("a/b")
        assert "used before fork()" in call_in_child(client)


@pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::pytest.PytestUnraisableExceptionWarning")
def test_cancellation_ends_a_feed_at_any_moment(server_url: str) -> None:
    async def follow_feed(client: gitfleet.AsyncClient) -> None:
        async with client.stream_events("a/b") as feed:
            async for _ in feed:
                pass

    async def cancel_feeds() -> None:
        async with gitfleet.AsyncClient(server_url, "secret", idle_timeout=600) as client:
            for iteration_count in range(1, 31):
                task = asyncio.create_task(follow_feed(client))
                for _ in range(iteration_count):
                    await asyncio.sleep(0)
                task.cancel()
                await asyncio.wait([task], timeout=60)
                assert task.cancelled(), iteration_count

    asyncio.run(cancel_feeds())
    gc.collect()  # anyio leaves the socket of a cancelled connection attempt to the collector.


def test_slow_operation_leaves_a_paused_node(paused_url: str, server_url: str) -> None:
    async def prewarm_clones() -> None:
        async with gitfleet.AsyncClient([paused_url, server_url], "secret", idle_timeout=0.2) as client:
            await client.prewarm_clones("a/b", commits=["1"])

    asyncio.run(prewarm_clones())
    with gitfleet.Client([paused_url, server_url], "secret", idle_timeout=0.2) as client:
        client.prewarm_clones("a/b", commits=["1"])


def test_slow_operation_waits_for_a_node_that_answers_probes() -> None:
    probes = threading.Semaphore(0)

    def handle_request(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/healthz":
            probes.release()
            return httpx.Response(200)
        assert all(probes.acquire(timeout=60) for _ in range(3))
        return httpx.Response(204, headers={"X-Request-Id": "r1"})

    http_client = httpx.Client(transport=httpx.MockTransport(handle_request))
    client = gitfleet.Client("http://a.invalid", "secret", idle_timeout=0.01, retry_timeout=0, http_client=http_client)
    client.prewarm_clones("a/b", commits=["1"])


def test_damaged_tls_record_is_an_unanswered_attempt() -> None:
    client, requests = script_client(ssl.SSLError("bad record mac"), build_json(build_repository(), 201))
    client.create_repository(name="a/b")
    assert requests[0].headers["Idempotency-Key"] == requests[1].headers["Idempotency-Key"]
    with pytest.raises(gitfleet.OutcomeUnknownError):
        script_client(ssl.SSLError("bad record mac"), retry_timeout=0)[0].create_repository(name="a/b")


def build_certificate_error() -> httpx.ConnectError:
    error = httpx.ConnectError("certificate has expired")
    error.__cause__ = OSError(ssl.SSLCertVerificationError())
    return error


def test_untrusted_certificate_is_final_only_on_every_url() -> None:
    client, requests = script_client(build_certificate_error(), *[build_json(build_repository()) for _ in range(2)])
    client.get_repository("a/b")
    client.get_repository("a/b")
    assert [request.url.host for request in requests] == ["a.invalid", "b.invalid", "b.invalid"]
    with pytest.raises(gitfleet.NotAppliedError, match="has expired"):
        script_client(build_certificate_error(), build_certificate_error())[0].create_repository(name="a/b")


def test_refusal_does_not_send_other_calls_to_a_silent_url() -> None:
    success, refusal = build_json(build_repository()), build_error(429, "overloaded")
    client, requests = script_client(httpx.ReadTimeout("silent"), success, refusal, success, retry_timeout=0)
    client.get_repository("a/b")
    with pytest.raises(gitfleet.UnavailableError):
        client.get_repository("a/b")
    client.get_repository("a/b")
    assert [request.url.host for request in requests] == ["a.invalid", *["b.invalid"] * 3]


def test_connection_error_keeps_an_earlier_response() -> None:
    client, _ = script_client(build_error(503, "no_leader"), build_certificate_error(), build_certificate_error())
    with pytest.raises(gitfleet.NotAppliedError, match="earlier attempt was: no_leader"):
        client.get_repository("a/b")


def test_feed_yields_progress_only_on_request() -> None:
    stream = "".join(
        f'event: {name}\ndata: {{"type": "{name}", "cursor": "{index}"}}\n\n'
        for index, name in enumerate(["ready", "progress", "ref_update"])
    ).encode()
    client, _ = script_client(*[build_content("text/event-stream", stream) for _ in range(2)])
    with client.stream_namespace_events("a") as feed:
        assert next(iter(feed)).cursor == "2"
    with client.stream_namespace_events("a") as feed:
        assert next(feed.iterate_with_progress()).cursor == "1"
