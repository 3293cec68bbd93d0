#!/usr/bin/env python3
"""Runs an evaluation batch: one fork for each task, one agent in each fork, and one patch and grade from each.

docs/evaluations.md explains the steps. GITFLEET_URL lists the URLs of nodes, and GITFLEET_TOKEN is a namespace
write token that may read the baseline and its submodules.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.parse
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import gitfleet
from gitfleet.models import Repository

# The repositories expire even if this program is killed.
TTL_SECONDS = 4 * 3600
MAX_BYTES = 100_000_000
MAX_TOKEN_LABEL_BYTES = 100
MAX_ATTEMPT_COUNT = 2
POLL_INTERVAL_SECONDS = 0.5
# The agent may change only these two refs. The grader follows a third one, which only the harness sets.
RESULT_REF = "refs/heads/result"
WORKSPACE_REF = "refs/workspaces/task"
SUBMISSION_REF = "refs/submissions/final"


@dataclass(frozen=True)
class Submodule:
    """name and path are those of .gitmodules. baseline is the imported repository."""

    name: str
    path: str
    baseline: str


@dataclass(frozen=True)
class Task:
    """submodule_forks maps the name of each submodule to its fork."""

    id: str
    base_commit: str
    repository: Repository
    submodule_forks: dict[str, Repository]


@dataclass(frozen=True)
class Sandbox:
    """A directory in which programs run without the user's configuration, and with only the token of task."""

    task: Task
    directory: Path

    def run_program(self, *command: str) -> str:
        repository = self.task.repository
        settings = {"user.name": "Agent", "user.email": "agent@example.com"}
        if certificate_path := os.environ.get("SSL_CERT_FILE"):
            settings["http.sslCAInfo"] = os.path.abspath(certificate_path)
        for fork in [repository, *self.task.submodule_forks.values()]:
            settings[f"http.{fork.remote}.extraHeader"] = f"Authorization: Bearer {repository.token}"
        for name, fork in self.task.submodule_forks.items():
            settings[f"submodule.{name}.url"] = fork.remote
        environment = {"PATH": os.environ["PATH"], "GIT_CONFIG_NOSYSTEM": "1", "GIT_TERMINAL_PROMPT": "0"}
        environment["GIT_CONFIG_COUNT"] = str(len(settings))
        for index, (key, value) in enumerate(settings.items()):
            environment |= {f"GIT_CONFIG_KEY_{index}": key, f"GIT_CONFIG_VALUE_{index}": value}
        result = subprocess.run(command, cwd=self.directory, env=environment, capture_output=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"{' '.join(command[:2])}: {result.stderr.decode(errors='replace')}")
        return result.stdout.decode(errors="replace")

    def clone_fork(self) -> None:
        self.run_program("git", "clone", "--depth=1", self.task.repository.remote, ".")
        if self.task.submodule_forks:
            # Without --init, git skips the submodules that have no fork, whose origins have the later history.
            self.run_program("git", "submodule", "update", "--depth=1")

    def save_workspace(self) -> None:
        self.run_program("gitfleet", "workspace", "save", "task")

    def restore_workspace(self) -> None:
        self.run_program("gitfleet", "workspace", "restore", "task")


def run_agent(sandbox: Sandbox) -> None:
    """Replace this with a run of your agent, which saves its workspace after each step and pushes to RESULT_REF."""
    (sandbox.directory / "answer.txt").write_text(f"The answer to {sandbox.task.id}\n", encoding="utf-8")
    sandbox.save_workspace()
    sandbox.run_program("git", "add", "answer.txt")
    sandbox.run_program("git", "commit", "--message=Add the answer")
    sandbox.run_program("git", "push", "origin", f"+HEAD:{RESULT_REF}")


class Batch:
    """The repositories of one run. Each has the label run=RUN_ID."""

    def __init__(self, fleet: gitfleet.Client, namespace: str, manifest: dict[str, Any]) -> None:
        self.fleet = fleet
        self.namespace = namespace
        self.run_id = uuid.uuid4().hex[:8]
        self.baseline: str = manifest["baseline"]
        self.submodules = [Submodule(**fields) for fields in manifest.get("submodules", [])]

    def fork_at_commit(self, parent: str, commit: str, **options: Any) -> Repository:
        """Creates a fork in which nothing after commit is readable."""
        name, labels = f"{self.namespace}/{self.run_id}-{uuid.uuid4().hex[:12]}", {"run": self.run_id}
        return self.fleet.fork_repository(
            parent, name=name, commit=commit, keep_tags=True, ttl_seconds=TTL_SECONDS, labels=labels, **options
        )

    def find_submodule_commit(self, commit: str, path: str) -> str | None:
        """Returns the commit that the baseline's commit records at path, or None if it has no submodule there."""
        directory, _, name = path.rpartition("/")
        try:
            entries = self.fleet.get_tree(self.baseline, ref=commit, path=directory)
            return next((entry.id for entry in entries if entry.name == name and entry.type == "commit"), None)
        except gitfleet.NotFoundError:
            return None

    def fork_submodules(self, commit: str) -> dict[str, Repository]:
        """Forks each submodule at the commit that the baseline's commit records."""
        return {
            submodule.name: self.fork_at_commit(submodule.baseline, submodule_commit, access="read")
            for submodule in self.submodules
            if (submodule_commit := self.find_submodule_commit(commit, submodule.path))
        }

    def create_task(self, task_id: str, commit: str, submodule_forks: dict[str, Repository]) -> Task:
        repository = self.fork_at_commit(
            self.baseline,
            commit,
            max_bytes=MAX_BYTES,
            access="push",
            push_refs=[RESULT_REF, WORKSPACE_REF],
            read_repos=[fork.name for fork in submodule_forks.values()],
            token_label=task_id.encode()[:MAX_TOKEN_LABEL_BYTES].decode(errors="ignore"),
        )
        return Task(task_id, commit, repository, submodule_forks)

    def run_attempt(self, task: Task) -> None:
        """Runs the agent in a new sandbox, which continues from the saved workspace if there is one."""
        with tempfile.TemporaryDirectory() as directory:
            sandbox = Sandbox(task, Path(directory))
            sandbox.clone_fork()
            if list(self.fleet.list_refs(task.repository.name, prefix=WORKSPACE_REF)):
                sandbox.restore_workspace()
            run_agent(sandbox)

    def run_task(self, task: Task, output_directory: Path) -> None:
        """Runs the agent, writes the patch of the commit that it left in RESULT_REF, and submits that commit."""
        for attempt_number in range(1, MAX_ATTEMPT_COUNT + 1):
            try:
                self.run_attempt(task)
                break
            except RuntimeError as error:
                if attempt_number == MAX_ATTEMPT_COUNT:
                    raise
                print(f"task {task.id} continues in a new sandbox: {error}", file=sys.stderr)
        name = task.repository.name
        commit = self.fleet.get_commit(name, RESULT_REF).id
        patch = self.fleet.get_diff(name, base=task.base_commit, head=commit)
        (output_directory / f"{urllib.parse.quote(task.id, safe='')}.patch").write_bytes(patch)
        self.fleet.set_ref(name, SUBMISSION_REF, target=commit)

    def list_repositories(self) -> list[Repository]:
        return list(self.fleet.list_repositories(namespace=self.namespace, label=[f"run={self.run_id}"], limit=1000))

    def wait_for_grades(self, tasks: list[Task], timeout_seconds: float) -> dict[str, str]:
        """Returns the label grade of each task, once grader.py has set them all."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            grades = {repository.id: repository.labels.get("grade") for repository in self.list_repositories()}
            graded = {task.id: grade for task in tasks if (grade := grades.get(task.repository.id)) is not None}
            if len(graded) == len(tasks):
                return graded
            if time.monotonic() > deadline:
                raise RuntimeError(
                    f"{len(tasks) - len(graded)} tasks have no grade; their forks stay until they expire"
                )
            time.sleep(POLL_INTERVAL_SECONDS)


def run_batch(batch: Batch, base_commits: dict[str, str], arguments: argparse.Namespace) -> int:
    """Returns the number of failed agents. base_commits maps each task's id to its commit."""
    start_time, output_directory = time.monotonic(), arguments.output_directory

    def report_progress(message: str) -> None:
        print(f"{time.monotonic() - start_time:6.1f} s  {message}", flush=True)

    with ThreadPoolExecutor(arguments.jobs) as pool:
        commits = sorted(set(base_commits.values()))
        submodule_forks = dict(zip(commits, pool.map(batch.fork_submodules, commits), strict=True))
        forks = [submodule_forks[commit] for commit in base_commits.values()]
        tasks = list(pool.map(batch.create_task, base_commits.keys(), base_commits.values(), forks))
        report_progress(f"created {len(tasks)} forks with the label run={batch.run_id}")

        runs = [pool.submit(batch.run_task, task, output_directory) for task in tasks]
        submitted = []
        for task, run in zip(tasks, runs, strict=True):
            if run.exception():
                print(f"task {task.id} failed in {task.repository.name}: {run.exception()}", file=sys.stderr)
            else:
                submitted.append(task)
        report_progress(f"wrote {len(submitted)} patches to {output_directory}")

        if arguments.grade_timeout > 0:
            grades = batch.wait_for_grades(submitted, arguments.grade_timeout)
            (output_directory / "grades.json").write_text(json.dumps(grades, indent=1), encoding="utf-8")
            report_progress(f"wrote {len(grades)} grades to {output_directory / 'grades.json'}")

        names = [repository.name for repository in batch.list_repositories()]
        report_progress(f"deleted {len(list(pool.map(batch.fleet.delete_repository, names)))} repositories")
    return len(tasks) - len(submitted)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("manifest", type=Path, help="JSON file with baseline, submodules and tasks")
    parser.add_argument("namespace", help="the namespace of GITFLEET_TOKEN")
    parser.add_argument("output_directory", type=Path, help="receives TASK_ID.patch for each task, and grades.json")
    parser.add_argument("--jobs", type=int, default=16, help="number of concurrent agents and requests")
    parser.add_argument("--grade-timeout", type=float, default=0, help="seconds to wait for grader.py (default: none)")
    arguments = parser.parse_args()
    if not {"GITFLEET_URL", "GITFLEET_TOKEN"} <= os.environ.keys():
        parser.error("the variables GITFLEET_URL and GITFLEET_TOKEN are required")
    manifest = json.loads(arguments.manifest.read_bytes())
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    try:
        with gitfleet.Client(os.environ["GITFLEET_URL"], os.environ["GITFLEET_TOKEN"]) as fleet:
            failure_count = run_batch(Batch(fleet, arguments.namespace, manifest), manifest["tasks"], arguments)
    except (RuntimeError, gitfleet.GitfleetError) as error:
        sys.exit(str(error))
    if failure_count:
        sys.exit(f"{failure_count} agents failed")


if __name__ == "__main__":
    main()
