package workspace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestore_needsForceToDiscardWork(t *testing.T) {
	for name, script := range map[string]string{
		"modified file":         `echo x > a`,
		"deleted file":          `rm a`,
		"staged change":         `echo x > c; git add c; echo c > c`,
		"untracked file":        `echo x > dir/new; git config status.showUntrackedFiles no`,
		"assume-unchanged file": `git update-index --assume-unchanged a; echo x > a`,
		"skip-worktree file":    `git update-index --skip-worktree a; echo x > a`,
		"line that a filter removes": `echo 'c filter=strip' > .git/info/attributes; git config filter.strip.clean 'grep -v output'
			echo output >> c; git add c`,
		"commit":                      `git commit --allow-empty -m local`,
		"commit on another branch":    `git checkout -b local; git commit --allow-empty -m local; git checkout main`,
		"commit on a detached HEAD":   `git checkout --detach; git commit --allow-empty -m local`,
		"ignored file":                `echo x > saved.log`,
		"ignored directory":           `mkdir saved.log; echo x > saved.log/file`,
		"ignored file as a parent":    `printf 'new\n!new/' >> .git/info/exclude; echo x > new`,
		"ignored file as a directory": `echo empty >> .git/info/exclude; echo x > empty`,
		"nested repository":           `git init top`,
		"merge":                       startConflict + `! git merge topic`,
		"rebase":                      startConflict + `! git rebase topic`,
		"cherry-pick":                 startConflict + `! git cherry-pick topic topic`,
		"bisection":                   `git bisect start`,
	} {
		t.Run(name, func(t *testing.T) {
			origin := startTest(t)
			source, target := origin.clone(""), origin.clone("")
			source.run("mkdir new empty; echo saved | tee saved.log top new/file; echo saved > c; git add -f saved.log")
			source.save()
			target.run(script)
			expected := target.readState()
			_, err := target.restore(false)
			require.ErrorIs(t, err, ErrLocalWork)
			require.Equal(t, expected, target.readState())
			target.run("echo kept > kept.log")
			target.requireRestore(source, true)
			require.Equal(t, "kept", target.run("cat kept.log"))
			require.Empty(t, target.save().Omitted, "no operation is in progress")
		})
	}
}

func TestRestore_keepsWhatItDoesNotReplace(t *testing.T) {
	origin := startTest(t)
	source, target := origin.clone(""), origin.clone("")
	source.run("rm -r dir; git checkout -b topic origin/main; git branch -D main")
	source.save()
	target.run("git init nested; echo kept | tee dir/kept.log nested/file; echo x > a; git stash; git tag v1")
	_, err := target.restore(false)
	require.NoError(t, err)
	require.Equal(t, "kept\nkept", target.run("cat dir/kept.log nested/file; git rev-parse stash v1 > /dev/null"))
	require.Equal(t, "refs/heads/topic origin/main", target.run("git for-each-ref --format='%(refname) %(upstream:short)' refs/heads"))
}

func TestRestore_changesNothingIfGitIsInUse(t *testing.T) {
	for expectedError, script := range map[string]string{
		"lock the index":                  "touch .git/index.lock",
		"checked out in the working tree": "git worktree add -b topic ../other",
	} {
		t.Run(expectedError, func(t *testing.T) {
			origin := startTest(t)
			source, target := origin.clone(""), origin.clone("")
			_, err := target.restore(false)
			require.ErrorContains(t, err, `no workspace "task/1"`)
			source.run("git checkout -b topic; echo x > a")
			source.save()
			target.run(script)
			expected := target.readState()
			_, err = target.restore(true)
			require.ErrorContains(t, err, expectedError)
			require.Equal(t, expected, target.readState())
		})
	}
}

func TestRestore_fetchesWhatACloneLacks(t *testing.T) {
	for _, options := range []string{"--filter=blob:none", "--filter=tree:0", "--depth=1", "--sparse --filter=blob:none"} {
		t.Run(options, func(t *testing.T) {
			origin := startTest(t)
			source, target := origin.clone(""), origin.clone(options)
			source.run("git checkout -b old HEAD~; echo staged > dir/b; git add dir; echo x > new")
			source.save()
			target.requireRestore(source, false)
			target.run("git fsck; echo y >> new")
			target.save()
			source.requireRestore(target, true)
		})
	}
}

func TestRestore_worksWithoutCommits(t *testing.T) {
	origin := startTest(t)
	origin.run("git update-ref -d refs/heads/main")
	source := origin.clone("")
	source.save()
	origin.clone("").requireRestore(source, false)
	source.run("git checkout -b unborn; echo x | tee staged untracked gone; git add staged; git add -N gone; rm gone")
	source.save()
	origin.clone("").requireRestore(source, false)
}

func TestRestore_ignoresIndexSettings(t *testing.T) {
	origin := startTest(t)
	const options = "-c core.splitIndex=true -c index.version=4 -c core.untrackedCache=true -c core.ignoreStat=true"
	source := origin.clone(options)
	source.save()
	source.run("echo staged > c; git add c; echo x > a; rm -r dir; ln -s . dir")
	source.save()
	origin.clone(options).requireRestore(source, false)
}
