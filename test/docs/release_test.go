package docs

import (
	"net/url"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// goStub replaces the go command of deploy/build-release.sh, and builds an empty binary.
const goStub = `#!/bin/sh
if [ "$1" = env ]; then exec echo amd64; fi
while [ "$1" != -o ]; do shift; done
install -D /dev/null "$2"
`

func TestReleaseArchive_hasEveryFileThatItsManualLinksTo(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(path.Join(directory, "go"), []byte(goStub), 0o700))
	build := exec.Command(path.Join(rootDirectory, "deploy/build-release.sh"), directory)
	build.Env, build.Stderr = append(os.Environ(), "VERSION=test", "PATH="+directory+":"+os.Getenv("PATH")), os.Stderr
	archivePath, err := build.Output()
	require.NoError(t, err)
	require.NoError(t, exec.Command("tar", "-C", directory, "--strip-components=1", "-xf", strings.TrimSpace(string(archivePath))).Run())
	require.FileExists(t, path.Join(directory, "gitfleet"))
	untrackedPaths, err := exec.Command("git", "-C", rootDirectory, "ls-files", "--others", "--exclude-standard").Output()
	require.NoError(t, err)
	for _, name := range listFiles(t, "README.md", "CHANGELOG.md", "docs/*.md") {
		for _, link := range parseDocument(t, name).links {
			address, err := url.Parse(link)
			require.NoError(t, err, name)
			target := path.Join(path.Dir(name), address.Path)
			if !address.IsAbs() && !slices.Contains(strings.Fields(string(untrackedPaths)), target) {
				_, err := os.Stat(path.Join(directory, target))
				assert.NoError(t, err, "%s links to %s", name, link)
			}
		}
	}
}
