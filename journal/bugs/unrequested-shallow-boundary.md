# A shallow boundary that moved unasked made `git pull` restore a reverted change

Found by two independent model-run tests, of the write path and of an evaluation that followed the manual. It was caused by the fix of
[shallow-pull-after-merge](shallow-pull-after-merge.md), which sent `shallow` and `unshallow` lines to a fetch without a depth.

- `git pull --rebase` of git 2.39 replayed a landed commit and exited with 0, so the next landing undid a revert. Git 2.56 exited with 128.
  The `git pull` process has read `.git/shallow` before its child fetches, so its search for a merge base meets a missing parent.
- A fetch truncated another branch from 298 commits to 4. The server took a commit as missing because the haves so far did not reach it.

**Invariant:** `shallow` and `unshallow` lines only answer a `deepen` request. `CutAtBypass` is deleted. The earlier wrong guess was that what the
protocol allows and `git fetch` accepts is also safe for the commands around it; its tests checked only exit statuses of git 2.39.

## Cost

A clone whose boundary a merge bypasses downloads the history once, as from stock git. On Django, one run each on a busy machine, so only the sizes are exact:

| Clone, and update after the landing of an older clone | Clone | Update | Commits | `.git` |
|---|---|---|---|---|
| `--depth 1`, `git pull --rebase` | 1.6 s | 36 s | 35,236 | 189 MB |
| `--depth 1`, `git fetch --depth 1 && git reset --keep origin/main` | 1.6 s | 0.2 s | 1 | 14 MB |
| `--filter=blob:none`, `git pull --rebase` | 7.5 s | 0.5 s | 35,237 | 62 MB |

The manual recommends the second after a landing, and the third for agents that pull with unlanded commits.

## Boundaries against `git http-backend`

70 random histories with merges, half with skewed times, got 506 clones and fetches from clients 2.39 and 2.56, beside servers of both versions.

| Option | Runs | Against the server of git 2.39 | Against that of 2.56 |
|---|---|---|---|
| `--depth` | 120 | Equal | Equal |
| `--shallow-since`, `--shallow-exclude` | 238 | Equal histories. In 67, git also lists shallow commits that the client's refs do not reach | The same |
| `--deepen` | 148 | Equal | Another history in 47, in which git's two versions also differ from each other |

So the differences that the evaluation could not explain are those two, and neither changed. Git's extra shallow commits make a later `--unshallow` fail.
Git 2.39 deepens from each shallow commit, as the option's manual says.

## No exact fix for go-git

go-git names no shallow commit in a fetch without a depth, and at most 100 haves for each ref. A clone of depth 100 and a complete one therefore send the same
bytes. The only answer that suits both has all history behind the branch point, for every go-git fetch of such a merge. Stock git leaves the same missing parent.

Tests: `TestFetch_shallowPullWithRebaseKeepsARevert`, `TestFetch_withoutADepthTruncatesNoOtherBranch`, and the expected failure `TestFetch_knownIssueLeavesGoGitWithoutAParent`.
