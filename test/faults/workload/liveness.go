package workload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/bench/gitclient"
	"gitfleet/internal/git/object"
	"gitfleet/test/faults/history"
)

// CheckLiveness requires every repository to acknowledge a small push through each of urls before
// ctx ends, and each permanent one also to acknowledge and serve a push that exceeds a log entry. A
// temporary repository may be deleted instead, or have lost an ancestor. The checker judges that:
// the pushes are part of the history.
func (w *Workload) CheckLiveness(ctx context.Context, urls []string) error {
	var group errgroup.Group
	group.SetLimit(auditConcurrency)
	for _, url := range urls {
		endpoint, err := gitclient.NewEndpoint(url)
		if err != nil {
			return err
		}
		for _, target := range slices.Concat(w.permanent, w.temporary.copyItems()) {
			group.Go(func() error {
				s := w.newSession(ctx)
				return s.requirePush(target, endpoint, pushOptions{refs: s.pickBranch(), fileBytes: smallFileBytes})
			})
		}
		for _, target := range w.permanent {
			group.Go(func() error {
				return w.newSession(ctx).requirePush(target, endpoint, pushOptions{refs: []int{livenessRef}, fileBytes: largeFileBytes})
			})
		}
	}
	return group.Wait()
}

func (s *session) requirePush(target *repository, endpoint *gitclient.Endpoint, options pushOptions) error {
	for {
		push := s.sendPush(target, endpoint, options)
		switch {
		case s.ctx.Err() != nil:
			return fmt.Errorf("%s acknowledged no push of %d bytes through %s in time; the last attempt is %s", target.name, options.fileBytes, endpoint.URL, push)
		case push.Outcome == history.OK && options.refs[0] == livenessRef:
			return s.requireFetch(target, endpoint, push.Updates[0].New)
		case push.Outcome == history.OK:
			return nil
		case (push.Outcome == history.NotFound || push.Outcome == history.AncestorLost) && !slices.Contains(s.permanent, target):
			return nil
		case push.Outcome != history.Stale:
			time.Sleep(retryInterval)
		}
	}
}

// requireFetch reads a commit of livenessRef while the fault is in force, because the load never does.
func (s *session) requireFetch(target *repository, endpoint *gitclient.Endpoint, commitID string) error {
	id, err := object.SHA1.ParseID([]byte(commitID))
	if err != nil {
		return err
	}
	for {
		fetch := s.fetchCommit(target, endpoint, livenessRef, s.commits.findCommit(id), nil)
		if fetch.Outcome == history.OK {
			return nil
		}
		if s.ctx.Err() != nil {
			return fmt.Errorf("%s did not serve commit %s through %s in time; the last attempt is %s", target.name, commitID, endpoint.URL, fetch)
		}
		time.Sleep(retryInterval)
	}
}
