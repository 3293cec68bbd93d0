package workload

import (
	"bytes"
	"context"
	"io"
	"slices"
	"time"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/client"
	"gitfleet/internal/git/object"
	"gitfleet/test/faults/history"
)

const (
	// probeRef is the target of pushes that name a commit without supplying it.
	probeRef     = "refs/probes/last"
	feedDuration = 15 * time.Second
)

func convertRefs(advertised gitclient.Refs) (refs history.Refs) {
	for index, name := range history.RefNames {
		refs[index] = advertised.Find(name).String()
	}
	return refs
}

func (s *session) readRefs(kind history.Kind, target *repository, endpoint *gitclient.Endpoint) (gitclient.Refs, *history.Operation) {
	operation := s.beginOperation(kind, target, endpoint)
	refs, err := target.getRemote(endpoint).ListRefs()
	if err == nil {
		operation.Refs = convertRefs(refs)
	} else if refs = nil; classifyError(err) == history.NotFound {
		s.forgetRepository(target)
	}
	return refs, s.recordOperation(operation, err)
}

func (s *session) readUntilAnswered(kind history.Kind, target *repository) *history.Operation {
	return s.repeatUntilAnswered(func() *history.Operation {
		_, read := s.readRefs(kind, target, s.pickEndpoint())
		return read
	})
}

// readTip returns the commit of the main branch, or nil.
func (s *session) readTip(target *repository, endpoint *gitclient.Endpoint) *commit {
	refs, _ := s.readRefs(history.Read, target, endpoint)
	return s.commits.findCommit(refs.Find(history.RefNames[mainRef]))
}

func (s *session) listRefs() { s.readRefs(history.Read, s.pickRepository(), s.pickEndpoint()) }

// fetchRef reads a branch through one node, and fetches that commit through another.
func (s *session) fetchRef() {
	target, ref := s.pickRepository(), s.pickBranch()[0]
	refs, _ := s.readRefs(history.Read, target, s.pickEndpoint())
	tip := s.commits.findCommit(refs.Find(history.RefNames[ref]))
	if tip == nil {
		return
	}
	var have *commit
	if tip.parent != nil && s.random.IntN(4) > 0 {
		have = tip.getAncestor(1 + s.random.IntN(12))
	}
	s.fetchCommit(target, s.pickEndpoint(), ref, tip, have)
}

// fetchCommit fetches tip, at depth 1 if have is nil, and checks the pack.
func (s *session) fetchCommit(target *repository, endpoint *gitclient.Endpoint, ref int, tip, have *commit) *history.Operation {
	var data bytes.Buffer
	fetch := gitclient.FetchRequest{Ref: history.RefNames[ref], Wants: []object.ID{tip.id}, Depth: 1, Pack: &data}
	if have != nil {
		fetch.Haves, fetch.Depth = []object.ID{have.id}, 0
	}
	operation := s.beginOperation(history.Read, target, endpoint)
	result, err := target.getRemote(endpoint).Fetch(fetch)
	if err == nil {
		operation.Ref, operation.Refs[ref] = &ref, result.Tip.String()
		if err := s.commits.checkPack(data.Bytes(), tip, have); err != nil {
			operation.Defect = err.Error()
		}
	} else if missingPattern.MatchString(err.Error()) {
		operation.Commit, operation.Defect = tip.id.String(), history.MissingObjectsDefect
	}
	return s.recordOperation(operation, err)
}

// probeRelative asks a repository for a commit that was recently sent to itself, its parent, a
// fork or a sibling. The checker decides whether the commit may be there.
func (s *session) probeRelative() {
	target := s.pickRepository()
	source := target
	for range s.random.IntN(3) {
		if relative := source.relatives.pickRecent(s.random, 8); relative != nil {
			source = relative
		}
	}
	if probed := source.sent.pickRecent(s.random, 1<<s.random.IntN(9)); probed != nil {
		s.probeCommit(target, probed.id)
	}
}

func (s *session) probeCommit(target *repository, id object.ID) *history.Operation {
	endpoint := s.pickEndpoint()
	operation := s.beginOperation(history.Probe, target, endpoint)
	probe := probeByFetch
	if s.random.IntN(4) == 0 {
		probe = probeByPush
	}
	refs, err := probe(target.getRemote(endpoint), id)
	if operation.Commit, operation.Refs = id.String(), convertRefs(refs); err != nil && missingPattern.MatchString(err.Error()) {
		operation.Outcome = history.MissingObject
	}
	return s.recordOperation(operation, err)
}

func probeByFetch(remote gitclient.Remote, id object.ID) (gitclient.Refs, error) {
	result, err := remote.Fetch(gitclient.FetchRequest{Ref: "HEAD", Wants: []object.ID{id}, Depth: 1, Filter: "blob:none", Pack: io.Discard})
	return result.Refs, err
}

func probeByPush(remote gitclient.Remote, id object.ID) (advertised gitclient.Refs, err error) {
	err = remote.PushWith(func(refs gitclient.Refs) (gitclient.PushRequest, error) {
		advertised = refs
		return gitclient.PushRequest{Updates: []gitclient.Update{{Ref: probeRef, Old: refs.Find(probeRef), New: id}}, Pack: encodePack(0, nil)}, nil
	})
	return advertised, err
}

// newClient returns a retrying client that starts at a random node.
func (s *session) newClient(token string) (*client.Client, error) {
	endpoints := *s.endpoints.Load()
	var urls []string
	for _, index := range s.random.Perm(len(endpoints)) {
		urls = append(urls, endpoints[index].URL)
	}
	return client.New(client.Config{URLs: urls, Token: token, RetryTimeout: retryTimeout})
}

// watchFeed follows a feed for long enough to span a failover.
func (s *session) watchFeed() { s.readFeed(s.pickRepository(), feedDuration, "") }

// readFeed records the events of target until timeout or, if it is not empty, until lastCommit.
// It reports whether lastCommit arrived.
func (s *session) readFeed(target *repository, timeout time.Duration, lastCommit string) (isComplete bool) {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	operation := history.Operation{Kind: history.Feed, Outcome: history.OK, Name: target.name, Repo: target.id, Start: s.getTime()}
	feedClient, err := s.newClient(target.token)
	if err == nil {
		defer feedClient.CloseIdleConnections()
		var event api.RefEvent
		for event, err = range feedClient.WatchRefs(ctx, target.name, api.FirstEventCursor) {
			updates := convertEvent(event)
			operation.Events = append(operation.Events, updates)
			isComplete = lastCommit != "" && slices.ContainsFunc(updates, func(update history.Update) bool { return update.New == lastCommit })
			if isComplete {
				break
			}
		}
	}
	s.recordOperation(operation, err)
	return isComplete
}

// convertEvent returns the updates of event that concern history.RefNames.
func convertEvent(event api.RefEvent) (updates []history.Update) {
	for _, update := range event.Updates {
		if ref := slices.Index(history.RefNames[:], update.Ref); ref >= 0 {
			updates = append(updates, history.Update{Ref: ref, Old: string(update.Old), New: string(update.New)})
		}
	}
	return updates
}
