"""Runs one operation with dulwich: dulwich_client.py clone|shallow-clone|partial-clone|fetch|push|land URL DIRECTORY."""

import sys

from dulwich import porcelain


def run_operation(operation: str, url: str, directory: str) -> None:
    if operation == "fetch":
        porcelain.fetch(directory, "origin")
    elif operation == "push":
        porcelain.push(directory, url, "refs/heads/main")
    elif operation == "land":
        porcelain.push(directory, url, "refs/heads/main:refs/land/main")
    elif operation == "partial-clone":
        porcelain.clone(url, directory, checkout=False, filter_spec="blob:none")
    else:
        porcelain.clone(url, directory, depth=1 if operation == "shallow-clone" else None)


run_operation(*sys.argv[1:])
