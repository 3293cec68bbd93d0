package owner

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// minExtentCopyCount members store an extent before it is published.
const minExtentCopyCount = 2

// stage is a large push or compaction whose extents are written and replicated outside the log.
type stage struct {
	leader   leader
	nonce    uint64
	id       model.UploadID
	repo     model.RepoID
	released chan struct{}

	// built is closed once extents and pendingPack are set.
	built       chan struct{}
	extents     []model.Extent
	pendingPack []byte
	// holders has a key for each node on which every extent is durable.
	holders sync.Map
	// awaitingPush is set between the end of an upload and the push that claims it.
	awaitingPush atomic.Bool
}

// openStage commits a new stage. The caller releases it.
func (l leader) openStage(repo model.RepoID) (*stage, error) {
	s := &stage{leader: l, nonce: rand.Uint64() | 1, repo: repo, released: make(chan struct{}), built: make(chan struct{})}
	l.shard.activeStages.Store(s.nonce, s)
	outcome, err := l.propose(&catalog.Command{OpenStage: s.nonce})
	if err != nil {
		s.release()
		return nil, err
	}
	s.id = model.UploadID{Shard: l.shard.id, Index: outcome.Index, Nonce: s.nonce}
	return s, nil
}

func (s *stage) newRequest(repository *model.Repository) *actorapi.StageRequest {
	config := &s.leader.service.config
	return &actorapi.StageRequest{
		Repo: repository.GetActorState(), Stage: s.id, ClusterVersion: config.Directory.GetClusterVersion(),
		SizeBytes: repository.SizeBytes, CopiedBytes: repository.CopiedBytes, CopiedRefBytes: repository.CopiedRefBytes,
		HasSeparateRefCredit: repository.HasSeparateRefCredit, MaxBytes: cmp.Or(repository.MaxBytes, config.MaxRepositoryBytes),
	}
}

// release lets maintenance discard the stage, unless a commit has closed it.
func (s *stage) release() {
	close(s.released)
	s.leader.shard.activeStages.Delete(s.nonce)
	s.leader.shard.observer.maintenanceSignal.Notify()
}

// buildAndReplicate runs build, which writes the stage's extents on this node, and returns
// once a quorum holds them. The other replicas copy spool, if it is set, while build runs.
func (s *stage) buildAndReplicate(ctx context.Context, spool *model.Extent, build func() (*actorapi.StageResponse, error)) (*actorapi.StageResponse, error) {
	self, membership := s.leader.service.config.Network.Self(), s.leader.group.GetStatus()
	peers := slices.DeleteFunc(slices.Concat(membership.Voters, membership.Learners), func(node model.NodeID) bool { return node == self })
	copyErrors := make(chan error, len(peers))
	copying, stopCopying := context.WithCancel(s.leader.ctx)
	var copies sync.WaitGroup
	for _, peer := range peers {
		copies.Go(func() { copyErrors <- s.copyTo(copying, peer, spool) })
	}
	go func() {
		defer stopCopying()
		copies.Wait()
	}()
	response, err := build()
	if err != nil || len(response.PendingPack) == 0 {
		stopCopying() // The spool may still grow for long.
		return response, err
	}
	s.extents, s.pendingPack = response.Extents, response.PendingPack
	s.holders.Store(self, nil)
	failpoint.WaitIfHeld(failpoint.Replicating)
	close(s.built)

	var failures error
	for remaining := len(peers); !s.hasQuorum(membership); remaining-- {
		if remaining == 0 {
			return nil, status.Errorf(status.Unavailable, "too few replicas of shard %d stored the pack: %v", s.id.Shard, failures)
		}
		select {
		case err := <-copyErrors:
			failures = errors.Join(failures, err)
		case <-ctx.Done():
			return nil, status.Errorf(status.Unavailable, "replicate the pack: %v", context.Cause(ctx))
		}
	}
	return response, nil
}

// copyTo stores the extents on node. It may outlive the request, which needs only a quorum.
func (s *stage) copyTo(ctx context.Context, node model.NodeID, spool *model.Extent) error {
	network := s.leader.service.config.Network
	if spool != nil {
		// After a failure, the loop below copies the pack from this node instead.
		_, _ = replica.PullExtent.Call(ctx, network.Peer(node), &replica.PullExtentCall{ID: s.id.NewExtentID(0), Source: *spool, Repo: s.repo})
	}
	select {
	case <-s.built:
	case <-s.released:
		return nil // If the extents were published, the replica fetches what it lacks.
	}
	for _, extent := range s.extents {
		extent.Node = network.Self()
		if _, err := replica.PullExtent.Call(ctx, network.Peer(node), &replica.PullExtentCall{ID: extent.ID, Source: extent, Repo: s.repo}); err != nil {
			return err
		}
	}
	s.holders.Store(node, nil)
	return nil
}

// hasQuorum reports whether enough members hold the extents. Learners count, because GuardMembership
// precedes their removal too. So the replacement of a dead voter stands in for a full one.
func (s *stage) hasQuorum(membership multiraft.Status) bool {
	holderCount := 0
	for _, member := range slices.Concat(membership.Voters, membership.Learners) {
		if _, found := s.holders.Load(member); found {
			holderCount++
		}
	}
	return holderCount >= min(minExtentCopyCount, len(membership.Voters))
}
