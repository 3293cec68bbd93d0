package workspace

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/propertytest"
)

const (
	lfsOptions = `-c filter.lfs.process='git-lfs filter-process' -c filter.lfs.required=true`
	// commitConvertedFiles adds a file for each kind of conversion, and a submodule.
	commitConvertedFiles = `printf '%s\n' '*.bin filter=lfs -text' '*.key filter=cipher' '*.bat text eol=crlf' '*.id ident' > .gitattributes
		printf '%s\n' .env data/ >> .gitignore; echo weights > dir/model.bin; echo secret > dir/a.key
		printf 'one\r\ntwo\r\n' > run.bat; echo '$Id$' > dir/version.id; git add .
		git update-index --add --cacheinfo 160000,$(git rev-parse HEAD),library; git commit -m converted
		git lfs push origin main; git push --no-verify`
	printPointer = `printf 'version https://git-lfs.github.com/spec/v1\noid sha256:%064d\nsize 1\n' 0`
)

var (
	convertedPaths = []string{"a", "dir/b", "dir/new", "dir/model.bin", "new.bin", "dir/a.key", "new.key", "run.bat", "dir/new.bat",
		"dir/version.id", "dir/.env", "dir/x.log", "data/rows", "data", "dir/data/rows.bin", "dir/.GIT/file", "git~1"}
	// invariantScripts are like randomScripts.
	invariantScripts = []string{
		`create; echo secret-$N > "./$P"`,
		`create; printf 'secret-%s\r\nmixed\n' $N > "./$P"`,
		`create; echo secret-$N > "./$P"; git add -f -- "$P"`,
		`create; echo secret-$N > "./$P"; git add -A; git commit -m $N`,
		`create; ` + printPointer + ` > "./$P.pointer"`,
		`create; mkdir "./$P"`,
		`rm -rf "./$P"`,
		`git rm -r --cached -- "$P"`,
		`echo $N | tee dir/.env dir/x.log; mkdir -p data; echo $N > data/rows`,
		`echo "/$P" >> .gitignore`,
		`echo '!*.log' >> dir/.gitignore`,
		`echo '*' > dir/.gitignore`,
		`: > .gitignore; git commit -m $N .gitignore`,
		`git rm .gitignore`,
		`echo "/$P" >> .git/info/exclude`,
		`git sparse-checkout set --no-cone /dir/`,
		`git sparse-checkout set --cone --sparse-index data`,
		`create; echo secret-base-$N > "./$P"; git add -f -- "$P"; git commit -m base; echo secret-theirs-$N > "./$P"; git stash
		 echo secret-ours-$N > "./$P"; git commit -am ours; git stash pop || git stash drop`,
	}
	killPatterns = []string{"no command", "fetch", "read-tree --reset", "checkout-index", "update-ref", "symbolic-ref -m", "--refresh"}
)

func newConvertedOrigin(t require.TestingT, directory string) sandbox {
	origin := newOrigin(t, directory, "sha1")
	origin.clone(lfsOptions + " " + cipherOptions).run(commitConvertedFiles)
	origin.run("ln -s lfs storage") // The file transport of git-lfs applies the lfs.storage of a clone to origin too.
	return origin
}

// readFiles maps each existing file that git ls-files lists with options to its content.
func (s sandbox) readFiles(options string) map[string]string {
	files := map[string]string{}
	for _, name := range splitRecords(s.run("git ls-files -z --exclude-standard "+options+" 2> /dev/null"), "\x00") {
		if content, err := os.ReadFile(filepath.Join(s.directory, name)); err == nil {
			files[name] = string(content)
		}
	}
	return files
}

// listSavedPaths returns the paths in the trees of a save.
func (s sandbox) listSavedPaths(commit string) []string {
	return splitRecords(s.run(`for id in `+commit+` $(git cat-file commit `+commit+` | sed -n 's/^files //p'); do
		git ls-tree -r -z --name-only $id; done`), "\x00")
}

// isOmitted reports whether result names the path name or a directory above it as not saved.
func isOmitted(result *Result, name string) bool {
	return name != "." && (isOmitted(result, filepath.Dir(name)) || slices.ContainsFunc(result.Omitted, func(line string) bool {
		return strings.Contains(line, strconv.Quote(name)) && !strings.Contains(line, "clean filter")
	}))
}

// Real git is the oracle for what is ignored, untracked and changed.
func TestWorkspace_losesAndLeaksNothing(t *testing.T) {
	t.Parallel()
	prerequisite.SkipIfShort(t)
	prerequisite.RequireProgram(t, "git-lfs")
	parent, template := t.TempDir(), newConvertedOrigin(t, t.TempDir())
	propertytest.Check(t, func(t *rapid.T) {
		directory, err := os.MkdirTemp(parent, "")
		require.NoError(t, err)
		defer os.RemoveAll(directory)
		origin := sandbox{t, filepath.Join(directory, "origin")}
		template.run("cp -RP . '" + origin.directory + "'")
		createClone := func(label string) sandbox {
			clone := origin.clone(lfsOptions + " " + cipherOptions + " " + rapid.SampledFrom([]string{
				"", "--depth=1", "--filter=blob:none", "-c core.autocrlf=true", "-c lfs.storage=storage",
			}).Draw(t, "options"))
			clone.changeRandomly(t, label, invariantScripts, convertedPaths)
			return clone
		}
		source, target := createClone("source"), createClone("target")

		saved := source.save()
		sourcePaths := origin.listSavedPaths(saved.Commit)
		for name := range source.readFiles("--others --ignored") {
			require.NotContains(t, sourcePaths, name, "an ignored file was uploaded")
		}
		require.NotContains(t, origin.run("git grep -l secret "+saved.Commit+" -- '*.key' || true"), ".key")
		const diffWithGit = `cp -p .git/index .git/oracle; export GIT_INDEX_FILE=.git/oracle
			git -c core.safecrlf=false add --all --sparse --ignore-errors 2> /dev/null || true
			git diff --cached --no-renames --name-only 2> /dev/null $COMMIT -- ':!*.pointer' `
		exclusion := ""
		if strings.Contains(strings.Join(saved.Omitted, "\n"), "git lfs push failed") { // The tree has the content of LFS files.
			require.Contains(t, source.run("git log --all --name-only; git ls-files"), ".pointer")
			exclusion = "':!*.bin'"
		}
		require.Empty(t, source.run("COMMIT="+saved.Commit+"; "+diffWithGit+exclusion), "the saved tree differs from that of git add --all")

		ignoredFiles := target.readFiles("--others --ignored")
		target.killRestore(rapid.SampledFrom(killPatterns).Draw(t, "command"), rapid.SampledFrom([]string{"", `"$GIT" "$@"`}).Draw(t, "script"))
		restored, err := target.restore(true)
		require.NoError(t, err)
		require.Equal(t, saved.Omitted, restored.Omitted)

		expectedFiles := source.readFiles("--cached --others")
		maps.DeleteFunc(expectedFiles, func(name, _ string) bool { return isOmitted(saved, name) })
		for name, expected := range expectedFiles {
			actual, err := os.ReadFile(filepath.Join(target.directory, name))
			require.NoError(t, err)
			if strings.HasSuffix(name, ".key") { // As in git, core.autocrlf also applies to the output of a filter.
				expected, actual = strings.ReplaceAll(expected, "\r", ""), []byte(strings.ReplaceAll(string(actual), "\r", ""))
			}
			require.Equal(t, expected, string(actual), name)
		}
		const printIndex = `git -c core.sparseCheckout=false ls-files --stage -v 2> /dev/null; git for-each-ref refs/heads`
		require.Equal(t, source.run(printIndex), target.run(printIndex))
		target.run(`git fsck --no-dangling; for stage in 1 2 3; do git checkout-index --all --stage=$stage --prefix=.git/$stage/; done`)

		savedPaths := origin.listSavedPaths(target.save().Commit)
		for name, content := range ignoredFiles {
			copies, _ := filepath.Glob(filepath.Join(target.directory, ".git", "gitfleet-displaced-*", name))
			require.True(t, slices.ContainsFunc(append(copies, filepath.Join(target.directory, name)), func(path string) bool {
				actual, _ := os.ReadFile(path)
				return string(actual) == content
			}), "the ignored file %s was deleted", name)
			if len(copies) == 0 && !slices.Contains(sourcePaths, name) {
				require.NotContains(t, savedPaths, name, "a file that was ignored before the restore was uploaded")
			}
		}
		for _, name := range savedPaths {
			require.Contains(t, sourcePaths, name, fmt.Sprint("the restore left a file: ", restored.Warnings))
		}
	})
}
