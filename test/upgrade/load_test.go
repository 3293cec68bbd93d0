package upgrade

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/test/testcluster"
)

const agentCount = 3

// load runs agents that verify every answer. Each request goes to a random gateway, and none may fail.
type load struct {
	t *testing.T
	// mutex is shared during a round, so no round uses a gateway that setGateways has removed.
	mutex    sync.RWMutex
	gateways []*testcluster.Node

	roundCount atomic.Int64
	// ctx ends with the first failure as its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc
	agents sync.WaitGroup
}

// agent owns one repository at a time, and replaces it with its fork in every round.
type agent struct {
	*load
	index          int
	random         *rand.Rand
	name           string
	writer, reader *testcluster.WorkTree
}

// startLoad adds the agents' repositories to d. The returned function stops the agents, after which
// d describes their repositories.
func startLoad(d *dataSet) (l *load, stopLoad func()) {
	l = &load{t: d.t, gateways: d.cluster.Nodes}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	waitForAgents := func() { l.cancel(nil); l.agents.Wait() }
	var agents []*agent
	for index := range agentCount {
		agents = append(agents, &agent{
			load: l, index: index, random: rand.New(rand.NewPCG(uint64(index), 0)),
			name:   d.node.CreateRepository(fmt.Sprint("load/", index)).Name,
			writer: testcluster.NewWorkTree(d.t), reader: testcluster.NewWorkTree(d.t, "--bare"),
		})
	}
	d.t.Cleanup(waitForAgents)
	for _, a := range agents {
		l.agents.Go(a.runRounds)
	}
	return l, func() {
		waitForAgents()
		for _, a := range agents {
			a.reader.RunGit("fsck", "--strict", "--full")
			d.repositories[a.name] = &repository{WorkTree: a.writer, Repository: api.Repository{Name: a.name, Token: d.cluster.AdminToken}}
		}
	}
}

func (l *load) setGateways(nodes []*testcluster.Node) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.gateways = nodes
}

// waitForRounds returns once the agents have finished, on average, two more rounds each.
func (l *load) waitForRounds() {
	expectedCount := l.roundCount.Load() + 2*agentCount
	testcluster.WaitUntil(l.t, func() error {
		require.NoError(l.t, context.Cause(l.ctx))
		if count := l.roundCount.Load(); count < expectedCount {
			return fmt.Errorf("the agents finished %d rounds, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (a *agent) runRounds() {
	for round := 0; a.ctx.Err() == nil; round++ {
		if err := a.runRound(round); err != nil {
			a.t.Errorf("round %d of agent %d: %v", round, a.index, err)
			a.cancel(err)
		}
		a.roundCount.Add(1)
	}
}

func (a *agent) chooseGateway() *testcluster.Node { return a.gateways[a.random.IntN(len(a.gateways))] }

func (a *agent) runRound(round int) error {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	var head string
	for _, size := range []int{smallPushBytes, []int{300 << 10, 30 << 10}[round%2]} {
		var err error
		if head, err = a.writer.TryCommitFile(fmt.Sprint(size), testcluster.GenerateBytes(a.random.Uint64(), size)); err != nil {
			return err
		}
		if _, err := a.writer.TryGit("push", a.chooseGateway().GetRemote(a.name), "main"); err != nil {
			return err
		}
		if err := a.verifyFetch(head); err != nil {
			return err
		}
	}
	parentPath, fork := "/v1/repos/"+a.name, api.ForkRequest{Name: fmt.Sprint("load/", a.index, "-", round)}
	if round%3 == 2 {
		fork.Ref = "main"
	}
	if err := a.chooseGateway().TryCall(http.MethodPost, parentPath+"/forks", fork, nil); err != nil {
		return fmt.Errorf("fork %s: %w", a.name, err)
	}
	if err := a.chooseGateway().TryCall(http.MethodDelete, parentPath, nil, nil); err != nil {
		return fmt.Errorf("delete %s: %w", a.name, err)
	}
	if err := a.chooseGateway().TryCall(http.MethodGet, parentPath, nil, nil); err == nil || !strings.Contains(err.Error(), client.CodeNotFound) {
		return fmt.Errorf("reading the deleted repository %s returned %w", a.name, err)
	}
	a.name = fork.Name
	return a.verifyFetch(head)
}

func (a *agent) verifyFetch(expectedHead string) error {
	if _, err := a.reader.TryGit("-c", "fetch.fsckObjects=true", "-c", "maintenance.auto=false", "fetch", a.chooseGateway().GetRemote(a.name), "main:main"); err != nil {
		return err
	}
	head, err := a.reader.TryGit("rev-parse", "main")
	if err == nil && head != expectedHead {
		return fmt.Errorf("fetched %s from %s, expected %s", head, a.name, expectedHead)
	}
	return err
}
