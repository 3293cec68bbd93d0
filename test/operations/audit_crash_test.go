package operations

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

func TestAuditLog_recordsChangesThatCommittedBeforeTheGatewayCrashed(t *testing.T) {
	t.Parallel()
	holdPath := filepath.Join(t.TempDir(), string(failpoint.RequestAudit))
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(holdPath))
	}})
	gateway, observer := cluster.Nodes[0], cluster.Nodes[1]
	observer.CreateRepository("team/deleted")
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	var requests errgroup.Group
	requests.Go(func() error {
		return gateway.TryCall(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/created"}, nil)
	})
	requests.Go(func() error { return gateway.TryCall(http.MethodDelete, "/v1/repos/team/deleted", nil, nil) })
	testcluster.WaitUntil(t, func() error {
		if observer.Send(http.MethodGet, "/v1/repos/team/deleted", nil).StatusCode != http.StatusNotFound {
			return errors.New("the deletion has not committed")
		}
		return observer.TryCall(http.MethodGet, "/v1/repos/team/created", nil, nil)
	})
	gateway.Kill()
	require.Error(t, requests.Wait())

	gateway.RemoveData()

	var changes []string
	for _, record := range observer.ListAuditRecords("team") {
		changes = append(changes, record.Method+" "+record.Repo+" "+record.Outcome)
	}
	require.ElementsMatch(t, []string{"POST team/deleted applied", "POST team/created applied", "DELETE team/deleted applied"}, changes)
}

// The follower reads while the changes commit, so it also finds a record that is stored before a returned cursor.
func TestAuditLog_hasOneRecordForEachChangeAfterTheLossOfDisksUnderLoad(t *testing.T) {
	t.Parallel()
	const writerCount, sessionsPerStep = 8, 40
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 6})
	cluster.Nodes[0].CreateRepository("team/base")
	var urls []string
	for _, node := range cluster.Nodes {
		urls = append(urls, node.URL)
	}
	var sessionCount atomic.Int64
	var expectedChanges sync.Map
	var load errgroup.Group
	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	for writerIndex := range writerCount {
		load.Go(func() error {
			for index := 0; ctx.Err() == nil; index++ {
				name := fmt.Sprintf("team/fork-%d-%d", writerIndex, index)
				for _, change := range []auditedChange{
					{http.MethodPost, "/v1/repos/team/base/forks", api.ForkRequest{Name: name}},
					{http.MethodPatch, "/v1/repos/" + name, api.UpdateRequest{ReadOnly: new(true)}},
					{http.MethodPost, "/v1/tokens", api.TokenRequest{Repo: name, Access: api.AccessRead}},
					{http.MethodDelete, "/v1/repos/" + name, nil},
				} {
					key := change.method + " " + change.path + " " + name
					if err := sendTwice(t, urls, cluster.AdminToken, key, change); err != nil {
						return err
					}
					expectedChanges.Store(key, nil)
				}
				sessionCount.Add(1)
			}
			return nil
		})
	}
	var followed []api.AuditRecord
	load.Go(func() error {
		for cursor := ""; ctx.Err() == nil; {
			var page api.AuditPage
			reader := testcluster.NewClient(t, urls[rand.N(len(urls))], cluster.AdminToken)
			if reader.TryCall(http.MethodGet, "/v1/namespaces/team/audit?limit=50&cursor="+cursor, nil, &page) == nil && len(page.Records) > 0 {
				followed = append(followed, page.Records...)
				cursor = followed[len(followed)-1].Cursor
			}
		}
		return nil
	})
	waitForSessions := func() {
		minCount := sessionCount.Load() + sessionsPerStep
		testcluster.WaitUntil(t, func() error {
			if count := sessionCount.Load(); count < minCount {
				return fmt.Errorf("%d of %d sessions have ended", count, minCount)
			}
			return nil
		})
	}
	// Every node is a gateway of all writers, and the second is also known to be an owner.
	for _, selectNode := range []func() *testcluster.Node{cluster.GetRunningNode, func() *testcluster.Node { return cluster.GetOwner("team/base") }} {
		waitForSessions()
		node := selectNode()
		node.Kill()
		node.RemoveData()
		waitForSessions()
		node.Start()
		cluster.WaitUntilHealthy()
	}
	stopLoad()
	require.NoError(t, load.Wait())

	records := cluster.Nodes[0].ListAuditRecords("team")
	for _, record := range records[1:] {
		_, isExpected := expectedChanges.LoadAndDelete(record.Method + " " + record.Path + " " + record.Repo)
		require.True(t, isExpected, "the record %+v is a duplicate or has no change", record)
	}
	for change := range expectedChanges.Range {
		require.Fail(t, "a change has no record", change)
	}
	require.Greater(t, len(followed), sessionsPerStep)
	require.Equal(t, records[:len(followed)], followed)
}

type auditedChange struct {
	method, path string
	body         any
}

// sendTwice repeats change at random nodes, under one Idempotency-Key, until it has succeeded twice.
func sendTwice(t *testing.T, urls []string, token, key string, change auditedChange) error {
	header := http.Header{api.IdempotencyKeyHeader: {fmt.Sprintf("%x", sha256.Sum256([]byte(key)))}}
	for successCount, deadline := 0, time.Now().Add(testcluster.Timeout); successCount < 2; {
		response, err := testcluster.NewClient(t, urls[rand.N(len(urls))], token).TrySend(change.method, change.path, change.body, header)
		switch {
		case err == nil && response.StatusCode < http.StatusMultipleChoices:
			successCount++
		case time.Now().After(deadline):
			return errors.Join(err, fmt.Errorf("%s: the last response is %s", key, fmt.Sprint(response)))
		}
	}
	return nil
}

func TestAuditLog_recordsAForcedRecoveryThatBeganWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	survivor, lost := cluster.Nodes[0], cluster.Nodes[1:]
	for _, node := range lost {
		node.Kill()
	}
	testcluster.WaitUntil(t, func() error { return survivor.TryCall(http.MethodPost, testcluster.GetRecoveryPath(lost...), nil, nil) })
	testcluster.WaitUntil(t, func() error {
		var page api.AuditPage
		err := survivor.TryCall(http.MethodGet, "/v1/cluster/audit", nil, &page)
		if !slices.ContainsFunc(page.Records, func(record api.AuditRecord) bool {
			return record.Path == testcluster.GetRecoveryPath(lost...) && record.Outcome == "applied"
		}) {
			return errors.Join(err, fmt.Errorf("the records are %+v", page.Records))
		}
		return nil
	})
}
