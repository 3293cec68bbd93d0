package workspace

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
)

func TestWorkspace_obeysTheIgnoreRulesOfASparseCheckout(t *testing.T) {
	origin := startTest(t)
	source, sparse := origin.clone(""), origin.clone("")
	sparse.run("git sparse-checkout set --no-cone /dir/; echo secret > dir/secret.log; mkdir dir/empty.log")
	saved := sparse.save()
	require.Empty(t, origin.run("git diff main "+saved.Commit), "neither the ignored file nor a deletion is in the patch")
	require.NotContains(t, origin.run("git cat-file --batch-all-objects --batch"), "empty.log")
	source.save()
	_, err := sparse.restore(false)
	require.NoError(t, err)
	require.Equal(t, "secret", sparse.run("cat dir/secret.log"))
}

func TestRestore_protectsFilesWhoseIgnoreRuleItRemoves(t *testing.T) {
	for name, interrupt := range map[string]func(sandbox){
		"no interruption": func(sandbox) {},
		"kill":            func(s sandbox) { require.True(s.t, s.killRestore("update-ref", "")) },
		"locked ref": func(s sandbox) {
			s.run("touch .git/refs/heads/main.lock")
			_, err := s.restore(false)
			require.ErrorContains(s.t, err, "incomplete")
			s.run("rm .git/refs/heads/main.lock")
		},
	} {
		t.Run(name, func(t *testing.T) {
			origin := startTest(t)
			clone := origin.clone("")
			clone.run("mkdir data; echo saved > data/saved")
			clone.save()
			clone.run(`rm -r data; printf 'data/\n.env\n' >> .gitignore; git commit -am ignore; git push
				mkdir -p data/rows; echo secret | tee .env data/rows/1`)
			interrupt(clone)
			for range 2 {
				result, err := clone.restore(true)
				require.NoError(t, err)
				require.Contains(t, strings.Join(result.Warnings, "\n"), `no longer ignores ".env", "data/rows"`)
				require.Equal(t, "secret\nsecret\nsaved", clone.run("cat .env data/rows/1 data/saved"))
			}
			saved := clone.save()
			require.True(t, isOmitted(saved, ".env") && isOmitted(saved, "data/rows/1") && !isOmitted(saved, "data/saved"), saved.Omitted)
			require.NotContains(t, origin.run("git cat-file --batch-all-objects --batch"), "secret")
			clone.run("git add .env")
			require.Equal(t, "secret", origin.run("git show "+clone.save().Commit+":.env"))
		})
	}
}

func TestRestore_movesAnIgnoredFileWhosePathItNeeds(t *testing.T) {
	origin := startTest(t)
	source, target := origin.clone(""), origin.clone("")
	source.run("echo saved > run.log; git add -f run.log; touch deleted.log; git add -f deleted.log; rm deleted.log")
	source.save()
	target.run("mkdir run.log; echo only | tee run.log/copy deleted.log")
	require.Contains(t, target.requireRestore(source, true).Warnings[0], `moved "deleted.log", "run.log/copy"`)
	require.Equal(t, "only\nonly", target.run("cd .git/gitfleet-displaced-*; cat deleted.log run.log/copy"))
}

func TestRestore_removesOnlyTheLocksOfAKilledRestore(t *testing.T) {
	for pattern, script := range map[string]string{
		"read-tree --reset": `test "$(find .git/index.lock -links 1)" || exit 1 # Some file systems have no hard links.`,
		"update-ref":        "touch .git/HEAD.lock .git/packed-refs.lock .git/refs/heads/topic.lock",
		"--replace-all":     "touch .git/config.lock",
		"--refresh":         `touch "$GIT_INDEX_FILE.lock"`,
	} {
		t.Run(pattern, func(t *testing.T) {
			origin := startTest(t)
			source, target := origin.clone(""), origin.clone("")
			source.run("git checkout -b topic origin/main; git branch -D main; echo x > new")
			source.save()
			target.run("touch .git/refs/heads/foreign.lock")
			require.True(t, target.killRestore(pattern, script))
			target.requireRestore(source, true)
			target.run("rm .git/refs/heads/foreign.lock; touch .git/index.lock")
			_, err := target.restore(true)
			require.ErrorContains(t, err, "lock the index")

			// After a kill, the user removes the lock and starts git commit, whose lock has the new index.
			target.run("rm .git/index.lock")
			require.True(t, target.killRestore("update-ref", ""))
			target.run("rm .git/index.lock; cp .git/index .git/index.lock")
			_, err = target.restore(true)
			require.ErrorContains(t, err, "lock the index")
		})
	}
}

func TestSave_noticesAWriteInTheSecondOfAnEarlierScan(t *testing.T) {
	origin := startTest(t)
	source := origin.clone("")
	// The file's time is not before the scan's start. The wrapper overwrites the file with an equal size and time after git
	// has hashed it, and then makes the scan end in a later second.
	source.run("echo 1 > progress; touch -d '10 minutes' progress .git/time")
	_, err := source.runSubprocess("save", `case "$GIT_DIR $*" in *gitfleet-workspace*write-tree*) "$GIT" "$@"
		if test "$("$GIT" ls-files progress)"; then
			echo 2 > progress; touch -r .git/time progress; touch -d '1 hour' "${GIT_INDEX_FILE:-$GIT_DIR/index}"; fi
		exit 0; esac`)
	require.NoError(t, err)
	// A comparison of the change time would hide the fault whenever the write falls in a later second.
	saved, err := source.runSubprocess("save", `case "$*" in *diff-files*)
		exec "$GIT" -c core.trustCtime=false -c core.checkStat=minimal diff-files -z --name-only; esac`)
	require.NoError(t, err)
	require.Equal(t, "2", origin.run("git show "+saved.Commit+":progress"))
}

func TestSave_uploadsNoCopyOfAnUnchangedCRLFFile(t *testing.T) {
	origin := startTest(t)
	source, target := origin.clone("-c core.autocrlf=true"), origin.clone("")
	source.run(`printf 'a\r\na2\n' > a`)
	source.save()
	origin.run("if git cat-file -e " + source.run("git hash-object --no-filters c") + "; then exit 1; fi")
	for range 2 {
		target.requireRestore(source, true)
	}
}

func TestSave_namesAFileThatKeepsChanging(t *testing.T) {
	origin := startTest(t)
	source := origin.clone("")
	saved, err := source.runSubprocess("save", `case "$*" in *"update-index --add"*) "$GIT" "$@"; echo more >> a; exit 0; esac`)
	require.NoError(t, err)
	require.True(t, isOmitted(saved, "a"), saved.Omitted)
}

func TestSave_omitsUnreadableFiles(t *testing.T) {
	origin := startTest(t)
	var prefix []string
	if os.Geteuid() == 0 {
		prefix = []string{prerequisite.RequireProgram(t, "setpriv"), "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"}
	}
	source := origin.clone("")
	source.save()
	source.run("echo x | tee a c new; chmod 0 a new dir")
	saved, err := source.runSubprocess("save", "", prefix...)
	source.run("chmod 700 a new dir")
	require.NoError(t, err)
	require.Equal(t, []string{`the unreadable directory "dir"`, `the unreadable file "a"`, `the unreadable file "new"`}, saved.Omitted)
	target := origin.clone("")
	_, err = target.restore(false)
	require.NoError(t, err)
	require.Equal(t, "M c", target.run("git status --porcelain"))
}

func TestSave_storesThePatchOfGitDiff(t *testing.T) {
	prerequisite.RequireProgram(t, "git-lfs")
	for name, script := range map[string]string{
		"untouched files": `echo x > a`,
		"modified files":  `printf 'three\n' | tee -a run.bat dir/version.id dir/model.bin; printf 'x\r\n' > new.bat`,
		"moved submodule": `git init library; git -C library commit --allow-empty -m new`,
		"encodings":       `echo '*.txt working-tree-encoding=UTF-16LE' >> .gitattributes; printf 'a\0\n\0' > valid.txt`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := newConvertedOrigin(t, t.TempDir())
			source, target := origin.clone(lfsOptions+" "+cipherOptions), origin.clone(lfsOptions+" "+cipherOptions)
			source.run(script)
			saved := source.save()
			target.requireRestore(source, false)
			require.Equal(t, source.run("git add -A 2> /dev/null; git write-tree"), origin.run("git rev-parse "+saved.Commit+"^{tree}"))
			require.NotContains(t, origin.run("git cat-file --batch-all-objects --batch"), "weights")
		})
	}
}

func TestSave_storesAFileThatIsInvalidInItsEncoding(t *testing.T) {
	origin := startTest(t)
	source := origin.clone("")
	source.run(`echo '*.txt working-tree-encoding=UTF-16' > .gitattributes; echo 'no BOM' > invalid.txt`)
	source.save()
	origin.clone("").requireRestore(source, false)
}

func TestSave_takesModesFromTheIndexIfGitDoes(t *testing.T) {
	origin := startTest(t)
	source, target := origin.clone(""), origin.clone("")
	source.run(`ln -s a link; git add link; git commit -m link; git config core.fileMode false; git config core.symlinks false
		chmod +x a c; rm link; printf a > link; echo x >> c`)
	source.save()
	_, err := target.restore(false)
	require.NoError(t, err)
	require.Equal(t, "M c", target.run("git status --porcelain; git diff --summary"))
}

func TestSave_storesAFileWhoseNameGitSpellsOtherwise(t *testing.T) {
	origin := startTest(t)
	source := origin.clone(cipherOptions)
	source.run(commitSecret + "git config core.ignoreCase true; mv a A; mv dir DIR; mv DIR/old.key DIR/OLD.KEY; echo x > IGNORED.LOG")
	commit := source.save().Commit
	require.Equal(t, ".gitattributes\n.gitignore\nA\nDIR/OLD.KEY\nDIR/b\nc", origin.run("git ls-tree -r --name-only "+commit))
	require.NotContains(t, origin.run("git cat-file --batch-all-objects --batch"), "secret")
	target := origin.clone(cipherOptions + " -c core.ignoreCase=true")
	_, err := target.restore(false)
	require.NoError(t, err)
	require.Equal(t, "secret", target.run("cat DIR/OLD.KEY"))
}

func TestSave_succeedsIfGitCrashesWhileItConvertsAFile(t *testing.T) {
	origin := startTest(t)
	source, target := origin.clone(cipherOptions), origin.clone(cipherOptions)
	source.run(commitSecret + "echo '* text=auto' >> .gitattributes; echo x | tee new new.key")
	// Each conversion without a filter crashes, and the first one with a filter.
	_, err := source.runSubprocess("save", `case "$*" in *safecrlf*"update-index --add"*) cat > .git/paths
		if ! grep -q key .git/paths || mkdir .git/once; then touch "$GIT_INDEX_FILE.lock"; kill -BUS $$; fi
		exec < .git/paths; esac`)
	require.NoError(t, err)
	target.requireRestore(source, false)
}

func TestSave_reportsNoTraceAsAnOmission(t *testing.T) {
	options := startTest(t).clone("").getOptions()
	options.Environment = append(options.Environment, "GIT_TRACE=1")
	result, err := Save(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, result.Omitted)
}

func TestSave_uploadsTheLFSObjectsOfEveryStage(t *testing.T) {
	t.Parallel()
	prerequisite.RequireProgram(t, "git-lfs")
	origin := newConvertedOrigin(t, t.TempDir())
	source, target := origin.clone(lfsOptions+" -c lfs.storage=storage"), origin.clone(lfsOptions)
	source.run(`echo theirs > dir/model.bin; git stash; echo ours > dir/model.bin; git commit -am ours; git stash pop || git stash drop
		echo unstaged > dir/model.bin`)
	require.Empty(t, source.save().Omitted)
	target.requireRestore(source, false)
	require.Equal(t, "ours\ntheirs", target.run("for side in ours theirs; do git checkout -q --$side dir/model.bin; cat dir/model.bin; done"))

	result, err := origin.clone("").restore(false)
	require.NoError(t, err)
	require.Contains(t, result.Warnings[0], `"dir/model.bin"`)
}

func TestSave_storesAForeignLFSPointerWithoutABlob(t *testing.T) {
	t.Parallel()
	prerequisite.RequireProgram(t, "git-lfs")
	origin := newConvertedOrigin(t, t.TempDir())
	source, target := origin.clone(lfsOptions), origin.clone(lfsOptions)
	source.run(printPointer + " | tee a sample.wav sample.bin dir/model.bin; chmod +x sample.bin")
	require.Empty(t, source.save().Omitted)
	require.NotContains(t, origin.run("git cat-file --batch-all-objects --batch"), "sha256:0000")
	target.requireRestore(source, false)
}

func TestRestore_downloadsNoLFSObjectThatTheCloneThatSavedLacked(t *testing.T) {
	t.Parallel()
	prerequisite.RequireProgram(t, "git-lfs")
	origin := newConvertedOrigin(t, t.TempDir())
	withFilter, withoutFilter, target := origin.clone(lfsOptions), origin.clone(""), origin.clone(lfsOptions)
	withFilter.run("git show :dir/model.bin > dir/model.bin")
	for _, source := range []sandbox{withFilter, withoutFilter} {
		source.save()
		target.requireRestore(source, false)
	}
}

func TestRestore_writesLFSContentWithAnySettingsOfTheClone(t *testing.T) {
	prerequisite.RequireProgram(t, "git-lfs")
	for name, test := range map[string]struct{ sourceScript, targetScript, targetOptions, variable string }{
		"variable":        {variable: "GIT_LFS_SKIP_SMUDGE=1"},
		"skipping filter": {targetOptions: `-c filter.lfs.process='git-lfs filter-process --skip'`},
		"included paths":  {targetOptions: "-c lfs.fetchinclude=other"},
		"excluded paths":  {sourceScript: "git config -f .lfsconfig lfs.fetchexclude '*.bin'"},
		"local attribute": {sourceScript: "mkdir -p .git/info; echo '*.dat filter=lfs' > .git/info/attributes; echo rows > new.dat"},
		"short option":    {targetOptions: `-c filter.lfs.process='git-lfs filter-process -s'`},
		"other filter":    {targetOptions: "-c filter.other.clean=rev -c filter.other.smudge=rev", targetScript: "mkdir -p .git/info; echo 'new.bin filter=other' > .git/info/attributes"},
		"other encoding":  {targetScript: "mkdir -p .git/info; echo 'new.bin text working-tree-encoding=UTF-16' > .git/info/attributes"},
		"unset attribute": {sourceScript: "echo x > ./-x.bin; chmod +x ./-x.bin", targetScript: "mkdir -p .git/info; echo '*.bin -filter' > .git/info/attributes"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := newConvertedOrigin(t, t.TempDir())
			source, target := origin.clone(lfsOptions), origin.clone(lfsOptions+" "+test.targetOptions)
			source.run("echo trained > new.bin; " + test.sourceScript)
			target.run(test.targetScript)
			require.Empty(t, source.save().Omitted)
			options := target.getOptions()
			options.Environment = append(options.Environment, strings.Fields(test.variable)...)
			result, err := Restore(t.Context(), options, test.targetScript != "") // A new attribute makes files differ from the index.
			require.NoError(t, err)
			require.Equal(t, source.readState(), target.readState(), result.Warnings)
		})
	}
}

func TestRestore_failsIfAnLFSObjectIsUnavailable(t *testing.T) {
	t.Parallel()
	prerequisite.RequireProgram(t, "git-lfs")
	origin := newConvertedOrigin(t, t.TempDir())
	source, target := origin.clone(lfsOptions), origin.clone(lfsOptions+" -c lfs.skipdownloaderrors=true -c filter.lfs.required=false")
	source.run("echo trained > new.bin")
	source.save()
	origin.run("mv lfs/objects lfs/unavailable")
	_, err := target.restore(false)
	require.ErrorContains(t, err, "repeat it with --force")
	origin.run("rm -rf lfs/objects; mv lfs/unavailable lfs/objects")
	target.requireRestore(source, true)
}

func TestSave_uploadsAnLFSObjectAgainAfterAPrune(t *testing.T) {
	t.Parallel()
	prerequisite.RequireProgram(t, "git-lfs")
	origin := newConvertedOrigin(t, t.TempDir())
	source := origin.clone(lfsOptions)
	source.run("echo trained > new.bin")
	saved, err := source.runSubprocess("save", `case "$*" in *--force-with-lease*) if mkdir .git/once 2> /dev/null; then
		grep -rl trained '`+origin.directory+`/lfs/objects' | xargs rm; echo '`+protocol.MissingLFSObjectReason+`' >&2; exit 1; fi; esac`)
	require.NoError(t, err)
	require.Empty(t, saved.Omitted)
	require.NotContains(t, origin.run("git cat-file --batch-all-objects --batch"), "weights")
	origin.clone(lfsOptions).requireRestore(source, false)
}

func TestKnownIssue_patchLacksAnUnstagedLFSPointer(t *testing.T) {
	origin := startTest(t)
	source := origin.clone("")
	source.run(printPointer + " > sample.wav")
	saved := source.save()
	require.Contains(t, strings.Join(saved.Warnings, "\n"), "sample.wav")
	paths := origin.run("git ls-tree --name-only " + saved.Commit)
	knownbug.ExpectFailure(t, "the patch of a workspace lacks an unstaged LFS pointer", func(t require.TestingT) {
		require.Contains(t, paths, "sample.wav")
	})
}

func TestSave_withholdsNewContentIfItsFilterIsNotConfigured(t *testing.T) {
	origin := startTest(t)
	origin.clone(cipherOptions).run(commitSecret + "git push")
	keyless := origin.clone("")
	keyless.run("echo secret | tee new.key dir/old.key")
	saved := keyless.save()
	require.True(t, isOmitted(saved, "new.key") && isOmitted(saved, "dir/old.key"), saved.Omitted)
	require.NotContains(t, origin.run("git cat-file --batch-all-objects --batch"), "secret")
	target := origin.clone(cipherOptions)
	_, err := target.restore(false)
	require.NoError(t, err)
	require.Equal(t, "secret", target.run("git status --porcelain; cat dir/old.key"))
}
