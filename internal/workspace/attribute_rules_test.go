package workspace

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

const addLocalRule = "mkdir -p .git/info; printf '*.key filter=cipher' > .git/info/attributes; "

func TestRestore_filtersAFileAsTheCloneThatSavedDid(t *testing.T) {
	const writeFiles = `for name in new.key 'dir/#a *?[b]\ "c".key' "$(printf 'new\nline\377.key')" '!x.key'; do printf 'secret\n' > "./$name"; done; echo plain > dir/new.key.txt; `
	for name, test := range map[string]struct {
		sourceScript, targetScript string
		isEncrypted                bool
	}{
		"rule of the source": {sourceScript: addLocalRule, isEncrypted: true},
		"rule of the target": {targetScript: addLocalRule},
		"ignored .gitattributes": {
			sourceScript: "mkdir -p .git/info; echo .gitattributes >> .git/info/exclude; echo '*.key filter=cipher' > .gitattributes", isEncrypted: true,
		},
		"unset in the source": {sourceScript: "echo '*.key filter=cipher' > .gitattributes; mkdir -p .git/info; echo '*.key -filter' > .git/info/attributes"},
		"unset in the target": {sourceScript: "echo '*.key filter=cipher' > .gitattributes", targetScript: "mkdir -p .git/info; echo '* -filter' > .git/info/attributes", isEncrypted: true},
		"other filter": {
			sourceScript: addLocalRule, isEncrypted: true,
			targetScript: "git config filter.other.clean rev; git config filter.other.smudge rev; mkdir -p .git/info; echo '*.key filter=other' > .git/info/attributes",
		},
		"other line endings": {sourceScript: addLocalRule, targetScript: addLocalRule + "echo ' eol=crlf' >> .git/info/attributes", isEncrypted: true},
	} {
		t.Run(name, func(t *testing.T) {
			origin := startTest(t)
			source, target := origin.clone(cipherOptions), origin.clone(cipherOptions)
			source.run(test.sourceScript + "\n" + writeFiles)
			target.run(test.targetScript)
			source.save()
			source.run("! git check-ignore -q .gitattributes || rm .gitattributes")
			warnings := target.requireRestore(source, false).Warnings
			require.Equal(t, test.isEncrypted, strings.Contains(strings.Join(warnings, "\n"), "added rules"), warnings)
			require.Empty(t, target.requireRestore(source, true).Warnings)
			if test.isEncrypted {
				target.save()
				require.NotContains(t, origin.run("git cat-file --batch-all-objects --batch"), "secret", "the target has uploaded the plain text")
			}
		})
	}
}

func TestRestore_filtersASaveOfVersion2ByTheAttributesOfTheClone(t *testing.T) {
	origin := startTest(t)
	source := origin.clone(cipherOptions)
	source.run(commitSecret + "git push")
	ref := source.save().Ref
	origin.run(`git update-ref ` + ref + ` $(git cat-file commit ` + ref + ` | sed 's/^version 3$/version 2/; /^details /d' | git hash-object -w -t commit --stdin)`)
	origin.clone(cipherOptions).requireRestore(source, false)
}

func TestSave_omitsAFilteredFileWhoseNameGitRefuses(t *testing.T) {
	prerequisite.RequireProgram(t, "git-lfs")
	origin := startTest(t)
	source := origin.clone(cipherOptions + " " + lfsOptions)
	source.run(`printf '*.key filter=cipher\n*.bin filter=lfs\n' > .gitattributes; mkdir .GIT; echo secret > .GIT/a.key; echo weights > .GIT/a.bin; echo secret > a.key`)
	require.Contains(t, strings.Join(source.save().Omitted, "\n"), invalidNameDescription)
	source.run("rm -r .GIT")
	origin.clone(cipherOptions+" "+lfsOptions).requireRestore(source, false)
}
