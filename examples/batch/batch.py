#!/usr/bin/env python3
"""Runs an evaluation batch: one fork for each task, one agent in each fork, one patch from each.

docs/batches.md explains the steps. GITFLEET_URL is the URL of a node, and GITFLEET_TOKEN is a
namespace write token whose read_repos has the baseline and its submodules.
"""

from __future__ import annotations

import argparse
import http.client
import json
import os
import random
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

JsonObject = dict[str, Any]
Result = TypeVar("Result")

# The repositories expire even if this program is killed.
TTL_SECONDS = 4 * 3600
MAX_BYTES = 100_000_000
MAX_TOKEN_LABEL_BYTES = 100
RESULT_REF = "refs/heads/result"
RETRY_TIMEOUT_SECONDS = 60
SOCKET_TIMEOUT_SECONDS = 30


def get_server_url() -> str:
    """Returns the first URL in GITFLEET_URL, which may be a list as for the gitfleet command."""
    return os.environ["GITFLEET_URL"].split(",")[0].strip().rstrip("/")


def read_body(response: http.client.HTTPResponse) -> bytes:
    with response:
        return response.read()


class NotFoundError(RuntimeError):
    """Reports status 404."""


class Client:
    """Calls the REST API."""

    def __init__(self, url: str, token: str) -> None:
        self.url = url
        self.token = token.strip()

    def send_request(
        self, method: str, path: str, body: JsonObject | None, read_response: Callable[[http.client.HTTPResponse], Result]
    ) -> Result:
        """Repeats the request and read_response after a transient failure. The idempotency key makes that safe."""
        headers = {"Authorization": f"Bearer {self.token}", "Idempotency-Key": uuid.uuid4().hex}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{self.url}/v1/{path}", data, headers, method=method)
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while True:
            try:
                return read_response(urllib.request.urlopen(request, timeout=SOCKET_TIMEOUT_SECONDS))
            except urllib.error.HTTPError as error:
                if error.code not in (429, 502, 503, 504) or time.monotonic() > deadline:
                    error_type = NotFoundError if error.code == 404 else RuntimeError
                    raise error_type(f"{method} {path}: status {error.code}: {error.read().decode()}") from None
            except (OSError, http.client.IncompleteRead):
                if time.monotonic() > deadline:
                    raise
            time.sleep(random.uniform(0.5, 1.5))

    def exchange_json(self, method: str, path: str, body: JsonObject | None = None) -> JsonObject:
        result: JsonObject = json.loads(self.send_request(method, path, body, read_body) or "{}")
        return result

    def list_items(self, path: str, field: str, /, **query: str) -> Iterator[JsonObject]:
        """Yields the elements of field from every page."""
        while True:
            page = self.exchange_json("GET", f"{path}?limit=1000&{urllib.parse.urlencode(query)}")
            yield from page[field]
            if not page["next_cursor"]:
                return
            query["cursor"] = page["next_cursor"]

    def follow_feed(self, namespace: str, cursor: str = "") -> Iterator[JsonObject]:
        """Yields the events after cursor, and reconnects. Each connection starts with an event without updates."""
        while True:
            with self.send_request("GET", f"namespaces/{namespace}/events?cursor={cursor}", None, lambda stream: stream) as response:
                try:
                    for line in response:
                        if line.startswith(b"data: ") and line.endswith(b"\n"):
                            event = json.loads(line.removeprefix(b"data: "))
                            if "error" not in event:
                                cursor = event["cursor"]
                                yield event
                            elif not event["error"]["retryable"]:
                                raise RuntimeError(f"feed of {namespace}: {event['error']['message']}")
                except (OSError, http.client.IncompleteRead):
                    continue


@dataclass(frozen=True)
class Submodule:
    """name and path are those of .gitmodules. baseline is the imported repository."""

    name: str
    path: str
    baseline: str


@dataclass(frozen=True)
class Sandbox:
    """What one agent receives. submodule_remotes maps each submodule's name to its Git URL."""

    task_id: str
    base_commit: str
    repository: JsonObject
    submodule_remotes: dict[str, str]


def run_git(directory: str, token: str, *arguments: str) -> bytes:
    """Runs git without the user's configuration, and with token as the only credential."""
    environment = {
        "PATH": os.environ["PATH"],
        "GIT_CONFIG_NOSYSTEM": "1",
        "GIT_TERMINAL_PROMPT": "0",
        "GIT_CONFIG_COUNT": "1",
        "GIT_CONFIG_KEY_0": f"http.{get_server_url()}.extraHeader",
        "GIT_CONFIG_VALUE_0": f"Authorization: Bearer {token}",
    }
    command = ["git", "-c", "user.name=Agent", "-c", "user.email=agent@example.com", *arguments]
    result = subprocess.run(command, cwd=directory, env=environment, capture_output=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"git {arguments[0]}: {result.stderr.decode(errors='replace')}")
    return result.stdout


class Batch:
    """The repositories of one run. Each has the label run=RUN_ID."""

    def __init__(self, client: Client, namespace: str, manifest: JsonObject) -> None:
        self.client = client
        self.namespace = namespace
        self.run_id = uuid.uuid4().hex[:8]
        self.baseline: str = manifest["baseline"]
        self.submodules = [Submodule(**fields) for fields in manifest.get("submodules", [])]

    def get_remote(self, name: str) -> str:
        return f"{self.client.url}/{name}.git"

    def fork_at_commit(self, parent: str, commit: str, **options: Any) -> JsonObject:
        """Creates a fork in which nothing after commit is readable."""
        name = f"{self.namespace}/{self.run_id}-{uuid.uuid4().hex[:12]}"
        body = {"name": name, "commit": commit, "keep_tags": True, "ttl_seconds": TTL_SECONDS, "labels": {"run": self.run_id}}
        return self.client.exchange_json("POST", f"repos/{parent}/forks", body | options)

    def find_submodule_commit(self, commit: str, path: str) -> str | None:
        """Returns the commit that the baseline's commit records at path, or None if it has no submodule there."""
        directory, _, name = path.rpartition("/")
        entries = self.client.list_items(f"repos/{self.baseline}/tree", "entries", ref=commit, path=directory)
        try:
            return next((entry["id"] for entry in entries if entry["name"] == name and entry["type"] == "commit"), None)
        except NotFoundError:
            return None

    def fork_submodules(self, commit: str) -> dict[str, str]:
        """Forks each submodule at the commit that the baseline's commit records, and returns the forks' names."""
        forks = {}
        for submodule in self.submodules:
            submodule_commit = self.find_submodule_commit(commit, submodule.path)
            if submodule_commit:
                forks[submodule.name] = self.fork_at_commit(submodule.baseline, submodule_commit, access="read")["name"]
        return forks

    def create_sandbox(self, task_id: str, commit: str, submodule_forks: dict[str, str]) -> Sandbox:
        label = task_id.encode()[:MAX_TOKEN_LABEL_BYTES].decode(errors="ignore")
        repository = self.fork_at_commit(
            self.baseline, commit, access="push", read_repos=list(submodule_forks.values()), token_label=label, max_bytes=MAX_BYTES
        )
        return Sandbox(task_id, commit, repository, {name: self.get_remote(fork) for name, fork in submodule_forks.items()})

    def run_agent(self, sandbox: Sandbox) -> None:
        """Replace this with a run of your agent, which pushes to RESULT_REF. It needs only the remotes and the sandbox's token."""
        token = sandbox.repository["token"]
        options = [f"--config=submodule.{name}.url={remote}" for name, remote in sandbox.submodule_remotes.items()]
        with tempfile.TemporaryDirectory() as directory:
            run_git(directory, token, "clone", "--recurse-submodules", *options, self.get_remote(sandbox.repository["name"]), ".")
            visible_commits = run_git(directory, token, "rev-list", "--all")
            visible_commits += run_git(directory, token, "submodule", "--quiet", "foreach", "git rev-list --all")
            Path(directory, "answer.txt").write_text(f"{sandbox.task_id} saw {len(visible_commits.split())} commits\n", encoding="utf-8")
            run_git(directory, token, "add", "answer.txt")
            run_git(directory, token, "commit", "--message=Add the answer")
            run_git(directory, token, "push", "origin", f"HEAD:{RESULT_REF}")

    def run_task(self, sandbox: Sandbox, output_directory: Path) -> str:
        """Runs the agent, writes the patch of the commit that it left in RESULT_REF, and returns that commit."""
        self.run_agent(sandbox)
        commit: str = self.client.exchange_json("GET", f"repos/{sandbox.repository['name']}/commits/{RESULT_REF}")["id"]
        path = f"repos/{sandbox.repository['name']}/diff?base={sandbox.base_commit}&head={commit}"
        patch = self.client.send_request("GET", path, None, read_body)
        (output_directory / f"{urllib.parse.quote(sandbox.task_id, safe='')}.patch").write_bytes(patch)
        return commit

    def iterate_updates(self, results: dict[str, str], cursor: str) -> Iterator[JsonObject]:
        """Yields each repository's ref updates from cursor to its result. results maps repository ids to commits."""
        pending = dict(results)
        events = self.client.follow_feed(self.namespace, cursor)
        while pending:
            event = next(events)
            if event.get("repo_id") in pending:
                updates = event.get("updates", [])
                yield from updates
                tips = [update["new"] for update in updates if update["ref"] == RESULT_REF]
                if event.get("truncated") or pending[event["repo_id"]] in tips:
                    del pending[event["repo_id"]]

    def delete_repositories(self, pool: ThreadPoolExecutor) -> int:
        repositories = list(self.client.list_items("repos", "repos", namespace=self.namespace, label=f"run={self.run_id}"))
        return len(list(pool.map(lambda repository: self.client.exchange_json("DELETE", f"repos/{repository['name']}"), repositories)))


def run_batch(batch: Batch, tasks: dict[str, str], output_directory: Path, pool: ThreadPoolExecutor) -> int:
    """Returns the number of failed agents. tasks maps each task's id to its base commit."""
    start_time = time.monotonic()

    def report_progress(message: str) -> None:
        print(f"{time.monotonic() - start_time:6.1f} s  {message}", flush=True)

    commits = sorted(set(tasks.values()))
    submodule_forks = dict(zip(commits, pool.map(batch.fork_submodules, commits)))
    sandboxes = list(pool.map(lambda task_id: batch.create_sandbox(task_id, tasks[task_id], submodule_forks[tasks[task_id]]), tasks))
    report_progress(f"created {len(sandboxes)} sandboxes with the label run={batch.run_id}")

    cursor = next(batch.client.follow_feed(batch.namespace))["cursor"]
    runs = [pool.submit(batch.run_task, sandbox, output_directory) for sandbox in sandboxes]
    results = {}
    for sandbox, run in zip(sandboxes, runs):
        if run.exception():
            print(f"task {sandbox.task_id} failed in {sandbox.repository['name']}: {run.exception()}", file=sys.stderr)
        else:
            results[sandbox.repository["id"]] = run.result()
    report_progress(f"wrote {len(results)} patches to {output_directory}")

    updates = list(batch.iterate_updates(results, cursor))
    report_progress(f"the feed reported {len(updates)} ref updates, of which {sum(update['forced'] for update in updates)} were forced")
    report_progress(f"deleted {batch.delete_repositories(pool)} repositories")
    return len(sandboxes) - len(results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("manifest", type=Path, help="JSON file with baseline, submodules and tasks")
    parser.add_argument("namespace", help="the namespace of GITFLEET_TOKEN")
    parser.add_argument("output_directory", type=Path, help="receives TASK_ID.patch for each task")
    parser.add_argument("--jobs", type=int, default=16, help="number of concurrent agents and requests")
    arguments = parser.parse_args()
    if not {"GITFLEET_URL", "GITFLEET_TOKEN"} <= os.environ.keys():
        parser.error("the variables GITFLEET_URL and GITFLEET_TOKEN are required")
    manifest = json.loads(arguments.manifest.read_bytes())
    batch = Batch(Client(get_server_url(), os.environ["GITFLEET_TOKEN"]), arguments.namespace, manifest)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        try:
            failure_count = run_batch(batch, manifest["tasks"], arguments.output_directory, pool)
        except RuntimeError as error:
            sys.exit(str(error))
    if failure_count:
        sys.exit(f"{failure_count} agents failed")


if __name__ == "__main__":
    main()
