# After disk pressure, a restore returned an earlier repository of the name

- **Found by** a model-run reading of the code.
- **Symptom:** A name had two deleted repositories, the newer one of 70 MiB. A full disk ended its window, and a restore then returned the older one instead of 404.
- **Cause:** Windows end by size, and a restore takes the newest repository that has one.
- **Fix:** `reclaimSpace` first ends the windows of the name's earlier holders, oldest first.
- **Cost:** Those windows end too, with one log entry each.
- **Superseded:** windows [no longer end early](restore-windows-ended-early.md), and the test went with the mechanism.
