package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/test/faults/checker"
	"gitfleet/test/testcluster"
)

const day = 24 * time.Hour

// The larger step exceeds the lifetime of any token.
var clockSteps = []time.Duration{2 * day, 800 * day}

func TestPromisesHoldWithOneWrongClock(t *testing.T) {
	h := startHarness(t, *seed)
	h.waitUntilHealthy()
	for _, name := range []string{"clock-behind", "clock-ahead", "clock-and-failover"} {
		h.injectFault(name)
	}
	if violations := h.checkHistory(); len(violations) > 0 {
		t.Error(checker.SummarizeViolations(violations))
	}
	h.waitForCollection()
}

// stepOwnerClock returns a fault that moves the clock of an owner in direction, which is -1 or 1, by each of clockSteps.
func stepOwnerClock(direction time.Duration) func(*harness) {
	return func(h *harness) {
		for _, step := range clockSteps {
			probe := h.newDeadlineProbe()
			owner := h.getReplicas(probe.name)[0]
			h.setClockOffset(owner, direction*step)
			probe.startDeadlines(owner)
			probe.checkDeadlines(owner)
			h.setClockOffset(owner, 0)
			probe.deleteRepository(owner)
		}
	}
}

// stepClockDuringFailover leaves a shard with two replicas, of which one has a wrong clock. Either can become the owner.
func (h *harness) stepClockDuringFailover() {
	probe := h.newDeadlineProbe()
	replicas := h.getReplicas(probe.name)
	h.logf("  kill %s", replicas[0].ID)
	replicas[0].Kill()
	h.setClockOffset(replicas[1], pickElement(h, []time.Duration{-1, 1})*pickElement(h, clockSteps))
	probe.startDeadlines(replicas[1])
	h.startNodes(replicas[0])
	probe.checkDeadlines(replicas[1])
	h.setClockOffset(replicas[1], 0)
	probe.deleteRepository(replicas[1])
}

// setClockOffset steps the wall clock of node and of its running workers.
func (h *harness) setClockOffset(node *testcluster.Node, offset time.Duration) {
	if !testcluster.CanShiftClocks {
		h.reportMissingFault("clock steps need amd64")
		return
	}
	h.logf("  the clock of %s is off by %v", node.ID, offset)
	require.NoError(h.t, testcluster.ShiftClock(node.PID, offset))
	for _, pid := range listWorkers(node) {
		_ = testcluster.ShiftClock(pid, offset) // A worker can exit at any moment.
	}
}

// deadlineProbe starts one deadline of each kind, and checks that none has ended. All are hours or days long, so
// the workload's history would not show a deadline that is too short by less than its whole length.
type deadlineProbe struct {
	*harness
	// The repository name and the feed of namespace are in one shard.
	namespace, name string
	firstCommit     string

	startTime                  time.Time
	keyedCommit, droppedCommit string
	validToken, revokedToken   api.Token
}

func (h *harness) newDeadlineProbe() *deadlineProbe {
	p := &deadlineProbe{harness: h, namespace: fmt.Sprint("clock-", h.random.Uint32())}
	node := h.cluster.GetRunningNode()
	shardCount := node.GetStatus().ShardCount
	for index := 0; index == 0 || model.FindShard(p.name, shardCount) != model.FindFeedShard(p.namespace, shardCount); index++ {
		p.name = fmt.Sprint(p.namespace, "/", index)
	}
	p.call(node, "create", http.MethodPost, "/v1/repos", api.CreateRequest{Name: p.name}, nil)
	p.firstCommit = p.commitFile(node, "first", false)
	return p
}

// call repeats an admin request until it succeeds. key is its Idempotency-Key, or empty.
func (p *deadlineProbe) call(node *testcluster.Node, key, method, path string, body, result any) {
	header := http.Header{}
	if key != "" {
		header.Set("Idempotency-Key", p.namespace+"-"+key)
	}
	testcluster.WaitUntil(p.t, func() error {
		response, err := node.TrySend(method, path, body, header)
		switch {
		case err != nil:
			return err
		case response.StatusCode == http.StatusTooManyRequests || response.StatusCode >= http.StatusInternalServerError:
			return response
		}
		require.Less(p.t, response.StatusCode, http.StatusMultipleChoices, "%s %s: %s", method, path, response.Body)
		if result == nil {
			return nil
		}
		return json.Unmarshal(response.Body, result)
	})
}

func (p *deadlineProbe) commitFile(node *testcluster.Node, content string, lands bool) (id string) {
	var commit api.Commit
	p.call(node, content, http.MethodPost, "/v1/repos/"+p.name+"/commits", api.CommitRequest{
		Land: lands, Message: content, Author: api.Signature{Name: "a", Email: "a@example.com"}, Changes: []api.FileChange{{Path: "file", Content: &content}},
	}, &commit)
	return commit.ID
}

// startDeadlines makes a keyed commit, drops a later commit by a forced update, and mints and revokes tokens.
func (p *deadlineProbe) startDeadlines(gateway *testcluster.Node) {
	p.startTime = time.Now()
	p.keyedCommit, p.droppedCommit = p.commitFile(gateway, "keyed", true), p.commitFile(gateway, "dropped", true)
	p.call(gateway, "rewind", http.MethodPut, "/v1/repos/"+p.name+"/refs/heads/main", api.RefRequest{Target: p.firstCommit, ExpectedID: p.droppedCommit}, nil)
	request := api.TokenRequest{Repo: p.name, Access: api.AccessRead, TTLSeconds: 3600}
	p.call(gateway, "valid", http.MethodPost, "/v1/tokens", request, &p.validToken)
	p.call(p.pickRunningNode(gateway), "revoked", http.MethodPost, "/v1/tokens", request, &p.revokedToken)
	p.call(gateway, "revoke", http.MethodDelete, "/v1/tokens/"+p.revokedToken.ID, nil, nil)
	p.checkFeed(gateway) // The retention of an event begins when it reaches the feed.
}

func (h *harness) pickRunningNode(excluded *testcluster.Node) *testcluster.Node {
	for {
		if node := h.pickNode(excluded); node.IsRunning() {
			return node
		}
	}
}

// waitForExpiry returns once the shard has removed every row whose deadline had passed at the call. A shard
// removes rows in the order of their deadlines, so it waits for the expiry of a repository with a TTL of one second.
func (p *deadlineProbe) waitForExpiry(gateway *testcluster.Node) {
	shardCount, name := gateway.GetStatus().ShardCount, ""
	for index := 0; index == 0 || model.FindShard(name, shardCount) != model.FindShard(p.name, shardCount); index++ {
		name = fmt.Sprint(p.namespace, "/expiring-", index)
	}
	p.call(gateway, "expiring", http.MethodPost, "/v1/repos", api.CreateRequest{Name: name, TTLSeconds: 1}, nil)
	testcluster.WaitUntil(p.t, func() error {
		if statusCode := p.readStatusCode(gateway.Client, "/v1/repos/"+name); statusCode != http.StatusNotFound {
			return fmt.Errorf("repository %s has not expired: status %d", name, statusCode)
		}
		return nil
	})
}

// readStatusCode repeats a GET until its status is not a retryable one.
func (p *deadlineProbe) readStatusCode(sender *testcluster.Client, path string) (statusCode int) {
	testcluster.WaitUntil(p.t, func() error {
		response, err := sender.TrySend(http.MethodGet, path, nil, nil)
		if err != nil {
			return err
		}
		if statusCode = response.StatusCode; statusCode == http.StatusTooManyRequests || statusCode >= http.StatusInternalServerError {
			return response
		}
		return nil
	})
	return statusCode
}

func (p *deadlineProbe) checkDeadlines(gateway *testcluster.Node) {
	p.waitUntilHealthy()
	p.waitForExpiry(gateway)
	path := "/v1/repos/" + p.name
	for _, node := range p.members {
		assert.Equal(p.t, http.StatusOK, p.readStatusCode(node.WithToken(p.validToken.Token), path), "a valid token on %s", node.ID)
		assert.Equal(p.t, http.StatusUnauthorized, p.readStatusCode(node.WithToken(p.revokedToken.Token), path), "a revoked token on %s", node.ID)
	}
	assert.WithinRange(p.t, p.validToken.ExpiresAt, p.startTime.Add(time.Hour-time.Second), time.Now().Add(time.Hour+time.Second), "the expiry of a token")
	p.call(gateway, "", http.MethodPost, path+"/gc", api.GarbageCollectionRequest{}, nil)
	assert.Equal(p.t, http.StatusOK, p.readStatusCode(gateway.Client, path+"/commits/"+p.droppedCommit), "a commit within its retention")
	p.checkFeed(gateway)
	assert.Equal(p.t, p.keyedCommit, p.commitFile(gateway, "keyed", true), "the retry of a keyed commit")
}

// checkFeed requires the events of the three commits and of the forced update, with the true time.
func (p *deadlineProbe) checkFeed(gateway *testcluster.Node) {
	admin, err := client.New(client.Config{URLs: []string{gateway.URL}, Token: p.cluster.AdminToken})
	require.NoError(p.t, err)
	ctx, cancel := context.WithTimeout(p.t.Context(), livenessTimeout)
	defer cancel()
	expected, tips := []string{p.firstCommit, p.keyedCommit, p.droppedCommit, p.firstCommit}, []string{}
	for event, err := range admin.WatchNamespace(ctx, p.namespace, api.FirstEventCursor) {
		if !assert.NoError(p.t, err) {
			break
		}
		assert.WithinDuration(p.t, p.startTime, event.Time, time.Hour, "the time of an event")
		if tips = append(tips, string(event.Updates[0].New)); len(tips) == len(expected) {
			break
		}
	}
	assert.Equal(p.t, expected, tips, "the feed of the namespace")
}

// deleteRepository lets the final audit check that no deadline of the probe has moved into the far future.
func (p *deadlineProbe) deleteRepository(gateway *testcluster.Node) {
	p.call(gateway, "delete", http.MethodDelete, "/v1/repos/"+p.name, nil, nil)
}
