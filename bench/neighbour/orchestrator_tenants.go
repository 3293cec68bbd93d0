package neighbour

import (
	"fmt"
	"net/http"
	"net/url"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/gittest"
)

// The tenants of this file send the small REST requests of agents' tools and orchestrators. Their
// cost depends on the size of a repository or a namespace, and not on that of the request.

// prepareMergeStorm gives each client its own fork, whose commits it squashes into one branch of the parent.
func prepareMergeStorm(e *environment) (step, error) {
	parent, baseline, err := e.createBaseline(workload.DefaultShape)
	if err != nil {
		return nil, err
	}
	names, err := e.createForks(parent, e.clientCount)
	return func(client, serial int) error {
		changes := []map[string]string{{"path": fmt.Sprint("agents/", client, "/", serial), "content": fmt.Sprint(serial)}}
		if err := e.createCommit(client, names[client], baseline.GetTip(), serial, changes); err != nil {
			return err
		}
		_, err := e.getAPI(client, fastLink).Call(http.MethodPost, "/v1/repos/"+parent+"/merges", api.MergeRequest{
			SourceRepo: names[client], SourceRef: fmt.Sprint("commit-", serial), Strategy: "squash",
			Message: "Add a file", Author: api.Signature{Name: "Agent", Email: "agent@example.com"},
		})
		return err
	}, err
}

// prepareCodeSearches reads every file for each request, because no line matches.
func prepareCodeSearches(e *environment) (step, error) {
	parent, _, err := e.createBaseline(workload.DefaultShape)
	if err != nil {
		return nil, err
	}
	names, err := e.createForks(parent, e.clientCount)
	return func(client, serial int) error {
		query := url.Values{"q": {fmt.Sprint(`\w+Handler`, serial, `\(`)}, "regex": {"true"}, "ignore_case": {"true"}}
		_, err := e.getAPI(client, fastLink).Call(http.MethodGet, "/v1/repos/"+names[client]+"/search?"+query.Encode(), nil)
		return err
	}, err
}

func prepareGarbageCollections(e *environment) (step, error) {
	baseline := workload.NewBaseline(e.Seed, workload.Shape{FileCount: e.scaleCount(1000), CommitCount: e.scaleCount(100)})
	names, err := e.createRepositories(e.clientCount, newRefCreation(mainRef, baseline.GetTip(), baseline.Pack))
	return func(client, serial int) error {
		var builder gittest.PackBuilder
		tip, ref := builder.AddCommit(fmt.Append(nil, serial)), fmt.Sprint("refs/heads/push-", serial)
		remote := e.getRemote(client, fastLink, names[client])
		if err := remote.Push(newRefCreation(ref, tip, builder.Encode())); err != nil {
			return err
		}
		if err := remote.Push(gitclient.PushRequest{Updates: []gitclient.Update{{Ref: ref, Old: tip}}}); err != nil {
			return err
		}
		_, err := e.getAPI(client, fastLink).Call(http.MethodPost, "/v1/repos/"+names[client]+"/gc", nil)
		return err
	}, err
}

func prepareNamespaceFeeds(e *environment) (step, error) {
	return func(client, _ int) error {
		_, err := e.getAPI(client, fastLink).Call(http.MethodGet, "/v1/namespaces/"+e.Namespace+"/events", nil)
		return err
	}, nil
}

// prepareLabelPolls asks for a label that no repository has yet.
func prepareLabelPolls(e *environment) (step, error) {
	parent, _, err := e.createBaseline(tinyHistory)
	if err != nil {
		return nil, err
	}
	_, err = e.prepareEach("fork", e.scaleCount(5000), func(index int, name string) error {
		return e.forkRepository(index, parent, api.ForkRequest{Name: name, Labels: api.Labels{"state": "running"}})
	})
	return func(client, _ int) error {
		_, err := e.getAPI(client, fastLink).Call(http.MethodGet, "/v1/repos?limit=10&label=state=done&namespace="+e.Namespace, nil)
		return err
	}, err
}
