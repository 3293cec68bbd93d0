# Workspaces uploaded decrypted files, and failed after interruptions

## Invariants

1. A file with a configured clean filter, other than Git LFS, is uploaded only as the output of that filter.
2. A save reads no file of the clone's Git directory as part of the working tree, and a restore writes no saved path into it.
3. A restore that reports success has left no extra file, and one that was killed can be repeated with `--force`.

## Filters

A save bypassed all filters, so `origin` received the plain text of git-crypt's files. Nothing distinguishes a filter that encrypts.

| Option | Result |
|---|---|
| Bypass all filters but a list of known names | Unsafe for every other name |
| Refuse the save, or omit the files | Loses the work in them |
| Check the output by smudging it again, and report only real losses | Not built. A filter that keeps content in a local store passes the check, although `origin` lacks the content |
| Run every filter except Git LFS, and report the files that it changed | Chosen. A notebook loses the output that its filter strips, and the save says so |

The format has no new record. A restore selects the files by their attributes, as a checkout does, so a clone without the key passes
the encrypted files on unchanged. The scan still writes the unfiltered content as unreachable objects of the local clone.

## Other faults

| Trigger | Fault | Fix |
|---|---|---|
| A Git directory in the working tree that is not named `.git` | The save uploaded its `config`, with the token | The scan skips it, and a restore refuses paths in it |
| SIGKILL during a restore | `index.lock` remained, so `--force` failed | The next command removes a lock that is a hard link to its own new index |
| A file in a read-only directory | `git read-tree` only warned, and the restore succeeded | After a warning, the restore checks the deletions |
| A clone with `--depth` | `git for-each-ref` omitted the upstreams of new branches | Upstreams come from the configuration. A restore also removes them |
| A file of 900 kB that is rewritten every 0.3 s | Git crashed and left the private index locked. 6 of 30 saves failed | The scan removes the lock and is repeated |
| The same load with a file that is overwritten in place, on busy cores | Repetition alone still failed 1 of 30 saves, because git reads a file twice | The repetitions stream large files with `core.bigFileThreshold` |
