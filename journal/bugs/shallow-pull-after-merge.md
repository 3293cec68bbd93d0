# A landing by merge made shallow clones download the whole history

Superseded: this fix [gave wrong answers](unrequested-shallow-boundary.md), and was removed.

Found by an independent timing of landings on the history of Django, 35,233 commits. One agent clones with `--depth=1`, the branch moves,
a second agent clones, and the first one lands. The second parent of the merge has a parent behind the second agent's boundary. Git treats a
shallow commit as having no parents, so its next `git pull` gets every ancestor of that commit. Stock git does the same, but
[landing by merge](../design/landing-by-merge.md) had made it the usual case for agents that share a branch.

| Setting and version | `git pull --rebase`, one run each | Commits in the clone | `.git` |
|---|---|---|---|
| `rebase` | 0.37 s, 0.29 s | 5 | 14 MB |
| `merge`, before | 18.2 s | 35,271 | 189 MB |
| `merge`, after | 0.42 s | 10 | 14 MB |

## Options

| Option | Outcome |
|---|---|
| Tell agents to pull with `--depth` | The new tip is then disconnected from their commits, so git has no merge base |
| Declare the branch point shallow | Git refuses a ref that needs a shallow commit that it has not asked for |
| Add an `unshallow` line, which makes git accept that, and deepen by one commit | The branch point and the old boundary stay unrelated in the clone, which can give wrong merge bases |
| **Deepen everything that the wants reach to the generation of the oldest branch point** | Chosen, and the only one built. The clone has all ancestors above one generation, so its merge bases above that are the server's |

Protocol v2 allows `shallow-info` in the response to any shallow client. I first sent it to all, and dulwich failed with "Invalid sideband channel".
So only git itself gets it. Protocol v0 has no such section without a `deepen` line.

Git's own result remains where it is about as small: if the branch point has fewer than 256 generations, or is nearer to the root than to the boundary.
It also remains if a want descends from no commit of the client, since a user who fetches an old branch expects its history.
A fetch without a new merge pays one more walk of its new commits, and a clone nothing.

## Open

libgit2, dulwich and isomorphic-git still download the older history. go-git does not name its shallow commits in a fetch without a depth,
so the server takes it to have the branch point, and its clone gets a commit with a missing parent.

Tests: `TestFetch_shallowCloneStaysShallowAfterTheLandingOfAnOlderClone` and `TestFetch_shallowAgentsThatPullAndLandKeepValidClones`.
