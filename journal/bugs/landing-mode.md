# A landing REST commit undid a concurrent mode change

Found by an independent model-run test of landings. Of two concurrent writes to a file, one set mode 100755 and the other gave no mode, and the file ended as 100644.
An omitted mode was resolved when the commit was built, and then copied onto a newer tip.

The landing now lists the paths without a mode and takes theirs from the tip. If such a path has become a link or submodule, the commit conflicts.
The list is only in the request, so no cluster version is needed; an owner of an earlier release ignores it.

Test: `TestHost_Prepare_copiedPathWithoutModeKeepsTheModeOfTheTip`.
