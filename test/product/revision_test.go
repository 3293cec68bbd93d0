package product

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
)

// pushOverlappingNames fills team/app with refs whose short names overlap with each other and
// with object ids. It returns the source and the ids of main~0 to main~7.
func (f *fixture) pushOverlappingNames() (reference *gittest.Repository, ids []string) {
	reference = gittest.NewRepository(f.t, object.SHA1)
	reference.AddCommits(8, 1, 5)
	ids = strings.Fields(reference.RunGit("rev-list", "main"))
	for name, index := range map[string]int{
		"refs/tags/1.0": 7, "refs/heads/1.0": 1, "refs/heads/topic": 2,
		"refs/remotes/origin/work": 3, "refs/remotes/origin/HEAD": 4, "refs/pull/1/head": 5, "refs/tags/2.0": 4, "refs/heads/tags/2.0": 5,
		"refs/heads/" + ids[5][:8]: 2, "refs/heads/abcdef0": 3, "refs/heads/50%#é": 4,
	} {
		reference.RunGit("update-ref", name, ids[index])
	}
	reference.RunGit("tag", "--message=Inner", "inner", ids[2])
	reference.RunGit("tag", "--message=Outer", "outer", "inner")
	reference.RunGit("tag", "--message=Tree", "tree", "main^{tree}")
	f.Nodes[0].CreateRepository("team/app")
	refspecs := strings.Fields(reference.RunGit("for-each-ref", "--format=%(objectname):%(refname)"))
	reference.RunGit(append([]string{"push", f.Nodes[0].GetRemote("team/app")}, refspecs...)...)
	return reference, ids
}

func TestRevision_readsResolveAsGitDoes(t *testing.T) {
	f := startFixture(t)
	reference, ids := f.pushOverlappingNames()
	outer := reference.RunGit("rev-parse", "outer")
	for _, name := range []string{
		"HEAD", "@", "main", "1.0", "heads/1.0", "tags/1.0", "refs/heads/1.0", "refs/heads/topic", "tags/2.0", "origin", "origin/work",
		"remotes/origin/work", "pull/1/head", "50%#é", "outer", outer, outer[:9], ids[6], ids[5][:8], ids[5][:9], strings.ToUpper(ids[4]), "abcdef0",
	} {
		commit, err := f.admin.GetCommit(t.Context(), "team/app", name)
		require.NoError(t, err, name)
		require.Equal(t, reference.RunGit("rev-parse", name+"^{commit}"), commit.ID, name)
	}
	for _, name := range []string{"mian", "head", "heads", "work", "refs/heads/2.0", "main~1", strings.Repeat("0", 40), strings.Repeat("a", 64)} {
		f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/team/app/commits?ref="+url.QueryEscape(name), nil)
	}
	f.requireStatus(400, f.AdminToken, "GET", "/v1/repos/team/app/commits/tree", nil)
}

func TestRevision_forkAgreesWithReads(t *testing.T) {
	f := startFixture(t)
	reference, ids := f.pushOverlappingNames()
	const path = "/v1/repos/team/app/forks"
	for name, candidates := range map[string]string{
		"1.0":      "refs/tags/1.0 and refs/heads/1.0",
		"tags/2.0": "refs/tags/2.0 and refs/heads/tags/2.0",
		ids[5][:8]: "refs/heads/" + ids[5][:8] + " and object " + ids[5],
	} {
		require.Contains(t, string(f.requireStatus(400, f.AdminToken, "POST", path, api.ForkRequest{Name: "team/fork", Ref: name})), candidates)
	}
	for _, input := range []api.ForkRequest{{Ref: "mian"}, {Ref: reference.RunGit("rev-parse", "main^{tree}")}, {Ref: "HEAD", Commit: ids[1]}, {Commit: "main"}} {
		input.Name = "team/fork"
		f.requireStatus(400, f.AdminToken, "POST", path, input)
	}
	for _, test := range []struct{ ref, commit, expectedHead, expectedRefs string }{
		{"HEAD", "", ids[0], "refs/heads/main"},
		{"heads/1.0", "", ids[1], "refs/heads/1.0"},
		{"tags/1.0", "", ids[7], "refs/heads/main refs/tags/1.0"},
		{"refs/heads/topic", "", ids[2], "refs/heads/topic"},
		{"abcdef0", "", ids[3], "refs/heads/abcdef0"},
		{"origin", "", ids[4], "refs/heads/main refs/remotes/origin/HEAD"},
		{"outer", "", ids[2], "refs/heads/main refs/tags/outer"},
		{"tree", "", "", "refs/tags/tree"},
		{ids[3], "", ids[3], "refs/heads/main"},
		{ids[3][:7], "", ids[3], "refs/heads/main"},
		{reference.RunGit("rev-parse", "outer"), "", ids[2], "refs/heads/main"},
		{"1.0", ids[4], ids[4], "refs/heads/1.0"},
		{"refs/tags/1.0", ids[4], ids[4], "refs/heads/main refs/tags/1.0"},
	} {
		f.requireStatus(201, f.AdminToken, "POST", path, api.ForkRequest{Name: "team/fork", Ref: test.ref, Commit: test.commit})
		mirror := gittest.NewRepository(t, object.SHA1)
		mirror.RunGit("fetch", f.Nodes[1].GetRemote("team/fork"), "refs/*:refs/*")
		require.Equal(t, strings.Fields(test.expectedRefs), strings.Fields(mirror.RunGit("for-each-ref", "--format=%(refname)")), test)
		require.Equal(t, test.expectedHead, mirror.RunGit("rev-list", "--max-count=1", "--all"), test)
		f.Nodes[0].DeleteRepository("team/fork")
	}
}
