# `repo import` of a URL failed with the oldest supported git

**Found by** a model-run test of imports with git 2.31.0, the documented minimum.

**Cause.** The command passed `--origin` with `--bare`, which that git refuses. Release 5c1499f does the same.

**Fix.** It names the remote with `-c clone.defaultRemoteName`. The import tests then pass with git 2.31.0.

**Test.** `TestImport_clonesAURLWithTheOptionsOfGit231` uses a wrapper that refuses the same options.
