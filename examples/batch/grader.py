#!/usr/bin/env python3
"""Grades each commit that batch.py submits, and stores the result in the label grade of its repository.

It runs until it is stopped, and continues after a restart. GITFLEET_TOKEN is a namespace write token.
"""

import argparse
import os
import sys
from contextlib import suppress
from pathlib import Path

import gitfleet

SUBMISSION_PREFIX = "refs/submissions/"


def grade_commit(fleet: gitfleet.Client, repository_name: str, commit: str) -> str:
    """Replace this with a run of your tests. A restart can repeat a call."""
    changed_paths = [file.path for file in fleet.compare_commits(repository_name, head=commit)]
    return "pass" if "answer.txt" in changed_paths else "fail"


def store_cursor(path: Path, cursor: str) -> None:
    temporary_path = path.with_name(path.name + ".new")
    temporary_path.write_text(cursor, encoding="utf-8")
    temporary_path.replace(path)


def follow_submissions(fleet: gitfleet.Client, namespace: str, partition: str, cursor_path: Path) -> None:
    """Without a stored cursor, it starts at the oldest retained event, so it may start after the agents."""
    cursor = (cursor_path.exists() and cursor_path.read_text(encoding="utf-8")) or "0"
    with fleet.stream_namespace_events(
        namespace, cursor=cursor, partition=partition, ref_prefix=SUBMISSION_PREFIX
    ) as feed:
        for event in feed.iterate_with_progress():  # Without submissions, the stored cursor would expire.
            for update in event.updates:
                if event.repo and event.repo_id and update.new:
                    client = fleet.with_repository_id(event.repo_id)  # Another repository can take the name.
                    with suppress(gitfleet.NotFoundError):  # The repository was deleted or has expired.
                        client.set_label(event.repo, "grade", value=grade_commit(client, event.repo, update.new))
            store_cursor(cursor_path, event.cursor)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("namespace", help="the namespace of GITFLEET_TOKEN")
    parser.add_argument("cursor_file", type=Path, help="stores the position in the feed; one for each partition")
    parser.add_argument("--partition", default="0/1", help="I/N for the I-th of N graders, counted from 0")
    arguments = parser.parse_args()
    if not {"GITFLEET_URL", "GITFLEET_TOKEN"} <= os.environ.keys():
        parser.error("the variables GITFLEET_URL and GITFLEET_TOKEN are required")
    try:
        with gitfleet.Client(os.environ["GITFLEET_URL"], os.environ["GITFLEET_TOKEN"]) as fleet:
            follow_submissions(fleet, arguments.namespace, arguments.partition, arguments.cursor_file)
    except gitfleet.GitfleetError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
