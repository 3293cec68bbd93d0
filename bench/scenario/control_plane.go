package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/verify"
	"gitfleet/internal/support/wait"
)

// ControlPlane times the requests that involve every node or shard, each through a random node.
type ControlPlane struct {
	RepeatCount, RepositoryCount int
}

// Execute implements Scenario.
func (s *ControlPlane) Execute(ctx context.Context, run *Run) error {
	formatName := func(index int) string { return run.formatName("listed-%d", index) }
	err := runTasks(ctx, s.RepositoryCount, maxSetupClients, func(ctx context.Context, index int) error {
		_, err := run.createRepository(ctx, formatName(index))
		return err
	})
	if err != nil {
		return err
	}
	err = run.measureWindow(func() error {
		return runTasks(ctx, s.RepeatCount, 1, func(_ context.Context, index int) error {
			return errors.Join(run.timeListing(s.RepositoryCount), run.timeRevocation(formatName(index%s.RepositoryCount)), run.timeStatus())
		})
	})
	if err != nil {
		return err
	}
	return runTasks(ctx, s.RepositoryCount, maxSetupClients, func(ctx context.Context, index int) error {
		return run.cleanUpRepository(ctx, formatName(index))
	})
}

func callJSON(client gitclient.API, method, path string, request, response any) error {
	body, err := client.Call(method, path, request)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, response)
}

func (a *attempt) getAPIWithoutKey() gitclient.API {
	return gitclient.API{Endpoint: a.node.Endpoint, Token: a.run.Deployment.AdminToken}
}

func (r *Run) timeListing(expectedCount int) error {
	listing := r.beginAttempt("list repositories", r.namespace, time.Now())
	var page api.RepositoryList
	err := callJSON(listing.getAPIWithoutKey(), http.MethodGet, "/v1/repos?namespace="+r.namespace, nil, &page)
	if err == nil && len(page.Repos) != expectedCount {
		err = verify.Errorf("the listing has %d repositories, expected %d", len(page.Repos), expectedCount)
	}
	return listing.recordResult(err)
}

// timeRevocation revokes a new namespace token, and checks that it can no longer read the named repository.
func (r *Run) timeRevocation(name string) error {
	revocation := r.beginAttempt("revoke a namespace token", r.namespace, time.Time{})
	client := revocation.getAPIWithoutKey()
	var token api.Token
	if err := callJSON(client, http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: r.namespace, Access: "read"}, &token); err != nil {
		return err
	}
	revocation.Start = time.Now()
	_, err := client.Call(http.MethodDelete, "/v1/tokens/"+token.ID, nil)
	revocation.stopTimer()
	if err == nil {
		_, readErr := gitclient.API{Endpoint: client.Endpoint, Token: token.Token}.GetRepository(name)
		if gitclient.GetStatus(readErr) != http.StatusUnauthorized {
			err = verify.Errorf("a read with the revoked token had the result %v, expected HTTP 401", readErr)
		}
	}
	return revocation.recordResult(err)
}

func (r *Run) timeStatus() error {
	request := r.beginAttempt("cluster status", "", time.Now())
	return request.recordResult(callJSON(request.getAPIWithoutKey(), http.MethodGet, "/v1/cluster", nil, &api.Cluster{}))
}

// Recovery times a cluster that is restarted, or relieved of another fault, at the start of the run.
type Recovery struct{ Timeout time.Duration }

// Execute implements Scenario.
func (s *Recovery) Execute(ctx context.Context, run *Run) error {
	if err := run.waitForStart(ctx); err != nil {
		return err
	}
	start := time.Now()
	run.Recorder.BeginWindow(start)
	defer func() { run.Recorder.EndWindow(time.Now(), nil, 0) }()
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	timeCondition := func(condition attempt, check func(client gitclient.API) error) error {
		backoff := wait.Backoff{Initial: 100 * time.Millisecond, Max: 400 * time.Millisecond}
		err := check(condition.getAPIWithoutKey())
		for err != nil && backoff.Wait(ctx) {
			err = check(condition.getAPIWithoutKey())
		}
		return condition.recordResult(err)
	}
	nodes := run.Deployment.Nodes
	err := runTasks(ctx, len(nodes), len(nodes), func(_ context.Context, index int) error {
		ready := run.beginAttempt("node is ready", "", start)
		ready.node, ready.Node = nodes[index], nodes[index].ID
		return timeCondition(ready, func(client gitclient.API) error {
			_, err := client.Call(http.MethodGet, "/readyz", nil)
			return err
		})
	})
	if err != nil {
		return err
	}
	timeShards := func(operation string, countRemaining func(*api.Cluster) int) error {
		return timeCondition(run.beginAttempt(operation, "", start), func(client gitclient.API) error {
			var status api.Cluster
			if err := callJSON(client, http.MethodGet, "/v1/cluster", nil, &status); err != nil || countRemaining(&status) == 0 {
				return err
			}
			return fmt.Errorf("%d shards remain", countRemaining(&status))
		})
	}
	return errors.Join(
		timeShards("every shard has a leader", func(status *api.Cluster) int { return status.LeaderlessShards + status.UnknownShards }),
		timeShards("every shard has 3 copies", func(status *api.Cluster) int { return status.UnderReplicatedShards }),
	)
}
