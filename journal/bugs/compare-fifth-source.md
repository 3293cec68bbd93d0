# `compare` reported a rename that git does not

- **Found by** an independent model-run test of the REST API.
- **Symptom:** Five similar files were replaced by five others. `compare` reported five renames, and git four. 5c1499f has this too.
- **Cause:** Git considers only the four most similar sources of each added file, and `pairSimilarFiles` considered all.
- **Fix:** It has the same limit.
- **Follow-up:** An independent model-run test of that fix found two more differences. A last step, meant for comparisons beyond the limits, still paired a fifth source with an equal base name. And among tied sources, Git keeps and orders its four differently. That step now runs only beyond the limits, and `selectSources` has Git's order. Of 1,200 generated comparisons of similar files, 278 differed from git before, and none after.
- **Second follow-up:** Another such test found other sources than git's if an empty file or a symbolic link was deleted too. In Git such a file is one of the four, with score 0, and makes its base name ambiguous, but `detectRenames` dropped it first. It now counts in both steps. Of 1,200 generated comparisons, half of them with such files, 65 differed before, and none after.
- **Tests:** `TestCompareConsidersFourSourcesOfARename`, `TestCompareSelectsTheSourcesOfRenamesLikeGit`, `TestCompareCountsEmptyFilesAndLinksAmongTheSourcesOfARename` and `TestCompareCountsAnEmptyFileForTheUniquenessOfABaseName`.
