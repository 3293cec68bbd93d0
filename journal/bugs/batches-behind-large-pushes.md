# Large pushes to forks stopped the small pushes of their busy parent

## Symptom

500 writers pushed to one repository about 3,500 times a second, on nodes with `--cpus 4`. Four of its forks, with the same owner node and
namespace, then each received 130 MB at 7 MB/s. The parent acknowledged no push at all until those ended, 17 s later. That breaks P9.
The same uploads to forks in another namespace changed nothing, and neither did uploads below 4 MiB/s, for which no worker starts.

## Cause

A [batch](../design/batch-packs.md) was an ordinary call of the queue `exclusive-upload`. That queue has no timeout, and gives a repository and its
forks one share, which the uploads held. While a batch is being validated, every later small push of its repository waits too.
A batch also waited, for up to two minutes, for the limiter's deficit that the clones of those forks cause.

## Fix

The batches of a family have a share of their own in that queue, so they get the worker that is kept for short calls. The wait of a batch
for the queue and the limiter ends after 3 s, and its pushes then go through the write queue with their own packs. That covers a node with only one worker
for uploads, and a batch that was preempted. With the fix, the parent took 4,200 pushes a second during the uploads.

| Option | Verdict |
| --- | --- |
| Only the timeout | Not built. Every push would wait 3 s for as long as the uploads last |
| A queue of its own | Not built. Each queue reserves workers, so a small node would get fewer of every other kind |
