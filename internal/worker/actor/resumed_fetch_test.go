package actor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// planCloneAndPushTag returns the request that resumes a clone, whose pack the tag would change, and its first response.
func planCloneAndPushTag(t *testing.T) (*testRepository, *actorapi.FetchRequest, *actorapi.FetchResponse) {
	r := newTestNode(t).createRepository()
	tip := r.pushRandomCommit(mainBranch, 400<<10)
	body := pktline.AppendLine(pktline.AppendFlush(pktline.AppendLine(nil, "want ", tip.String(), " include-tag")), "done")
	first := callHost(r.node, (*Host).Fetch, &actorapi.FetchRequest{Repo: r.state, Body: body})
	tag, data := newTagPack(tip, object.TypeCommit)
	r.pushAccepted(newMutation(data, model.RefUpdate{Name: releaseTag, New: tag}))
	return r, &actorapi.FetchRequest{Repo: r.state, Body: body, ResumedVersion: first.Version}, first
}

func TestHost_Fetch_repeatsThePlanOfTheResumedVersion(t *testing.T) {
	r, request, first := planCloneAndPushTag(t)
	r.checkpoint()
	r.node.restartHosts()
	require.Equal(t, first.Plan, callHost(r.node, (*Host).Fetch, request).Plan)
}

func TestHost_Fetch_refusesAReplacedResumedVersion(t *testing.T) {
	for name, replace := range map[string]func(*testRepository, *actorapi.FetchVersion){
		"collection": func(r *testRepository, _ *actorapi.FetchVersion) {
			r.deleteRef("refs/heads/secret", r.pushCommit("refs/heads/secret"))
			r.push(r.stageImmediateCollection())
		},
		"other repository": func(_ *testRepository, resumed *actorapi.FetchVersion) { resumed.LayerID.Repo = model.NewRepoID(1) },
		"other history":    func(_ *testRepository, resumed *actorapi.FetchVersion) { resumed.LayerID.EffectID++ },
		"other lineage":    func(_ *testRepository, resumed *actorapi.FetchVersion) { resumed.LineageDigest++ },
	} {
		r, request, _ := planCloneAndPushTag(t)
		replace(r, request.ResumedVersion)
		request.Repo = r.state
		_, err := tryCallHost(r.node, (*Host).Fetch, request)
		require.ErrorIs(t, err, errVersionReplaced, name)
	}
}
