package scenario

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"gitfleet/bench/stockgit"
	"gitfleet/bench/verify"
)

// fetchIncrements has git fetch from several distances along the first-parent chain, and clone at depth 50.
func (r *evaluationRun) fetchIncrements(context.Context) error {
	// Each client borrows the objects of behind, which has no newer ones.
	behind, client := filepath.Join(r.directory, "behind.git"), filepath.Join(r.directory, "client.git")
	if _, err := stockgit.Run("", nil, "init", "--bare", "--template=", "--initial-branch=main", behind); err != nil {
		return err
	}
	for _, distance := range []int{1000, 100, 10} {
		if _, err := stockgit.Run(r.history.Directory, nil, "push", behind, r.history.GetAncestor(distance).String()+":"+mainRef); err != nil {
			return err
		}
		if err := r.timeTransfers(fmt.Sprintf("fetch %d behind", distance), client, []string{"clone", "--shared", behind}, "fetch", placeholderURL, "main:main"); err != nil {
			return err
		}
	}
	return r.timeTransfers("clone --depth=50", client, []string{"init"}, "fetch", "--depth=50", placeholderURL, "main:main")
}

// timeTransfers times a git command twice, each time in a new client that the command creation makes.
func (r *evaluationRun) timeTransfers(operation, client string, creation []string, arguments ...string) error {
	for _, state := range []string{"first", "repeated"} {
		if _, err := stockgit.Run("", nil, append(creation, "--bare", "--template=", client)...); err != nil {
			return err
		}
		if err := r.run.timeOperation(operation+", "+state, r.baseline.name, func(a *attempt) error { return r.transferHead(a, client, arguments) }); err != nil {
			return err
		}
		if err := os.RemoveAll(client); err != nil {
			return err
		}
	}
	return nil
}

// transferHead relies on git's own checks of the pack and its connectivity.
func (r *evaluationRun) transferHead(a *attempt, client string, arguments []string) error {
	packFile := filepath.Join(client, "received.pack")
	if err := a.runGit(client, []string{"GIT_TRACE_PACKFILE=" + packFile}, arguments...); err != nil {
		return err
	}
	a.stopTimer()
	if received, err := os.Stat(packFile); err == nil {
		a.PackBytes = received.Size()
	}
	tip, err := stockgit.Run(client, nil, "rev-parse", mainRef)
	if expected := r.history.GetAncestor(0).String(); err == nil && tip != expected {
		return verify.Errorf("main is %s, expected %s", tip, expected)
	}
	return err
}

// cloneAfterManyPushes compares depth-1 clones of the baseline and of a copy that arrived in many pushes.
func (r *evaluationRun) cloneAfterManyPushes(ctx context.Context) error {
	copied, err := r.importHistory(ctx, r.ComparedPushCount)
	if err != nil {
		return err
	}
	state, labels := "first", []string{"of the baseline", fmt.Sprint("after ", r.ComparedPushCount, " pushes")}
	for range 1 + r.SampleCount {
		for index, source := range []repository{r.baseline, copied} {
			ref := &ownedRef{repository: source, name: mainRef, acknowledged: r.history.GetAncestor(0)}
			if err := r.timeSteps(state+" clone "+labels[index], func() error { return r.cloneShallow(ref, time.Now()) }); err != nil {
				return err
			}
		}
		state = "repeated"
	}
	return nil
}
