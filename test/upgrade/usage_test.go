package upgrade

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func (d *dataSet) getUsage(namespace string) (usage api.NamespaceUsage) {
	d.node.Call(http.MethodGet, "/v1/namespaces/"+namespace, nil, &usage)
	return usage
}

// requireUsageOfListedRepositories compares the usage of each namespace with the listing, and returns the namespaces.
// The usage can be larger, because it includes the old versions that forks read.
func (d *dataSet) requireUsageOfListedRepositories() (namespaces []string) {
	var list api.RepositoryList
	d.node.Call(http.MethodGet, "/v1/repos?limit=1000", nil, &list)
	listed := map[string]api.Usage{}
	for _, stored := range list.Repos {
		namespace := model.GetNamespace(stored.Name)
		listed[namespace] = api.Usage{RepoCount: listed[namespace].RepoCount + 1, DiskBytes: listed[namespace].DiskBytes + stored.SizeBytes}
	}
	for namespace, expected := range listed {
		live := d.getUsage(namespace).Live
		require.Equal(d.t, expected.RepoCount, live.RepoCount, "repositories of %s", namespace)
		require.GreaterOrEqual(d.t, live.DiskBytes, expected.DiskBytes, "bytes of %s", namespace)
		namespaces = append(namespaces, namespace)
	}
	return namespaces
}

// waitForZeroUsage fails if a counter has missed a change of an earlier release's record.
func (d *dataSet) waitForZeroUsage(namespaces ...string) {
	for _, namespace := range namespaces {
		testcluster.WaitUntil(d.t, func() error {
			if usage := d.getUsage(namespace); usage != (api.NamespaceUsage{Namespace: namespace}) {
				return fmt.Errorf("the usage is %+v, expected 0", usage)
			}
			return nil
		})
	}
}

// The shard has several pages of uncounted records, and none has the log index at which it became live.
func TestUpgrade_countsAndDeletesALargeNamespaceOfTheRelease(t *testing.T) {
	t.Parallel()
	const unprotectedCount = api.MaxPageSize + 1
	d := startRelease(t, testcluster.Version4Release, testcluster.Options{NodeCount: 1, ShardCount: 1})
	d.node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/protected", DenyForcePush: true}, nil)
	var creations errgroup.Group
	creations.SetLimit(16)
	for index := range unprotectedCount {
		creations.Go(func() error {
			return d.node.TryCall(http.MethodPost, "/v1/repos", api.CreateRequest{Name: fmt.Sprint("team/", index)}, nil)
		})
	}
	require.NoError(t, creations.Wait())
	restartWithCurrentBinary(d)

	require.EqualValues(t, unprotectedCount+1, d.getUsage("team").Live.RepoCount)
	var deletion api.NamespaceDeletion
	d.node.Call(http.MethodDelete, "/v1/namespaces/team", nil, &deletion)
	require.Equal(t, api.NamespaceDeletion{DeletedCount: unprotectedCount, SkippedCount: 1}, deletion)
	require.Equal(t, api.NamespaceUsage{Namespace: "team", Live: api.Usage{RepoCount: 1}}, d.getUsage("team"))
}
