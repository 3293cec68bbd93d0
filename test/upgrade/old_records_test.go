package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestUpgrade_inheritedCopiesDoNotCountAgainstTheQuota(t *testing.T) {
	t.Parallel()
	runForReleases2And3(t, func(t *testing.T, release string) {
		d := startSingleNode(t, release)
		flattened := writeFlattenedChain(d, "team")
		restartWithCurrentBinary(d)

		d.node.Call(http.MethodPatch, "/v1/repos/"+flattened.Name, map[string]int{"max_bytes": 3 * chainPushBytes}, nil)
		flattened.CommitFile("small", nil)
		_, err := flattened.TryGit("push", d.node.GetRemote(flattened.Name), "main")
		require.NoError(t, err)
		flattened.CommitFile("large", testcluster.GenerateBytes(1<<40, 3*chainPushBytes))
		_, err = flattened.TryGit("push", d.node.GetRemote(flattened.Name), "main")
		require.ErrorContains(t, err, "quota exceeded")
	})
}

func TestUpgrade_repositoryWithAnOverlongRefCanBeFetched(t *testing.T) {
	t.Parallel()
	runForReleases2And3(t, func(t *testing.T, release string) {
		d := startSingleNode(t, release)
		target, overlongRef := d.createRepository("team/app", "sha1"), "refs/heads/"+strings.Repeat("x", 256)
		commit := target.CommitFile("a", nil)
		target.RunGit("push", d.node.GetRemote(target.Name), "main", "main:"+overlongRef)
		restartWithCurrentBinary(d)
		target.CommitFile("b", nil)
		target.RunGit("push", d.node.GetRemote(target.Name), "main")

		fetchArguments := []string{"fetch", d.node.GetRemote(target.Name), "refs/heads/*:refs/remotes/origin/*"}
		for _, version := range []string{"0", "2"} {
			target.RunGit("config", "protocol.version", version)
			target.RunGit(fetchArguments...)
			alias := target.RunGit("for-each-ref", "--format=%(refname:lstrip=3)", "refs/remotes/origin/x*")
			target.RunGit("fetch", d.node.GetRemote(target.Name), "refs/heads/"+alias)
			require.Equal(t, commit, target.RunGit("rev-parse", "FETCH_HEAD"))
			target.RunGit("clone", "--shallow-exclude="+overlongRef, d.node.GetRemote(target.Name), "full-name"+version)
			target.RunGit("-c", "protocol.version="+version, "clone", "--shallow-exclude="+alias, d.node.GetRemote(target.Name), "alias"+version)
			require.Equal(t, "1", target.RunGit("-C", "alias"+version, "rev-list", "--count", "HEAD"))
		}
		target.RunGit("fetch", d.node.GetRemote(target.Name), overlongRef+":refs/heads/short")
		target.RunGit("clone", "--mirror", d.node.GetRemote(target.Name), "mirror")
		_, err := target.TryGit("--git-dir=mirror", "push", "--mirror")
		require.ErrorContains(t, err, "replace an overlong ref by its alias")
		d.node.Call(http.MethodDelete, "/v1/repos/"+target.Name+"/"+overlongRef+"?expected_id="+commit, nil, nil)
		target.RunGit(fetchArguments...)
	})
}

func TestUpgrade_inheritedTagsDoNotCountAgainstTheQuota(t *testing.T) {
	t.Parallel()
	d := startSingleNode(t, testcluster.Version3Release)
	parent := d.createRepository("team/tagged", "sha1")
	commit := parent.CommitFile("a", nil)
	var packedRefs []byte
	for index := range 1000 {
		packedRefs = fmt.Appendf(packedRefs, "%s refs/tags/%0100d\n", commit, index)
	}
	require.NoError(t, os.WriteFile(filepath.Join(parent.Directory, ".git", "packed-refs"), packedRefs, 0o600))
	parent.RunGit("push", "--quiet", "--tags", d.node.GetRemote(parent.Name), "main")
	const maxBytes = 50_000
	forkWithTags := func(name string) {
		d.node.Call(http.MethodPost, "/v1/repos/team/tagged/forks", map[string]any{"name": name, "ref": "main", "keep_tags": true, "max_bytes": maxBytes}, nil)
	}
	forkWithTags("team/fork")
	parent.RunGit("tag", "--message=release", "v1")
	parent.RunGit("push", d.node.GetRemote(parent.Name), "v1")
	forkWithTags("team/annotated")
	forkWithTags("team/collected")
	d.node.Call(http.MethodPost, "/v1/repos/team/collected/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, nil)
	restartWithCurrentBinary(d)

	parent.CommitFile("b", nil)
	_, err := parent.TryGit("push", d.node.GetRemote("team/fork"), "main")
	knownbug.ExpectFailure(t, "tags that a fork kept under 5c1499f count against the quota if none is annotated", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorContains(t, err, "quota exceeded")
	_, err = parent.TryGit("push", d.node.GetRemote("team/collected"), "main")
	knownbug.ExpectFailure(t, "tags that a fork kept under 5c1499f count against the quota once it has copied its ancestors", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorContains(t, err, "quota exceeded")

	remote := d.node.GetRemote("team/annotated")
	parent.RunGit("push", remote, "main")
	_, err = parent.TryGit("push", "--quiet", remote, "refs/tags/*:refs/tags/own/*")
	require.ErrorContains(t, err, "quota exceeded")
	parent.CommitFile("large", testcluster.GenerateBytes(1, maxBytes))
	_, err = parent.TryGit("push", remote, "main")
	require.ErrorContains(t, err, "quota exceeded")
}

func startSingleNode(t *testing.T, release string) *dataSet {
	return startRelease(t, release, testcluster.Options{NodeCount: 1})
}

func runForReleases2And3(t *testing.T, check func(t *testing.T, release string)) {
	for _, release := range []string{testcluster.Version2Release, testcluster.Version3Release} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			check(t, release)
		})
	}
}
