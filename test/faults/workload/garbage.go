package workload

import (
	"context"
	"sync"

	"gitfleet/api"
	"gitfleet/test/faults/history"
)

// collectGarbage force-pushes a commit away and collects it, in the repository that stored it or in a
// fork that inherits it. An earlier fork must keep the commit, and a later one must not get it. The
// other actions use these repositories only afterwards, because they expect former tips to stay.
func (s *session) collectGarbage() {
	if s.rollback.Load() != nil {
		return
	}
	parent, _ := s.createRepository(history.Operation{Kind: history.Create, Name: s.generateName("collected")})
	if parent == nil {
		return
	}
	defer s.addTemporary(parent)
	if s.pushCommit(parent, false) == nil {
		return
	}
	mistake := s.pushCommit(parent, false)
	if mistake == nil {
		return
	}
	var earlier *repository
	if s.random.IntN(2) == 0 {
		earlier = s.forkRepository(parent, history.Operation{Name: s.generateName("fork")})
		defer s.addTemporary(earlier)
	}
	target := parent
	if s.random.IntN(2) == 0 {
		target = s.forkRepository(parent, history.Operation{Name: s.generateName("collected")})
		defer s.addTemporary(target)
	}
	if target == nil || !s.removeCommit(target, mistake) {
		return
	}
	later := s.forkRepository(target, history.Operation{Name: s.generateName("fork")})
	defer s.addTemporary(later)
	s.checkCollectedCommit(target, mistake)
	s.checkCollectedCommit(later, mistake)
	s.checkObjectSearch(mistake, parent, earlier)
	s.deleteRepository(parent)
	for _, fork := range []*repository{earlier, later} {
		if fork != nil {
			s.cloneMainBranch(fork)
		}
	}
}

// pushCommit returns the new tip of the main branch, or nil unless the push is acknowledged.
func (s *session) pushCommit(target *repository, isForced bool) *commit {
	fileBytes := []int{smallFileBytes, smallFileBytes, rowFileBytes, largeFileBytes}[s.random.IntN(4)]
	if s.sendPush(target, s.pickEndpoint(), pushOptions{refs: []int{mainRef}, fileBytes: fileBytes, isForced: isForced}).Outcome != history.OK {
		return nil
	}
	return target.sent.pickRecent(s.random, 1)
}

// removeCommit replaces mistake, the tip of the main branch, and reports whether a collection has then succeeded beside another push.
func (s *session) removeCommit(target *repository, mistake *commit) bool {
	tip := s.pushCommit(target, true)
	admin, err := s.newClient(s.config.AdminToken)
	if tip == nil || tip.parent == mistake || err != nil {
		return false
	}
	defer admin.CloseIdleConnections()
	var pushes sync.WaitGroup
	defer pushes.Wait()
	racer := s.newSession(s.ctx)
	pushes.Go(func() { racer.pushCommit(target, false) })
	ctx, cancel := context.WithTimeout(s.ctx, retryTimeout)
	defer cancel()
	_, err = admin.CollectGarbage(ctx, target.name, api.GarbageCollectionRequest{Prune: api.PruneNow})
	if err != nil {
		s.deleteRepository(target) // The collection may still run, and remove what other actions expect.
	}
	return err == nil
}

// checkCollectedCommit records a defect if target, which may be nil, serves collected.
func (s *session) checkCollectedCommit(target *repository, collected *commit) {
	if target == nil {
		return
	}
	endpoint := s.pickEndpoint()
	operation := s.beginOperation(history.Probe, target, endpoint)
	refs, err := probeByFetch(target.getRemote(endpoint), collected.id)
	operation.Commit, operation.Refs = collected.id.String(), convertRefs(refs)
	if err == nil {
		operation.Defect = "the commit is readable after its collection"
	} else if missingPattern.MatchString(err.Error()) {
		operation.Outcome = history.MissingObject
	}
	s.recordOperation(operation, err)
}

// cloneMainBranch fetches and checks each commit of the main branch.
func (s *session) cloneMainBranch(target *repository) {
	for tip := s.readTip(target, s.pickEndpoint()); tip != nil; tip = tip.parent {
		s.fetchCommit(target, s.pickEndpoint(), mainRef, tip, nil)
	}
}
