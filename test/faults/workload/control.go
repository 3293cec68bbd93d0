package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/test/faults/history"
)

// ListPermanentNames returns the names of the repositories that are never deleted.
func (w *Workload) ListPermanentNames() (names []string) {
	for _, permanent := range w.permanent {
		names = append(names, permanent.name)
	}
	return names
}

// GetElapsedTime returns the present time on the scale of history.Operation.
func (w *Workload) GetElapsedTime() time.Duration { return time.Since(w.startedAt) }

// WaitForPush pushes to the permanent repository name through the node at url until one push
// is acknowledged.
func (w *Workload) WaitForPush(ctx context.Context, name, url string) error {
	endpoint, err := gitclient.NewEndpoint(url)
	if err != nil {
		return err
	}
	target := w.getPermanent(name)
	if push := w.newSession(ctx).pushUntilDecided(target, func() *gitclient.Endpoint { return endpoint }); push.Outcome != history.OK {
		return fmt.Errorf("no push was acknowledged; the last attempt is %s", push)
	}
	return nil
}

// SendPush sends one push to the permanent repository name through the node at url. It calls
// onSend between the advertisement and the upload.
func (w *Workload) SendPush(ctx context.Context, name, url string, onSend func()) error {
	endpoint, err := gitclient.NewEndpoint(url)
	if err == nil {
		s := w.newSession(ctx)
		s.sendPush(w.getPermanent(name), endpoint, pushOptions{refs: s.pickBranch(), onSend: onSend})
	}
	return err
}

func (w *Workload) getPermanent(name string) *repository {
	return w.permanent[slices.Index(w.ListPermanentNames(), name)]
}

// pushUntilDecided repeats a push that fails transiently or loses a race.
func (s *session) pushUntilDecided(target *repository, getEndpoint func() *gitclient.Endpoint) *history.Operation {
	for deadline := time.Now().Add(retryTimeout); ; {
		push := s.repeatUntilAnswered(func() *history.Operation { return s.sendPush(target, getEndpoint(), pushOptions{refs: s.pickBranch()}) })
		if push.Outcome != history.Stale || time.Now().After(deadline) {
			return push
		}
	}
}

// PrepareHugePush creates a temporary repository. The function push sends tens of megabytes to it
// through the node at url, and calls onSend just before the upload.
func (w *Workload) PrepareHugePush(ctx context.Context, url string) (name string, push func(onSend func()), err error) {
	endpoint, err := gitclient.NewEndpoint(url)
	if err != nil {
		return "", nil, err
	}
	s := w.newSession(ctx)
	target, operation := s.createRepository(history.Operation{Kind: history.Create, Name: s.generateName("huge")})
	if target == nil {
		return "", nil, fmt.Errorf("create a repository: %s", operation)
	}
	target.isHuge = true
	return target.name, func(onSend func()) {
		s.sendPush(target, endpoint, pushOptions{refs: []int{mainRef}, fileBytes: s.pickHugeSize(), onSend: onSend})
		s.addTemporary(target)
	}, nil
}

// Stall is a period in which a permanent repository acknowledged no push.
type Stall struct {
	Name     string
	Start    time.Time
	Duration time.Duration
}

// ListStalls returns the stalls of at least minimum, ordered by start.
func (w *Workload) ListStalls(minimum time.Duration) (stalls []Stall) {
	operations, names := w.ListOperations(), w.ListPermanentNames()
	slices.SortFunc(operations, func(a, b *history.Operation) int { return cmp.Compare(a.End, b.End) })
	previous := map[string]time.Duration{}
	for _, operation := range operations {
		if operation.Kind != history.Push || operation.Outcome != history.OK || !slices.Contains(names, operation.Name) {
			continue
		}
		if start, found := previous[operation.Name]; found && operation.End-start >= minimum {
			stalls = append(stalls, Stall{operation.Name, w.startedAt.Add(start), operation.End - start})
		}
		previous[operation.Name] = operation.End
	}
	slices.SortFunc(stalls, func(a, b Stall) int { return a.Start.Compare(b.Start) })
	return stalls
}
