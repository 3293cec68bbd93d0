package push

import (
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// creditEarlierCopies precedes batch. It exempts the copies of a flattening before cluster version 3 from the quota,
// and returns the resulting record. See journal/bugs/quota-of-old-copies.md.
func (l Leader) creditEarlierCopies(repository *model.Repository, batch []*QueuedWrite) (*model.Repository, error) {
	if repository.GetMaxUncreditedBytes() == 0 {
		return repository, nil
	}
	id := repository.State.ID
	packs, err := kernel.CallActor(l.Context, l.Leader, id, actorapi.MeasureCopiedPacks, &actorapi.StageRequest{Repo: repository.GetActorState()})
	if err != nil {
		return nil, err
	}
	// A merge may have added pushes to the copied packs, so the credit is at most the size of the layers that left the lineage.
	creditBytes := min(packs.CopiedBytes, repository.InheritedBytes-packs.InheritedBytes)
	if creditBytes <= 0 {
		return repository, nil
	}
	if _, err := l.Propose(&catalog.Command{CreditCopies: &catalog.CopyCredit{Repo: id, CopiedBytes: creditBytes}}); err != nil {
		return nil, status.Errorf(status.Unavailable, "exempt the copies of repository %s from its quota: %v", id, err)
	}
	if slices.ContainsFunc(batch, func(write *QueuedWrite) bool { return write.Call == nil }) {
		return nil, status.Errorf(status.Unavailable, "the packs of repository %s were rewritten without the size of its copies", id)
	}
	credited := *repository
	credited.CopiedBytes = creditBytes
	return &credited, nil
}
