package workload

import (
	"context"
	"fmt"
	"time"

	"gitfleet/api"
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
	for event, err := range admin.WatchNamespace(ctx, s.namespace, api.FirstEventCursor) {
		if err != nil {
			return fmt.Errorf("the feed of namespace %s lacks %d acknowledged commits: %w", s.namespace, len(missing), err)
		}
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
