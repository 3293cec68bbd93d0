"""Runs one operation with libgit2: libgit2.py clone|shallow-clone|fetch|push URL DIRECTORY."""

import sys

import pygit2


def run_operation(operation: str, url: str, directory: str) -> None:
    if operation == "fetch":
        pygit2.Repository(directory).remotes["origin"].fetch()
    elif operation == "push":
        pygit2.Repository(directory).remotes["origin"].push(["refs/heads/main"])
    else:
        pygit2.clone_repository(url, directory, depth=1 if operation == "shallow-clone" else 0)


run_operation(*sys.argv[1:])
