# The manual promised an impossible repair, and the release archive had broken links

Found by independent model-run tests of the core and of an evaluation that followed the manual.

| Symptom | Cause | Fix |
|---|---|---|
| After the loss of a zone and one more node, 4 of 9 shards had no leader, although the manual promised a third copy "at once" | The planner does start that move, but the shard has no majority to commit it | The manual says that those shards stop. No system with three replicas can keep the old statement |
| The archive's manual linked to the changelog, the API, the clients, the journal and the source, which it lacked | The script copied four paths | It copies every tracked file, 19 MB before compression. `TestReleaseArchive_hasEveryFileThatItsManualLinksTo` |
| The changelog had `recreate-shard --survivors` under 0.4 | The line was added to the wrong section | It is under 0.5 |
