package product

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func listArchiveNames(t *testing.T, archive io.Reader) (names []string) {
	for reader := tar.NewReader(archive); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return names
		}
		require.NoError(t, err)
		if header.Typeflag != tar.TypeXGlobalHeader {
			names = append(names, header.Name)
		}
	}
}

func TestArchivePrefix_matchesGit(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	const path = "/v1/repos/team/app/archive?prefix="
	repository, first := f.createWithReadme("team/app")
	f.createCommit("team/app", newCommitRequest("main", first, "src/a", "a"))
	clone := testcluster.CloneWorkTree(t, repository.GetAuthenticatedRemote())
	for _, prefix := range []string{"package/", "a/b/", "v1-", "a/v1-", "./", "a//", "é x/", strings.Repeat("n", 200) + "/"} {
		archive, err := gzip.NewReader(bytes.NewReader(f.requireStatus(200, f.AdminToken, "GET", path+url.QueryEscape(prefix), nil)))
		require.NoError(t, err)
		expected := listArchiveNames(t, strings.NewReader(clone.RunGit("archive", "--prefix="+prefix, "HEAD")))
		require.Equal(t, expected, listArchiveNames(t, archive))
	}
	for _, prefix := range []string{"/", "/etc/", "../", "a/../../", ".git/", "a\x00/", strings.Repeat("a/", 513)} {
		f.requireStatus(400, f.AdminToken, "GET", path+url.QueryEscape(prefix), nil)
	}
}
