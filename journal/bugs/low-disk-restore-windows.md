# One low disk ended the restore windows of its shards

- **Found by** a model-run reproduction of known bugs.
- **Symptom:** Restores answered 404 after one of four nodes had 1.9 GiB free.
- **Cause:** Windows ended below 2 GiB, but replicas move away only below 1 GiB.
- **Fix:** Caches are evicted below 2 GiB, replicas move below 1 GiB, and windows end below 768 MiB, or after a minute below 1 GiB in which no replica moved. A disk that gets there before its replicas have moved still ends them.
- **Superseded:** windows [no longer end early](restore-windows-ended-early.md), and the test went with the mechanism.
- **What failed:** The first fix had only the 768 MiB threshold. An independent model-run test showed that deleted repositories then blocked the large pushes of a full cluster for their whole window.
- **Cost:** A full cluster refuses large pushes for a minute before it frees deleted repositories.
