package workspace

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	startConflict = `git checkout -b topic; echo theirs > a; git commit -am theirs
		git checkout main; echo ours > a; git commit -am ours; `
	// commitLFSFile uses a filter that keeps content where git-lfs does, and a hook that fails like its upload.
	commitLFSFile = `echo '*.bin filter=lfs' > .gitattributes; mkdir -p .git/lfs/objects
		git config filter.lfs.clean 'cat > .git/lfs/objects/content; echo pointer'
		printf '#!/bin/sh\nexit 1\n' > .git/hooks/pre-push; chmod +x .git/hooks/pre-push
		echo weights > model.bin; git add .; git commit -m model`
	commitLostLFSPointer = `; printf 'version https://git-lfs.github.com/spec/v1\noid sha256:%064d\nsize 1\n' 0 > lost; git add lost; git commit -m lost`
)

func TestSave_reportsOmissions(t *testing.T) {
	for expected, script := range map[string]string{
		"stashes":                      `echo x > a; git stash`,
		"merge in progress":            startConflict + `! git merge topic`,
		"rebase in progress":           startConflict + `! git rebase topic`,
		"cherry-pick in progress":      startConflict + `! git cherry-pick topic`,
		"bisection in progress":        `git bisect start`,
		`origin lacks: "refs/tags/v2"`: `git tag v1; git push origin v1; git tag v2`,
		`nested repository "new/app"`:  `git init new/app; echo x > new/app/file; git init ignored.log`,
		`Git directory "dir/.git"`:     `git init dir`,
		`submodule "library"`:          `git clone . library; git add library; echo x > library/a`,
		`pipe or device "dir/pipe"`:    `mkfifo dir/pipe ignored.log`,
		`pipe or device "a"`:           `rm a; mkfifo a`,
		"git~1":                        `echo x > git~1`,
		`git refuses, "dir/.GIT"`:      `mkdir dir/.GIT`,
		"other working trees":          `git worktree add ../other`,
		"sparse checkout":              `git sparse-checkout init --cone`,
		"Git LFS objects":              commitLFSFile + commitLostLFSPointer,
	} {
		t.Run(expected, func(t *testing.T) {
			origin := startTest(t)
			source := origin.clone("")
			source.run(script)
			saved := source.save()
			require.Len(t, saved.Omitted, 1)
			require.Contains(t, saved.Omitted[0], expected)
			target := origin.clone("")
			restored, err := target.restore(false)
			require.NoError(t, err)
			require.Equal(t, saved, restored)
			require.Equal(t, source.run("git ls-files --stage -v"), target.run("git ls-files --stage -v"))
		})
	}
}

func TestSave_storesTheContentOfLFSFilesIfTheUploadFails(t *testing.T) {
	origin := startTest(t)
	source, target := origin.clone(""), origin.clone("-c filter.lfs.smudge=false -c filter.lfs.required=true")
	source.run(commitLFSFile + commitLostLFSPointer)
	source.save()
	_, err := target.restore(false)
	require.NoError(t, err)
	require.Equal(t, "weights\npointer", target.run("cat model.bin; git show :model.bin"))
}

func TestSave_omitsOnlyUntrackedIgnoredFiles(t *testing.T) {
	origin := startTest(t)
	source := origin.clone("")
	source.run("echo x > secret; echo x > tracked.log; git add -f tracked.log; echo x > untracked.log")
	require.Empty(t, source.save().Omitted)
	source.run("echo secret >> .git/info/exclude")
	require.Equal(t, ".gitignore\na\nc\ndir/b\ntracked.log", origin.run("git ls-tree -r --name-only "+source.save().Ref))
}

func TestSave_worksInASubdirectoryAndALinkedWorktree(t *testing.T) {
	origin := startTest(t)
	main, target := origin.clone(""), origin.clone("")
	main.run("git worktree add -b linked ../linked; echo new > ../linked/top")
	source := sandbox{t, filepath.Join(main.directory, "../linked")}
	sandbox{t, filepath.Join(source.directory, "dir")}.save()
	_, err := sandbox{t, filepath.Join(target.directory, "dir")}.restore(false)
	require.NoError(t, err)
	require.Equal(t, source.readState(), target.readState())
}

func TestSave_recoversFromAnUnusableCache(t *testing.T) {
	origin := startTest(t)
	source := origin.clone("")
	source.run("mkdir new; echo untracked > new/file")
	previous := source.save().Commit
	for _, script := range []string{
		"git gc --prune=now", "echo damaged > .git/gitfleet-workspace/scan-index", "touch .git/gitfleet-workspace/scan-index.lock",
		"rm -r .git/gitfleet-workspace",
	} {
		source.run(script + "; echo edit >> a")
		commit := source.save().Commit
		require.Equal(t, previous, origin.run("git rev-parse "+commit+"^"))
		origin.clone("").requireRestore(source, false)
		previous = commit
	}
}

func TestSave_keepsEverySaveOfConcurrentClones(t *testing.T) {
	origin := startTest(t)
	clones := []sandbox{origin.clone(""), origin.clone(""), origin.clone("")}
	results := make([]*Result, 2*len(clones))
	var group errgroup.Group
	for i := range results {
		group.Go(func() (err error) {
			results[i], err = Save(t.Context(), clones[i%len(clones)].getOptions())
			return err
		})
	}
	require.NoError(t, group.Wait())
	history := strings.Fields(origin.run("git rev-list --first-parent " + results[0].Ref))
	for _, result := range results {
		require.Contains(t, history, result.Commit)
	}
}

func TestSave_doesNotReviveADeletedWorkspace(t *testing.T) {
	origin := startTest(t)
	source := origin.clone("")
	source.run("echo x > secret")
	deleted := source.save()
	source.run("rm secret; git push origin :" + deleted.Ref)
	require.NotContains(t, origin.run("git rev-list "+source.save().Ref), deleted.Commit)
}

func TestSave_reportsErrors(t *testing.T) {
	origin := startTest(t)
	source := origin.clone("")
	origin.run(`printf '#!/bin/sh\necho over quota; exit 1\n' > hooks/pre-receive; chmod +x hooks/pre-receive`)
	_, err := Save(t.Context(), source.getOptions())
	require.ErrorContains(t, err, "over quota")
	_, err = Save(t.Context(), origin.getOptions())
	require.ErrorContains(t, err, "find the working tree")
	for _, options := range []Options{source.getOptions(), origin.getOptions()} {
		options.Name = "a:b"
		_, err = Save(t.Context(), options)
		require.ErrorContains(t, err, `name "a:b" is invalid`)
	}
}
