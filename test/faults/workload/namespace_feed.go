package workload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/test/faults/history"
)

// auditNamespaceFeed reads the namespace's feed until it has reported every acknowledged push, also to
// deleted repositories, and records each repository's events for the checker. Of a repository that was used
// before a forced recovery, it requires only that each later push is reported.
func (s *session) auditNamespaceFeed() error {
	type pushedCommit struct{ repo, commit string }
	missing := map[pushedCommit]bool{}
	isExcluded, rollbackEnd := findReposBeforeRollback(s.ListOperations())
	for _, operation := range s.ListOperations() {
		if operation.Start < rollbackEnd {
			continue
		}
		for _, update := range operation.Updates {
			if operation.Kind == history.Push && operation.Outcome == history.OK && !update.IsRejected && update.New != "" {
				missing[pushedCommit{operation.Repo, update.New}] = true
			}
		}
	}
	admin, err := s.newClient(s.config.AdminToken)
	if err != nil || len(missing) == 0 {
		return err
	}
	defer admin.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(s.ctx, retryTimeout)
	defer cancel()
	start, events := s.getTime(), map[[2]string][][]history.Update{}
	var commonOrder []api.RefEvent
	for event, err := range admin.WatchNamespace(ctx, s.namespace, api.FirstEventCursor) {
		if err != nil {
			return fmt.Errorf("the feed of namespace %s lacks %d acknowledged commits: %w", s.namespace, len(missing), err)
		}
		commonOrder = append(commonOrder, event)
		if !isExcluded[event.RepoID] {
			key := [2]string{event.Repo, event.RepoID}
			events[key] = append(events[key], convertEvent(event))
		}
		for _, update := range event.Updates {
			delete(missing, pushedCommit{event.RepoID, string(update.New)})
		}
		if len(missing) == 0 {
			break
		}
	}
	for key, repositoryEvents := range events {
		s.recordOperation(history.Operation{Kind: history.Feed, Name: key[0], Repo: key[1], Start: start, Events: repositoryEvents}, nil)
	}
	return s.auditFeedPartitions(admin, commonOrder)
}

// auditFeedPartitions requires the partitions to divide the repositories, and each to have exactly their events of
// commonOrder, in that order. It also requires a repository to be created and deleted in turn, and written only in between.
func (s *session) auditFeedPartitions(admin *client.Client, commonOrder []api.RefEvent) error {
	const partitionCount = 3
	ctx, cancel := context.WithTimeout(s.ctx, retryTimeout)
	defer cancel()
	isExcluded, _ := findReposBeforeRollback(s.ListOperations())
	for partition := range uint32(partitionCount) {
		var expected []api.RefEvent
		for _, event := range commonOrder {
			if model.ComputePartitionKey(event.Repo)%partitionCount == partition {
				expected = append(expected, event)
			}
		}
		if len(expected) == 0 {
			continue
		}
		options := client.FeedOptions{
			Partition: fmt.Sprintf("%d/%d", partition, partitionCount),
			Types:     []string{api.EventRefUpdate, api.EventRepoCreated, api.EventRepoDeleted, api.EventRepoExpired},
		}
		// The creation of a repository from before cluster version 5 has no event.
		lastTypes := map[string]string{}
		for event, err := range admin.WatchNamespaceWithOptions(ctx, s.namespace, api.FirstEventCursor, options) {
			if err != nil {
				return fmt.Errorf("partition %s of namespace %s lacks %d events: %w", options.Partition, s.namespace, len(expected), err)
			}
			last := lastTypes[event.RepoID]
			wasLive := last == api.EventRepoCreated || last == api.EventRefUpdate
			if last != "" && wasLive == (event.Type == api.EventRepoCreated) && !isExcluded[event.RepoID] {
				return fmt.Errorf("partition %s has the event %+v after one of type %s", options.Partition, event, last)
			}
			if lastTypes[event.RepoID] = event.Type; event.Type != api.EventRefUpdate {
				continue
			}
			if event.RepoID != expected[0].RepoID || !event.Time.Equal(expected[0].Time) || !slices.Equal(event.Updates, expected[0].Updates) && !event.Truncated {
				return fmt.Errorf("partition %s has the event %+v, expected %+v", options.Partition, event, expected[0])
			}
			if expected = expected[1:]; len(expected) == 0 {
				break
			}
		}
	}
	return nil
}

// findReposBeforeRollback returns the repositories of which a forced recovery may have dropped
// events, or kept the events of dropped pushes, and the end of the last history.Rollback.
func findReposBeforeRollback(operations []*history.Operation) (repos map[string]bool, rollbackEnd time.Duration) {
	for _, operation := range operations {
		if operation.Kind == history.Rollback {
			rollbackEnd = max(rollbackEnd, operation.End)
		}
	}
	repos = map[string]bool{}
	for _, operation := range operations {
		if operation.Start < rollbackEnd {
			repos[operation.Repo] = true
		}
	}
	return repos, rollbackEnd
}
