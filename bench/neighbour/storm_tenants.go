package neighbour

import (
	"fmt"
	"io"
	"net/http"
	"strings"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
)

// The tenants of this file send ordinary requests, too many of them or under too many names.

// tinyHistory keeps the setup short where the content does not matter.
var tinyHistory = workload.Shape{FileCount: 48, CommitCount: 1}

// preparePushesToForks gives each client its own fork, to which it pushes inflatedBytes of zeros.
func preparePushesToForks(inflatedBytes int) func(*environment) (step, error) {
	return func(e *environment) (step, error) {
		parent, _, err := e.createBaseline(tinyHistory)
		if err != nil {
			return nil, err
		}
		names, err := e.createForks(parent, e.clientCount)
		var template gittest.PackBuilder
		template.AddObject(object.TypeBlob, make([]byte, inflatedBytes))
		return func(client, serial int) error { return e.pushWithCommit(client, names[client], &template, serial) }, err
	}
}

// pushWithCommit pushes the objects of template and a new commit to a branch that is named after serial.
func (e *environment) pushWithCommit(index int, name string, template *gittest.PackBuilder, serial int) error {
	builder := template.Clone()
	tip := builder.AddCommit(fmt.Append(nil, serial))
	return e.getRemote(index, fastLink, name).Push(newRefCreation(fmt.Sprint("refs/heads/push-", serial), tip, builder.Encode()))
}

func prepareCreationStorm(e *environment) (step, error) {
	return func(client, serial int) error {
		name := e.addName("repository", serial)
		if _, err := e.getAPI(client, fastLink).CreateRepository(name); err != nil {
			return err
		}
		return e.deleteRepository(client, name)
	}, nil
}

func prepareTokenStorm(e *environment) (step, error) {
	names, err := e.createRepositories(1, gitclient.PushRequest{})
	return func(client, serial int) error {
		caller := e.getAPI(client, fastLink)
		caller.IdempotencyKey = fmt.Sprint(e.Seed, "-", serial)
		_, err := caller.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Repo: names[0], Access: api.AccessRead})
		return err
	}, err
}

func prepareListings(e *environment) (step, error) {
	_, err := e.createRepositories(e.scaleCount(1000), gitclient.PushRequest{})
	return func(client, _ int) error {
		_, err := e.getAPI(client, fastLink).Call(http.MethodGet, "/v1/repos?limit=1000&namespace="+e.Namespace, nil)
		return err
	}, err
}

// prepareForkChains makes each client fork its previous fork after a push, which forces flattening.
func prepareForkChains(e *environment) (step, error) {
	parent, _, err := e.createBaseline(workload.DefaultShape)
	if err != nil {
		return nil, err
	}
	newest, err := e.createForks(parent, e.clientCount)
	return func(client, serial int) error {
		if err := e.pushWithCommit(client, newest[client], new(gittest.PackBuilder), serial); err != nil {
			return err
		}
		name := e.addName("descendant", serial)
		if err := e.forkRepository(client, newest[client], api.ForkRequest{Name: name}); err != nil {
			return err
		}
		newest[client] = name
		return nil
	}, err
}

// prepareHiddenHaves fetches from restricted forks as a client that has newer commits of their parent.
func prepareHiddenHaves(e *environment) (step, error) {
	parent, baseline, err := e.createBaseline(longHistory)
	if err != nil {
		return nil, err
	}
	commits := listCommits(baseline)
	hiddenCount := len(commits) / 2
	names, err := e.prepareEach("fork", e.clientCount, func(index int, name string) error {
		return e.forkRepository(index, parent, api.ForkRequest{Name: name, Commit: commits[hiddenCount+index%hiddenCount].String()})
	})
	return func(client, serial int) error {
		haves := commits[serial%hiddenCount : hiddenCount]
		request := gitclient.FetchRequest{Ref: "HEAD", Haves: haves[:min(len(haves), 256)], Depth: 1, Filter: "tree:0", Pack: io.Discard}
		_, err := e.getRemote(client, fastLink, names[client]).Fetch(request)
		return err
	}, err
}

// prepareRefChurn creates and deletes refs whose large log entries force checkpoints.
func prepareRefChurn(e *environment) (step, error) {
	tip, pack := workload.NewFlatTree(e.Seed, 1, 16).NewCommit(0)
	names, err := e.createRepositories(e.clientCount, newRefCreation(mainRef, tip, pack))
	emptyPack := new(gittest.PackBuilder).Encode()
	return func(client, serial int) error {
		creation, deletion := gitclient.PushRequest{Pack: emptyPack}, gitclient.PushRequest{}
		for index := range e.scaleCount(1000) {
			ref := fmt.Sprint("refs/tags/", strings.Repeat("build-", 10), serial, "-", index)
			creation.Updates = append(creation.Updates, gitclient.Update{Ref: ref, New: tip})
			deletion.Updates = append(deletion.Updates, gitclient.Update{Ref: ref, Old: tip})
		}
		remote := e.getRemote(client, fastLink, names[client])
		if err := remote.Push(creation); err != nil {
			return err
		}
		return remote.Push(deletion)
	}, err
}

func prepareSlowRawFiles(e *environment) (step, error) {
	names, err := e.createRepositories(1, gitclient.PushRequest{})
	if err != nil {
		return nil, err
	}
	tip, pack := workload.NewFlatTree(e.Seed, 1, 20_000_000).NewCommit(0)
	if err := e.getRemote(0, fastLink, names[0]).Push(newRefCreation(mainRef, tip, pack)); err != nil {
		return nil, err
	}
	return func(client, _ int) error {
		_, err := e.getAPI(client, slowLink).Call(http.MethodGet, "/v1/repos/"+names[0]+"/raw?path=file-00000000", nil)
		return err
	}, nil
}

func prepareIdleFeeds(e *environment) (step, error) {
	names, err := e.createRepositories(e.scaleCount(2000), gitclient.PushRequest{})
	return func(client, _ int) error {
		_, err := e.getAPI(client, fastLink).Call(http.MethodGet, "/v1/repos/"+names[client%len(names)]+"/events", nil)
		return err
	}, err
}
