package workspace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const pushCommits = `for n in 1 2 3; do echo $n >> upstream; git add .; git commit -m $n; done; git push; `

func TestRestore_recreatesTheHistoryOfTheCloneThatSaved(t *testing.T) {
	const commitOwnFile = "echo own > own; git add .; git commit -m own; "
	for name, test := range map[string]struct{ sourceOptions, sourceScript, originScript, targetOptions string }{
		"unchanged branch":   {"--depth=1", commitOwnFile, "true", "--depth=1"},
		"moved branch":       {"--depth=1", commitOwnFile, pushCommits, "--depth=1"},
		"pushed commit":      {"--depth=1", commitOwnFile + "git push", "true", "--depth=1"},
		"amended boundary":   {"--depth=1", "git commit --amend -m amended", pushCommits, "--depth=1"},
		"deeper source":      {"--depth=3", commitOwnFile, pushCommits, "--depth=1"},
		"complete source":    {"", commitOwnFile, pushCommits, "--depth=1"},
		"partial clone":      {"--depth=1", commitOwnFile, pushCommits, "--depth=1 --filter=blob:none"},
		"merged side branch": {"--depth=1", commitOwnFile, "git checkout -b side; git commit --allow-empty -m side; git checkout main; " + pushCommits + "git merge side; git push", "--depth=2"},
		"merge past the boundary": {"--depth=1", commitOwnFile,
			"git checkout -b side HEAD~2; git commit --allow-empty -m side; git checkout main; git merge side; git push", "--depth=1"},
	} {
		t.Run(name, func(t *testing.T) {
			origin := startTest(t)
			maintainer := origin.clone("")
			maintainer.run(pushCommits)
			source := origin.clone(test.sourceOptions)
			source.run(test.sourceScript)
			source.save()
			maintainer.run("git pull; " + test.originScript)
			target := origin.clone(test.targetOptions)
			target.requireRestore(source, false)
			const printHistory = `git fetch -q; git fsck --no-dangling; git rev-list --parents main; git rev-list --parents origin/main
				git rev-parse --is-shallow-repository`
			require.Equal(t, source.run(printHistory), target.run(printHistory))

			// The boundary survives a second move.
			target.save()
			third := origin.clone("--depth=1")
			third.requireRestore(source, false)
			require.Equal(t, source.run(printHistory), third.run(printHistory))
		})
	}
}

func TestRestore_keepsTheHistoryOfADeeperClone(t *testing.T) {
	origin := startTest(t)
	origin.clone("").run(pushCommits)
	source := origin.clone("--depth=1")
	source.save()
	for options, expectedCount := range map[string]string{"--depth=3": "3", "": "5"} {
		target := origin.clone(options)
		target.requireRestore(source, false)
		require.Equal(t, expectedCount, target.run("git rev-list --count HEAD"))
	}
}

func TestRestore_keepsTheBoundaryIfItIsRefused(t *testing.T) {
	origin := startTest(t)
	source := origin.clone("--depth=1")
	source.save()
	origin.clone("").run(pushCommits)
	target := origin.clone("--depth=1")
	expected := target.run("echo x > a; cat .git/shallow")
	_, err := target.restore(false)
	require.ErrorIs(t, err, ErrLocalWork)
	require.Equal(t, expected, target.run("git fsck --no-dangling; git gc -q; cat .git/shallow"))
	target.requireRestore(source, true)
	require.Equal(t, "4", target.run("git rev-list --count origin/main"))
}

func TestRestore_readsVersion1(t *testing.T) {
	origin := startTest(t)
	source := origin.clone("--depth=1")
	source.run(`echo '*.bin filter=lfs' > .gitattributes; echo weights > model.bin; printf 'one\r\ntwo\n' > a
		commit() { git commit-tree "$@" < /dev/null; }
		index=$(commit $(git write-tree)); tree=$(export GIT_INDEX_FILE=.git/other; git add .; git write-tree)
		blob=$(printf 'directory empty\0directory dir/.GIT\0' | git hash-object -w --stdin); mkdir empty
		details=$(commit $(printf '100644 blob %s\tdetails\n' $blob | git mktree))
		message=$(printf 'gitfleet workspace\n\nversion 1\nhead refs/heads/main\nindex %s\ndetails %s\nbranch refs/heads/main %s refs/heads/main' \
			$index $details $(git rev-parse HEAD))
		git push origin $(commit $tree -m "$message" -p HEAD -p $index -p $details):refs/workspaces/task/1`)
	origin.clone("").run(pushCommits)
	target := origin.clone("--depth=1 -c filter.lfs.clean=cat -c filter.lfs.smudge='echo smudged'")
	require.Contains(t, target.requireRestore(source, false).Omitted[0], "dir/.GIT")
	require.Equal(t, "0\t3", target.run("git fsck --no-dangling; git rev-list --left-right --count main...origin/main"))
}
