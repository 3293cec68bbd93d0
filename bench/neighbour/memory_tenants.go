package neighbour

import (
	"fmt"
	"net/http"
	"strings"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
)

// The tenants of this file send small requests that cost a worker much memory or CPU time.

// prepareInflatingPushes gives each client its own repository, to which it pushes a commit together
// with baseBytes of zeros and deltaCount deltas that each repeat those repeatCount times.
func prepareInflatingPushes(baseBytes, deltaCount, repeatCount int) func(*environment) (step, error) {
	return func(e *environment) (step, error) {
		names, err := e.createRepositories(e.clientCount, gitclient.PushRequest{})
		var template gittest.PackBuilder
		base := template.AddObject(object.TypeBlob, make([]byte, baseBytes))
		for number := range deltaCount {
			template.AddRefDelta(base, gittest.EncodeDelta(baseBytes, repeatCount, fmt.Sprint(number)))
		}
		return func(client, serial int) error { return e.pushWithCommit(client, names[client], &template, serial) }, err
	}
}

// prepareRefPages reads one ref at a time from repositories that together exceed a worker's actors.
func prepareRefPages(refCount, directoryCount int) func(*environment) (step, error) {
	return func(e *environment) (step, error) {
		tip, pack := workload.NewFlatTree(e.Seed, 1, 16).NewCommit(0)
		initial := newRefCreation(mainRef, tip, pack)
		for index := range e.scaleCount(refCount) {
			initial.Updates = append(initial.Updates, gitclient.Update{Ref: fmt.Sprint("refs/tags/", index, strings.Repeat("/d", directoryCount)), New: tip})
		}
		names, err := e.createRepositories(e.scaleCount(100), initial)
		return func(client, serial int) error {
			_, err := e.getAPI(client, fastLink).Call(http.MethodGet, "/v1/repos/"+names[serial%len(names)]+"/refs?limit=1", nil)
			return err
		}, err
	}
}

func prepareManyFileCommits(e *environment) (step, error) {
	tip, pack := workload.NewFlatTree(e.Seed, 1, 16).NewCommit(0)
	names, err := e.createRepositories(e.clientCount, newRefCreation(mainRef, tip, pack))
	return func(client, serial int) error {
		changes := make([]map[string]string, e.scaleCount(1000))
		for index := range changes {
			changes[index] = map[string]string{"path": fmt.Sprint(index, "/a/b/file"), "content": fmt.Sprint(serial, " ", index)}
		}
		return e.createCommit(client, names[client], tip, serial, changes)
	}, err
}

func prepareLargeComparisons(e *environment) (step, error) {
	base, basePack := workload.NewFlatTree(e.Seed, 1, 16).NewCommit(0)
	head, headPack := workload.NewFlatTree(e.Seed+1, e.scaleCount(100_000), 16).NewCommit(0)
	names, err := e.createRepositories(1, newRefCreation(mainRef, head, headPack))
	if err == nil {
		err = e.getRemote(0, fastLink, names[0]).Push(newRefCreation("refs/heads/base", base, basePack))
	}
	return func(client, _ int) error {
		_, err := e.getAPI(client, fastLink).Call(http.MethodGet, "/v1/repos/"+names[0]+"/compare?base=base&limit=1000", nil)
		return err
	}, err
}
