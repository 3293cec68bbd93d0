package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/bench/stockgit"
	"gitfleet/test/faults/history"
)

const (
	auditConcurrency = 32
	// Beyond retainedEventCount pushes, a feed can no longer be read from its start.
	retainedEventCount = 10_000
)

// Audit adds the final state to the history. It must follow Run and the end of all faults. It
// returns an error if the listing fails or is wrong; everything else is left to the checker.
func (w *Workload) Audit(ctx context.Context) error {
	w.newSession(ctx).addTemporary(w.chainTip)
	var group errgroup.Group
	group.SetLimit(auditConcurrency)
	for _, target := range slices.Concat(w.permanent, w.retained.copyItems(), w.temporary.copyItems()) {
		group.Go(func() error {
			if err := w.newSession(ctx).auditRepository(target); err != nil {
				const defect = "the repository fails the audit after all faults have ended"
				w.recordOperation(history.Operation{Kind: history.Read, Outcome: history.Failed, Name: target.name, Repo: target.id, Defect: defect}, err)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), w.newSession(ctx).auditNames(), w.newSession(ctx).auditNamespaceFeed(), w.newSession(ctx).auditLandings(),
		w.newSession(ctx).checkAuditLog(), w.newSession(ctx).auditFirstPushes(), w.newSession(ctx).auditLFSObjects())
}

// DeleteAll deletes every repository of the workload. The history does not record this.
func (w *Workload) DeleteAll(ctx context.Context) error {
	admin, err := w.newSession(ctx).newClient(w.config.AdminToken)
	if err != nil {
		return err
	}
	defer admin.CloseIdleConnections()
	_, err = admin.DeleteNamespace(ctx, w.namespace, nil)
	_, landingErr := admin.DeleteNamespace(ctx, w.getLandingNamespace(), nil)
	return errors.Join(err, landingErr)
}

// auditRepository requires target to be gone, or to accept a push, report it in the feed and
// pass fsck. The checker judges a lost ancestor. A repository with a TTL must disappear.
func (s *session) auditRepository(target *repository) error {
	if target.hasTTL {
		return s.waitForExpiry(target)
	}
	push := s.pushUntilDecided(target, s.pickEndpoint)
	if push.Outcome == history.NotFound || push.Outcome == history.AncestorLost {
		return nil
	}
	if push.Outcome != history.OK {
		return fmt.Errorf("the final push failed: %s", push)
	}
	if !s.readFeed(target, retryTimeout, push.Updates[0].New) && len(target.sent.copyItems()) < retainedEventCount {
		return fmt.Errorf("the feed does not report the final push %s", push)
	}
	endpoint := s.pickEndpoint()
	clone := s.beginOperation(history.Read, target, endpoint)
	var err error
	if clone.Refs, err = cloneAndVerify(target.getGitURL(endpoint.URL)); err != nil {
		return err
	}
	s.recordOperation(clone, nil)
	return nil
}

func (s *session) waitForExpiry(target *repository) error {
	for deadline := time.Now().Add(retryTimeout); time.Now().Before(deadline); time.Sleep(retryInterval) {
		if _, read := s.readRefs(history.Read, target, s.pickEndpoint()); read.Outcome == history.NotFound {
			return nil
		}
	}
	return fmt.Errorf("repository %s has not expired after %s", target.name, retryTimeout)
}

func cloneAndVerify(remote string) (refs history.Refs, err error) {
	directory, err := os.MkdirTemp("", "gitfleet-audit-")
	if err != nil {
		return refs, err
	}
	defer os.RemoveAll(directory)
	var output string
	for _, arguments := range [][]string{{"clone", "--quiet", "--mirror", remote, "."}, {"fsck", "--full", "--strict"}, {"show-ref"}} {
		if output, err = stockgit.Run(directory, nil, arguments...); err != nil {
			return refs, err
		}
	}
	for line := range strings.SplitSeq(output, "\n") {
		id, name, _ := strings.Cut(line, " ")
		if index := slices.Index(history.RefNames[:], name); index >= 0 {
			refs[index] = id
		}
	}
	return refs, nil
}

// auditNames looks up every name that was ever used, and compares the results with the listing.
func (s *session) auditNames() error {
	admin, err := s.newClient(s.config.AdminToken)
	if err != nil {
		return err
	}
	defer admin.CloseIdleConnections()
	listed, mayExpire := map[string]string{}, map[string]bool{}
	for _, operation := range s.ListOperations() {
		if operation.Name != "" {
			listed[operation.Name] = ""
		}
	}
	for entry, err := range admin.ListRepositories(s.ctx, s.namespace) {
		if err != nil {
			return fmt.Errorf("list namespace %s: %w", s.namespace, err)
		}
		listed[entry.Name], mayExpire[entry.Name] = entry.ID, entry.ExpiresAt != nil
	}
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		lookup := s.repeatUntilAnswered(func() *history.Operation { return s.lookUpName(name) })
		if lookup.IsTransient() || lookup.Repo != listed[name] && !mayExpire[name] {
			return fmt.Errorf("the listing has the id %q, but the lookup is %s", listed[name], lookup)
		}
	}
	return nil
}
