package workspace

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// cipherOptions configure a reversible filter in place of git-crypt.
	cipherOptions = `-c filter.cipher.clean='tr a-z b-za' -c filter.cipher.smudge='tr b-za a-z'`
	commitSecret  = `echo '*.key filter=cipher' > .gitattributes; echo secret > dir/old.key; git add .; git commit -m key; `
)

func TestSave_uploadsOnlyTheOutputOfCleanFilters(t *testing.T) {
	for name, script := range map[string]string{
		"unchanged file":        ``,
		"modified file":         `echo secret >> dir/old.key; chmod +x dir/old.key`,
		"untracked file":        `echo secret > ':new.key'; ln -s a link.key`,
		"intent-to-add file":    `echo secret > new.key; git add -N new.key`,
		"assume-unchanged file": `git update-index --assume-unchanged dir/old.key; echo secret >> dir/old.key`,
		"skip-worktree file":    `git update-index --skip-worktree dir/old.key; echo secret >> dir/old.key`,
		"deleted attributes":    `rm .gitattributes`,
		"unstaged attributes":   `echo 'new filter=cipher' >> .gitattributes; echo secret > new`,
		"file for a directory":  `rm -r dir; echo 'dir filter=cipher' >> .gitattributes; echo secret > dir`,
		"conflict": `git checkout -b topic; echo their secret > dir/old.key; git commit -am theirs
			git checkout main; echo our secret > dir/old.key; git commit -am ours; git merge topic || git merge --quit`,
	} {
		t.Run(name, func(t *testing.T) {
			origin := startTest(t)
			source, target, keyless := origin.clone(cipherOptions), origin.clone(cipherOptions), origin.clone("")
			source.run(commitSecret + script)
			for range 2 { // The second save uses the cache.
				saved := source.save()
				require.Len(t, saved.Omitted, 1)
				require.Contains(t, saved.Omitted[0], "clean filter")
			}
			target.requireRestore(source, false)

			// A clone without the filter passes the files on unchanged.
			_, err := keyless.restore(false)
			require.NoError(t, err)
			keyless.save()
			target.requireRestore(source, true)
			require.NotContains(t, origin.run("git cat-file --batch-all-objects --batch"), "secret")
			require.NotContains(t, source.run("git cat-file --batch-all-objects --batch"), "secret")
		})
	}
}

func TestSave_failsIfACleanFilterFails(t *testing.T) {
	origin := startTest(t)
	source := origin.clone(cipherOptions)
	source.run(commitSecret + "echo secret > new.key; git config filter.cipher.clean false")
	_, err := Save(t.Context(), source.getOptions())
	require.ErrorContains(t, err, "filter")
	require.Empty(t, origin.run("git for-each-ref refs/workspaces"))
}

func TestRestore_recreatesUpstreamsInASingleBranchClone(t *testing.T) {
	origin := startTest(t)
	source, target := origin.clone("--depth=1"), origin.clone("--depth=1")
	source.run("git checkout -b Topic.1; git push -u origin Topic.1; git branch --unset-upstream main")
	source.save()
	target.requireRestore(source, false)
	const script = "git config --get-regexp ^branch"
	require.Equal(t, source.run(script), target.run(script))
}

func TestWorkspace_excludesAGitDirectoryInTheWorkingTree(t *testing.T) {
	origin := startTest(t)
	source, target := origin.clone(""), origin.clone("")
	target.run("mkdir sub; git init --separate-git-dir=sub/meta; echo x > new")
	result, err := Save(t.Context(), target.getOptions())
	require.NoError(t, err)
	require.Equal(t, ".gitignore\na\nc\ndir/b\nnew", origin.run("git ls-tree -r --name-only "+result.Ref))
	target.run("rm new")
	_, err = target.restore(false)
	require.NoError(t, err)

	for _, script := range []string{"mkdir -p sub/meta/hooks; echo x > sub/meta/hooks/pre-commit",
		"mkdir -p sub/meta/index.lock", "mkdir sub; echo x > sub/meta", "echo x > sub"} {
		source.run("rm -rf sub; " + script)
		source.save()
		_, err = target.restore(true)
		require.ErrorContains(t, err, "Git directory", script)
		target.run("git fsck; test ! -e sub/meta/hooks/pre-commit")
	}
}

// wrapGit makes the test's git run script before the real program $GIT, which gets the arguments "$@".
func wrapGit(t *testing.T, script string) {
	program, err := exec.LookPath("git")
	require.NoError(t, err)
	directory := t.TempDir()
	content := "#!/bin/sh\nGIT='" + program + "'\n" + script + "\nexec \"$GIT\" \"$@\"\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "git"), []byte(content), 0o777))
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
}

func TestRestore_failsIfAFileCannotBeDeleted(t *testing.T) {
	origin := newOrigin(t, t.TempDir(), "sha1")
	source, target := origin.clone(""), origin.clone("")
	source.save()
	target.run("mkdir new; echo x > new/file")
	// Root may delete in a read-only directory, so the wrapper leaves the file and warns, as git does for other users.
	wrapGit(t, `case "$*" in *"read-tree --reset"*)
		"$GIT" "$@"; mkdir new; echo x > new/file; echo 'warning: unable to unlink' >&2; exit 0; esac`)
	_, err := target.restore(true)
	require.ErrorContains(t, err, "new/file")
}

func TestSave_succeedsIfOnlyThePushResponseIsLost(t *testing.T) {
	origin := newOrigin(t, t.TempDir(), "sha1")
	source := origin.clone("")
	wrapGit(t, `case "$*" in *" push "*) "$GIT" "$@"; exit 1; esac`)
	saved := source.save()
	require.Equal(t, saved.Commit+"\n"+source.run("git rev-parse HEAD"), origin.run("git rev-list -2 --first-parent "+saved.Ref))
}

func TestSave_scansAgainIfGitCrashesOnAChangingFile(t *testing.T) {
	origin := newOrigin(t, t.TempDir(), "sha1")
	source, target := origin.clone(""), origin.clone("")
	source.save()
	source.run("echo x > a")
	// Git maps a large file into memory. If the file shrinks, git gets SIGBUS and leaves its lock. That happens twice.
	wrapGit(t, `case "$*" in *" update-index --add "*) if ! test -e .git/second; then
		if test -e .git/first; then touch .git/second; fi
		touch .git/first "$GIT_INDEX_FILE.lock"; exit 135; fi; esac`)
	source.save()
	target.requireRestore(source, false)
}

func TestSave_storesAFileThatIsBeingOverwritten(t *testing.T) {
	origin := startTest(t)
	source := origin.clone("")
	source.run("head -c 2000000 /dev/urandom > database")
	file, err := os.OpenFile(filepath.Join(source.directory, "database"), os.O_WRONLY, 0)
	require.NoError(t, err)
	var writer sync.WaitGroup
	writer.Go(func() {
		for counter := 0; ; counter++ {
			if _, err := file.WriteAt([]byte(strconv.Itoa(counter)), 1_900_000); err != nil { // The file is closed.
				return
			}
		}
	})
	result, err := Save(t.Context(), source.getOptions())
	require.NoError(t, file.Close())
	writer.Wait()
	require.NoError(t, err)
	require.Equal(t, "2000000", origin.run("git cat-file -s "+result.Ref+":database"))
}
