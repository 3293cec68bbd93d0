package extents

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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

// Stage is a large push or compaction whose extents are written and replicated outside the log.
type Stage struct {
	leader   Leader
	nonce    uint64
	ID       model.UploadID
	repo     model.RepoID
	released chan struct{}
	// MinFreeBytes, unless it is 0, replaces diskspace.MinForExtents for the extents. It is set before BuildAndReplicate.
	MinFreeBytes int64

	// built is closed once extents and PendingPack are set.
	built       chan struct{}
	Extents     []model.Extent
	PendingPack []byte
	// holders has a key for each node on which every extent is durable.
	holders sync.Map
	// awaitingPush is set between the end of an upload and the push that claims it.
	awaitingPush atomic.Bool
}

// OpenStage commits a new stage. The caller releases it.
func (l Leader) OpenStage(repo model.RepoID) (*Stage, error) {
	s := &Stage{leader: l, nonce: rand.Uint64() | 1, repo: repo, released: make(chan struct{}), built: make(chan struct{})}
	l.State.activeStages.Store(s.nonce, s)
	outcome, err := l.Propose(&catalog.Command{OpenStage: s.nonce})
	if err != nil {
		s.Release()
		return nil, err
	}
	s.ID = model.UploadID{Shard: l.ShardID, Index: outcome.Index, Nonce: s.nonce}
	return s, nil
}

func (s *Stage) NewRequest(repository *model.Repository) *actorapi.StageRequest {
	config := s.leader.Config
	return &actorapi.StageRequest{
		Repo: repository.GetActorState(), Stage: s.ID, ClusterVersion: config.Directory.GetClusterVersion(),
		SizeBytes: repository.SizeBytes, CopiedBytes: repository.CopiedBytes, CopiedRefBytes: repository.CopiedRefBytes,
		HasSeparateRefCredit: repository.HasSeparateRefCredit, MaxBytes: cmp.Or(repository.MaxBytes, config.MaxRepositoryBytes),
	}
}

// Release lets maintenance discard the stage, unless a commit has closed it.
func (s *Stage) Release() {
	close(s.released)
	s.leader.State.activeStages.Delete(s.nonce)
	s.leader.MaintenanceSignal.Notify()
}

// BuildAndReplicate runs build, which writes the stage's extents on this node, and returns
// once a quorum holds them. The other replicas copy spool, if it is set, while build runs.
func (s *Stage) BuildAndReplicate(ctx context.Context, spool *model.Extent, build func() (*actorapi.StageResponse, error)) (*actorapi.StageResponse, error) {
	if s.MinFreeBytes != 0 {
		defer s.leader.Config.Replicas.SetStageWatermark(s.ID, s.MinFreeBytes)()
	}
	self, membership := s.leader.Config.Network.Self(), s.leader.Group.GetStatus()
	peers := slices.DeleteFunc(slices.Concat(membership.Voters, membership.Learners), func(node model.NodeID) bool { return node == self })
	copyErrors := make(chan error, len(peers))
	copying, stopCopying := context.WithCancel(s.leader.Context)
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
	s.Extents, s.PendingPack = response.Extents, response.PendingPack
	s.holders.Store(self, nil)
	failpoint.WaitIfHeld(failpoint.Replicating)
	close(s.built)

	var failures error
	for remaining := len(peers); !s.HasQuorum(membership); remaining-- {
		if remaining == 0 {
			return nil, status.Errorf(status.Unavailable, "too few replicas of shard %d stored the pack: %v", s.ID.Shard, failures)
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
func (s *Stage) copyTo(ctx context.Context, node model.NodeID, spool *model.Extent) error {
	network := s.leader.Config.Network
	if spool != nil {
		// After a failure, the loop below copies the pack from this node instead.
		_, _ = replica.PullExtent.Call(ctx, network.Peer(node), &replica.PullExtentCall{ID: s.ID.NewExtentID(0), Source: *spool, Repo: s.repo})
	}
	select {
	case <-s.built:
	case <-s.released:
		return nil // If the extents were published, the replica fetches what it lacks.
	}
	for _, extent := range s.Extents {
		extent.Node = network.Self()
		if _, err := replica.PullExtent.Call(ctx, network.Peer(node), &replica.PullExtentCall{ID: extent.ID, Source: extent, Repo: s.repo, MinFreeBytes: s.MinFreeBytes}); err != nil {
			return err
		}
	}
	s.holders.Store(node, nil)
	return nil
}

// HasQuorum reports whether enough members hold the extents. Learners count, because GuardMembership
// precedes their removal too. So the replacement of a dead voter stands in for a full one.
func (s *Stage) HasQuorum(membership multiraft.Status) bool {
	holderCount := 0
	for _, member := range slices.Concat(membership.Voters, membership.Learners) {
		if _, found := s.holders.Load(member); found {
			holderCount++
		}
	}
	return holderCount >= min(minExtentCopyCount, len(membership.Voters))
}

// AwaitClaim releases the finished upload s unless ClaimUpload is called in time with the nonce that it returns.
func (s *Stage) AwaitClaim() (nonce uint64) {
	s.awaitingPush.Store(true)
	time.AfterFunc(uploadClaimTimeout, func() {
		if s.awaitingPush.CompareAndSwap(true, false) {
			s.Release()
		}
	})
	return s.nonce
}

func (l Leader) DiscardStages() error {
	stages, err := replica.QueryCatalog(l.Replica, (*catalog.Catalog).ListStages)
	for index, nonce := range stages {
		if _, isActive := l.State.activeStages.Load(nonce); !isActive && err == nil {
			_, err = l.Propose(&catalog.Command{DiscardStage: index})
		}
	}
	return err
}

// uploadClaimTimeout is how long a finished upload waits for the push that publishes it.
const uploadClaimTimeout = 15 * time.Second

// ClaimUpload hands a finished upload to the one push that publishes it.
func (l Leader) ClaimUpload(nonce uint64, repo model.RepoID) (*Stage, error) {
	if value, found := l.State.activeStages.Load(nonce); found {
		if s := value.(*Stage); s.repo == repo && s.awaitingPush.CompareAndSwap(true, false) {
			return s, nil
		}
	}
	return nil, status.Errorf(status.Unavailable, "the owner no longer holds upload %x", nonce)
}
