package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateNewRefName_refusesMisleadingNames(t *testing.T) {
	id := strings.Repeat("a1", 20)
	for _, prefix := range []string{BranchPrefix, TagPrefix, "refs/remotes/"} {
		for _, shortName := range []string{
			"HEAD", "HEAD/x", "@", "FETCH_HEAD", "CHERRY_PICK_HEAD", "AUTO_MERGE", "MERGE_AUTOSTASH", "refs/heads/main", "refs/notes/commits",
			"-f", "--upload-pack=x", "+main", id, strings.ToUpper(id), id + id[:24],
		} {
			require.NoError(t, ValidateRefName(prefix+shortName))
			require.ErrorContains(t, ValidateNewRefName(prefix+shortName), "is misleading")
		}
		for _, shortName := range []string{"head", "HEADER", "my_HEAD", "origin/HEAD", "refs", "a/refs/b", "a-", "v1+2", "@scope/a@1", "20240101", id[:39], "x/" + id} {
			require.NoError(t, ValidateNewRefName(prefix+shortName))
		}
	}
	require.Error(t, ValidateNewRefName("refs/refs/heads/main"))
	for _, name := range []string{"refs/replace/" + id, "refs/keep-around/" + id, "refs/pull/1/head", "refs/notes/commits"} {
		require.NoError(t, ValidateNewRefName(name))
	}
}
