// Command race starts agents that each fork a baseline, commit to their fork, and then race
// to land that commit on the baseline's main branch. It checks that each commit is there once.
//
// It uses the `gitfleet cluster` that runs in the current directory, or the given cluster:
//
//	GITFLEET_URL=http://127.0.0.1:8400 GITFLEET_TOKEN=... go run ./examples/race
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/client"
)

// ttlSeconds removes the repositories even if this program is killed.
const ttlSeconds = 3600

func main() {
	agentCount := flag.Int("agents", 100, "number of agents")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runExample(ctx, *agentCount)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "race:", err)
		os.Exit(1)
	}
}

func runExample(ctx context.Context, agentCount int) error {
	if agentCount < 1 {
		return fmt.Errorf("-agents is %d: expected at least 1", agentCount)
	}
	config, err := loadConfig()
	if err != nil {
		return err
	}
	platform, err := client.New(config)
	if err != nil {
		return err
	}
	r := &race{platform: platform, namespace: "race-" + strings.ToLower(rand.Text()[:6]), agentCount: agentCount}
	if err := r.createBaseline(ctx); err != nil {
		return err
	}
	err = r.runAgents(ctx)
	deletion, deleteErr := platform.DeleteNamespaceWithOptions(context.WithoutCancel(ctx), r.namespace, client.NamespaceDeletionOptions{Force: true})
	fmt.Printf("Deleted %d repositories in %s.\n", deletion.DeletedCount, r.namespace)
	return errors.Join(err, deleteErr)
}

// race is the platform's side of the example. Agents receive only repository tokens.
type race struct {
	platform   *client.Client
	namespace  string
	agentCount int
	baseline   *api.Repository
}

// createBaseline makes the first commit through the REST API, without a clone.
func (r *race) createBaseline(ctx context.Context) (err error) {
	r.baseline, err = r.platform.CreateRepository(ctx, api.CreateRequest{Name: r.namespace + "/baseline", TTLSeconds: ttlSeconds, DenyForcePush: true, Access: api.AccessPush})
	if err != nil {
		return err
	}
	_, err = r.platform.CreateCommit(ctx, r.baseline.Name, api.CommitRequest{
		Message: "Add README",
		Author:  api.Signature{Name: "platform", Email: "platform@example.com"},
		Changes: []api.FileChange{{Path: "README.md", Content: new("Each agent adds one file.\n")}},
	})
	return err
}

func (r *race) runAgents(ctx context.Context) error {
	fmt.Printf("%d agents fork %s and race to its main branch.\n", r.agentCount, r.baseline.Name)
	start := time.Now()
	agents := make([]agent, r.agentCount)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return r.reportProgress(groupContext) })
	for i := range agents {
		agents[i] = agent{name: fmt.Sprintf("agent-%03d", i), upstream: r.baseline.GetAuthenticatedRemote()}
		group.Go(func() error {
			fork, err := r.platform.ForkRepository(groupContext, r.baseline.Name, api.ForkRequest{Name: r.namespace + "/" + agents[i].name, TTLSeconds: ttlSeconds, Access: api.AccessPush})
			if err != nil {
				return err
			}
			return agents[i].runTask(groupContext, fork.GetAuthenticatedRemote())
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("All commits landed in %.1f s, each at its first attempt.\n", time.Since(start).Seconds())
	return r.verifyBaseline(ctx)
}

// reportProgress follows the ref feed instead of polling. The first update is the README commit.
func (r *race) reportProgress(ctx context.Context) error {
	landedCount := -1
	for event, err := range r.platform.WatchRefs(ctx, r.baseline.Name, api.FirstEventCursor) {
		if err != nil {
			return err
		}
		for _, update := range event.Updates {
			if landedCount++; landedCount > 0 && landedCount%10 == 0 {
				fmt.Printf("  %d landed, main is at %.10s\n", landedCount, update.New)
			}
		}
		if landedCount >= r.agentCount {
			break
		}
	}
	return nil
}

func (r *race) verifyBaseline(ctx context.Context) error {
	commits, commitsErr := client.Collect(r.platform.ListCommits(ctx, r.baseline.Name, "main"))
	files, filesErr := client.Collect(r.platform.ListTree(ctx, r.baseline.Name, "main", ""))
	if err := errors.Join(commitsErr, filesErr); err != nil {
		return err
	}
	commits = slices.DeleteFunc(commits, func(commit api.Commit) bool { return len(commit.Parents) > 1 })
	if expected := r.agentCount + 1; len(commits) != expected || len(files) != expected {
		return fmt.Errorf("main has %d commits and %d files: expected %d of each", len(commits), len(files), expected)
	}
	fmt.Printf("Verified: main has %d commits besides its merges, and one file from every agent.\n", len(commits))
	return nil
}
