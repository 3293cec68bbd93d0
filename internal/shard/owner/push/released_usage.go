package push

import (
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// This file corrects model.Repository.SumUsage for the forks of earlier releases, which a backup can also bring back.

func (l Leader) measureInherited(repository *model.Repository) (*actorapi.InheritedSizes, error) {
	return kernel.CallActor(l.Context, l.Leader, repository.State.ID, actorapi.MeasureInherited, &actorapi.ListRefsRequest{Repo: repository.GetActorState()})
}

// measureUncreditedTags returns the part of refBytes that a keep_tags fork has inherited before cluster version 4.
func (l Leader) measureUncreditedTags(repository *model.Repository, refBytes int64) (int64, error) {
	if refBytes == 0 || repository.State.Lineage.TagList == nil || repository.CopiedRefBytes != 0 {
		return 0, nil
	}
	sizes, err := l.measureInherited(repository)
	if err != nil {
		return 0, err
	}
	return sizes.KeptTagBytes, nil
}

// creditEarlierCopies precedes batch. It exempts the copies of a flattening before cluster version 3 from the quota,
// and returns the resulting record. See journal/bugs/quota-of-old-copies.md.
func (l Leader) creditEarlierCopies(repository *model.Repository, batch []*QueuedWrite) (*model.Repository, error) {
	if repository.GetMaxUncreditedBytes() == 0 {
		return repository, nil
	}
	id := repository.State.ID
	sizes, err := l.measureInherited(repository)
	if err != nil {
		return nil, err
	}
	// A merge may have added pushes to the copied packs, so the credit is at most the size of the layers that left the lineage.
	creditBytes := min(sizes.CopiedPackBytes, repository.InheritedBytes-sizes.InheritedPackBytes)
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
