# The feed of a restored repository could not start at 0

An independent model-run test of backups restored a baseline with 10,300 inherited versions, and `cursor=0` had expired. Each step of a
restore is an effect, and only 10,000 are retained. A stream now starts no earlier than the version that the restore published.

Test: `TestStreamEvents_startsAfterTheStepsOfARestore`. No cost.
