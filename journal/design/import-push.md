# The push of `repo import`

## Problem

An import of 40,000 refs did not finish in 10 minutes, although a repository may have 100,000. The time was spent in
`git send-pack`, before the first byte was sent. Git's HTTP transport turns the wildcard refspecs into one refspec for each
ref, and `send-pack` then compares each of those with every local ref. Over a socket, git matches the wildcards only once.

## Options

| Option | Result |
|---|---|
| Push in batches | Not built. Each refspec is still compared with every local ref, and a refresh would not be atomic |
| Build the commands here, and run only `git pack-objects` | Not built. It would repeat git's rules for fast-forwards, tags and pruning |
| Let git push to a socket (`fd::`), and relay that over HTTP | Chosen. Git also no longer sees the token, and its `insteadOf` rules for the cluster's URL no longer apply |

## Measurements

Each figure is one import of a generated history with one tag for each commit, on a busy machine, with git 2.39.5.

| Refs | 679e562 | With the relay |
|---|---|---|
| 2,500 | 4.7 s | 0.4 s |
| 5,000 | 16.7 s | 0.8 s |
| 40,000 | Not measured; about 18 minutes if it stays quadratic | 5.1 s |
| 99,000 | Not measured | 12.3 s |

A user's own `git push` of that many refs over HTTP is as slow as before, with any server.
