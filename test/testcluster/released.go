package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// The releases, named by their commits and by the highest cluster version that each supports. This
// checkout must open the data of all of them after a full stop.
const (
	Version1Release = "0b2bdf3"
	Version2Release = "679e562"
	Version3Release = "5c1499f"
	Version4Release = "06eae7c"
	Version5Release = "f6cda109"
	// PreviousRelease is the only one that can run beside this checkout.
	PreviousRelease = Version5Release
)

// releaseBuilds maps a release to the function that builds it once.
var releaseBuilds sync.Map

// GetReleasedExecutable returns the path of a gitfleet binary of release. It is built
// from the history of this repository, and kept in bin/test.
func GetReleasedExecutable(t testing.TB, release string) string {
	t.Helper()
	build, _ := releaseBuilds.LoadOrStore(release, sync.OnceValues(func() (string, error) { return buildReleasedExecutable(release) }))
	path, err := build.(func() (string, error))()
	require.NoError(t, err)
	return path
}

func buildReleasedExecutable(release string) (string, error) {
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	path := filepath.Join(root, "bin", "test", "gitfleet-"+release)
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	source, err := os.MkdirTemp("", "gitfleet-"+release)
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	// The rename keeps another test package from running a partly written binary.
	partialPath := fmt.Sprintf("%s.%d", path, os.Getpid())
	for _, arguments := range [][]string{
		{"git", "-C", root, "archive", "--output=" + filepath.Join(source, "source.tar"), release},
		{"tar", "-C", source, "-xf", filepath.Join(source, "source.tar")},
		{"go", "build", "-C", source, "-buildvcs=false", "-o", partialPath, "./cmd/gitfleet"},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("build commit %s, which a shallow clone lacks: %q: %w\n%s", release, arguments, err, output)
		}
	}
	return path, os.Rename(partialPath, path)
}
