package neighbour

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
)

// Tenants lists the abusive tenants.
var Tenants = []Tenant{
	{"slow-large-pushes", "pushes of 5 MB at 20 KB/s", 60, preparePushes(5_000_000, link{burstBytes: 300_000, bytesPerSecond: 20_000}, false)},
	{"slow-small-pushes", "pushes of 250 KB at 5 KB/s through one node", 256, preparePushes(250_000, link{burstBytes: 4000, bytesPerSecond: 5000}, true)},
	{"stalling-pushes", "pushes of 5 MB that fall to 20 KB/s after 3 MB", 60, preparePushes(5_000_000, link{burstBytes: 3_000_000, bytesPerSecond: 20_000}, false)},
	{"fast-large-pushes", "pushes of 20 MB at full speed", 8, preparePushes(20_000_000, fastLink, false)},
	{"shallow-clones", "depth-1 clones of different commits of a long history", 150, prepareShallowClones},
	{"restricted-forks", "first clones of forks that are restricted to different commits", 50, prepareRestrictedForks},
	{"wide-commits", "REST commits to a directory of 40,000 files", 32, prepareWideCommits},
	{"many-refs", "pushes to 40 repositories of 90,000 refs", 100, prepareManyRefs},
	{"idle-connections", "connections to one node that never finish a request, up to RLIMIT_NOFILE", 0, prepareIdleConnections},
	{"slow-clones", "clones of 50 forks at 20 KB/s", 1000, prepareSlowClones},
	{"slow-archives", "archive downloads at 20 KB/s", 100, prepareDownloads("/archive", slowLink)},
	{"fast-archives", "archive downloads at full speed", 32, prepareDownloads("/archive", fastLink)},
	{"event-feeds", "ref feeds of a repository that one client pushes to without a pause", 1000, prepareEventFeeds},
	{"hot-repository", "ls-remote of one repository", 500, prepareHotRepository},
	{"fork-storm", "forks and deletions of one repository", 200, prepareForkBurst},
	{"huge-fetch-requests", "fetch requests with 50,000 shallow lines", 32, prepareHugeFetchRequests},
	{"compressible-pushes", "pushes of 1 KB that inflate to 900 KB", 200, prepareInflatingPushes(900_000, 0, 0)},
	{"delta-bombs", "pushes of 2 KB that inflate to 200 MB", 32, prepareInflatingPushes(1_000_000, 20, 10)},
	{"mid-sized-actors", "reads of one ref from 100 repositories of 20,000 refs", 100, prepareRefPages(20_000, 0)},
	{"long-ref-names", "reads of one ref from 100 repositories of 3,000 refs with names of 1 KB", 100, prepareRefPages(3000, 490)},
	{"many-file-commits", "REST commits of 1,000 files in 3,000 directories", 32, prepareManyFileCommits},
	{"large-comparisons", "comparisons with a directory of 100,000 files", 32, prepareLargeComparisons},
	{"many-forks", "pushes of 1 KB that inflate to 200 KB, each to its own fork", 1000, preparePushesToForks(200_000)},
	{"mid-sized-pushes", "pushes of 900 KB at full speed", 64, preparePushes(900_000, fastLink, false)},
	{"creation-storm", "creations and deletions of repositories", 200, prepareCreationStorm},
	{"token-storm", "new tokens, each with an idempotency key", 200, prepareTokenStorm},
	{"listings", "listings of 1,000 repositories", 200, prepareListings},
	{"fork-chains", "a push and then a fork of the newest fork, without end", 32, prepareForkChains},
	{"hidden-haves", "fetches from restricted forks with 256 hidden commits as haves", 64, prepareHiddenHaves},
	{"ref-churn", "pushes that create or delete 1,000 refs", 64, prepareRefChurn},
	{"slow-raw-files", "downloads of a file of 20 MB at 20 KB/s", 300, prepareSlowRawFiles},
	{"idle-feeds", "ref feeds of 2,000 repositories that do not change", 6000, prepareIdleFeeds},
	{"pipelined-requests", "batches of 200 pipelined requests", 200, preparePipelinedRequests(true)},
	{"invalid-tokens", "batches of 200 pipelined requests with an invalid token", 200, preparePipelinedRequests(false)},
	{"abandoned-requests", "requests for an archive that are reset after 100 ms and repeated", 100, prepareAbandonedRequests},
	{"merge-storm", "commits to forks, each squashed into one branch of their parent", 100, prepareMergeStorm},
	{"code-searches", "searches of forks for a regular expression that matches nothing", 100, prepareCodeSearches},
	{"garbage-collections", "a push, the deletion of its branch and then a garbage collection", 32, prepareGarbageCollections},
	{"namespace-feeds", "feeds of all changes in the namespace", 100, prepareNamespaceFeeds},
	{"label-polls", "listings of 5,000 repositories by a label that none has", 100, prepareLabelPolls},
}

// longHistory makes a selection of objects take a large fraction of a second.
var longHistory = workload.Shape{FileCount: 30_000, CommitCount: 10_000}

// preparePushes gives each client its own repository, to which it pushes unrelated commits.
func preparePushes(size int, speed link, usesOneNode bool) func(*environment) (step, error) {
	return func(e *environment) (step, error) {
		names, err := e.createRepositories(e.clientCount, gitclient.PushRequest{})
		content := workload.NewFlatTree(e.Seed, 1, size)
		return func(client, serial int) error {
			node := client
			if usesOneNode {
				node = 0
			}
			tip, pack := content.NewCommit(serial)
			return e.getRemote(node, speed, names[client]).Push(newRefCreation(fmt.Sprint("refs/heads/push-", serial), tip, pack))
		}, err
	}
}

func listCommits(baseline *workload.Baseline) []object.ID {
	return baseline.NewBranch(0).ListHistory(0, longHistory.CommitCount, false)
}

func prepareShallowClones(e *environment) (step, error) {
	name, baseline, err := e.createBaseline(longHistory)
	commits := listCommits(baseline)
	return func(client, serial int) error {
		request := gitclient.FetchRequest{Ref: "HEAD", Wants: []object.ID{commits[serial%len(commits)]}, Depth: 1, Pack: io.Discard}
		_, err := e.getRemote(client, fastLink, name).Fetch(request)
		return err
	}, err
}

func prepareRestrictedForks(e *environment) (step, error) {
	parent, baseline, err := e.createBaseline(longHistory)
	commits := listCommits(baseline)
	return func(client, serial int) error {
		name := e.addName("fork", serial)
		if err := e.forkRepository(client, parent, api.ForkRequest{Name: name, Commit: commits[serial%len(commits)].String()}); err != nil {
			return err
		}
		_, err := e.getRemote(client, fastLink, name).Fetch(gitclient.FetchRequest{Ref: "HEAD", Depth: 1, Filter: "blob:none", Pack: io.Discard})
		return err
	}, err
}

func prepareWideCommits(e *environment) (step, error) {
	tip, pack := workload.NewFlatTree(e.Seed, e.scaleCount(40_000), 16).NewCommit(0)
	names, err := e.createRepositories(1, newRefCreation(mainRef, tip, pack))
	return func(client, serial int) error {
		return e.createCommit(client, names[0], tip, serial, []map[string]string{{"path": fmt.Sprint("added-", serial), "content": "text"}})
	}, err
}

func prepareManyRefs(e *environment) (step, error) {
	content := workload.NewFlatTree(e.Seed, 1, 16)
	tip, pack := content.NewCommit(0)
	initial := newRefCreation(mainRef, tip, pack)
	for index := range e.scaleCount(90_000) {
		initial.Updates = append(initial.Updates, gitclient.Update{Ref: fmt.Sprint("refs/heads/branch-", index), New: tip})
	}
	names, err := e.createRepositories(e.scaleCount(40), initial)
	return func(client, serial int) error {
		tip, pack := content.NewCommit(serial + 1)
		return e.getRemote(client, fastLink, names[client%len(names)]).Push(newRefCreation(fmt.Sprint("refs/heads/push-", serial), tip, pack))
	}, err
}

func prepareSlowClones(e *environment) (step, error) {
	parent, _, err := e.createBaseline(workload.DefaultShape)
	if err != nil {
		return nil, err
	}
	names, err := e.createForks(parent, e.scaleCount(50))
	return func(client, _ int) error {
		_, err := e.getRemote(client, slowLink, names[client%len(names)]).Fetch(gitclient.FetchRequest{Ref: "HEAD", Pack: io.Discard})
		return err
	}, err
}

func prepareDownloads(path string, speed link) func(*environment) (step, error) {
	return func(e *environment) (step, error) {
		name, _, err := e.createBaseline(workload.DefaultShape)
		return func(client, _ int) error {
			_, err := e.getAPI(client, speed).Call(http.MethodGet, "/v1/repos/"+name+path, nil)
			return err
		}, err
	}
}

func prepareEventFeeds(e *environment) (step, error) {
	name, baseline, err := e.createBaseline(tinyHistory)
	branch := baseline.NewBranch(e.Seed)
	return func(client, _ int) error {
		if client > 0 {
			_, err := e.getAPI(client, slowLink).Call(http.MethodGet, "/v1/repos/"+name+"/events", nil)
			return err
		}
		change := branch.PrepareChange(1)
		update := gitclient.Update{Ref: mainRef, Old: change.Old, New: change.New}
		err := e.getRemote(client, fastLink, name).Push(gitclient.PushRequest{Updates: []gitclient.Update{update}, Pack: change.Pack})
		if err == nil {
			branch.AcceptChange(change)
		}
		return err
	}, err
}

func prepareHotRepository(e *environment) (step, error) {
	name, _, err := e.createBaseline(tinyHistory)
	return func(client, _ int) error {
		_, err := e.getRemote(client, fastLink, name).ListRefs()
		return err
	}, err
}

func prepareForkBurst(e *environment) (step, error) {
	parent, _, err := e.createBaseline(tinyHistory)
	return func(client, serial int) error {
		name := e.addName("fork", serial)
		if err := e.forkRepository(client, parent, api.ForkRequest{Name: name}); err != nil {
			return err
		}
		return e.deleteRepository(client, name)
	}, err
}

func prepareHugeFetchRequests(e *environment) (step, error) {
	name, _, err := e.createBaseline(workload.Shape{FileCount: 48, CommitCount: 10})
	random := rand.NewChaCha8([32]byte{})
	shallows := make([]object.ID, e.scaleCount(50_000))
	for index := range shallows {
		hash := make([]byte, object.SHA1.Size())
		_, _ = random.Read(hash) // It never fails.
		shallows[index] = object.NewID(hash)
	}
	return func(client, _ int) error {
		_, err := e.getRemote(client, fastLink, name).Fetch(gitclient.FetchRequest{Ref: "HEAD", Shallows: shallows, Pack: io.Discard})
		return err
	}, err
}
