# The pace of checkpoints slowed with each one

`TestLog_isTruncatedByAgeUnderLightLoad` failed once sleeping groups had changed the order of events in its scenario. The first guess was the new batching of
checkpoints, which came with the same commit. A trace showed an older cause.

A node earns one checkpoint in a period for each group with unsaved entries. When most groups are written once and one stays busy, each checkpoint lowers that
number, so the last of n groups waits about ln(n) periods: by calculation, 45 minutes with 8,192 shards. The log cannot be truncated before then.

| Option | Verdict |
|---|---|
| Start every checkpoint that is a period late | Groups that were written together would be saved in a burst |
| Divide the remaining groups by the time that the oldest has left | Under steady load this doubles the number of checkpoints |
| Earn at the highest number of groups of the last period | Chosen. Steady load keeps its pace, and the last group waits at most one and a half periods |
