package actor

import (
	"cmp"
	"context"
	"errors"

	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// push is the decision on one mutation. It changes the effect builder only in acceptChanges.
type push struct {
	effectBuilder *effectBuilder
	mutation      *actorapi.Mutation
	mutationIndex int
	// store is the effect builder's store with the pushed pack.
	store *odb.Store
	// rejections is nil, or has one reason per update.
	rejections    []string
	rejectedCount int

	landings []model.Landing
	// isFromGit is set if the landings have no options of their own, and so follow the repository's setting.
	isFromGit bool
	// landedPacks hold the objects that the landings have created. In store they follow the
	// pushed pack, unless replacesPushedPack is set. landedBytes is their size.
	landedPacks        []*layer.Pack
	landedBytes        int
	replacesPushedPack bool
	// reducedStore is nil unless pendingPack.IsReduced. It is store without the pushed pack, and ends with any reduced pack.
	reducedStore *odb.Store
	// countsAsLFSUpload is set if accepting the push turns on require_lfs_objects.
	countsAsLFSUpload bool
}

// addPush decides a mutation. The checks that need no objects come first, so that the
// loser of a race costs no indexing.
func (d *effectBuilder) addPush(ctx context.Context, mutationIndex int, mutation *actorapi.Mutation, work *pendingPack) (model.PushResult, error) {
	p := push{effectBuilder: d, mutation: mutation, mutationIndex: mutationIndex, store: d.store}
	p.resolveLandings()
	p.checkCommands()
	if p.isRejected() {
		return p.getResult(), nil
	}
	work, err := p.addPackToStore(ctx, work)
	if err != nil {
		return model.PushResult{}, err
	}
	if work.UnpackError != "" {
		return p.rejectPack(work), nil
	}
	if err := p.computeLandings(ctx, p.addLandedPack); err != nil {
		return model.PushResult{}, err
	}
	return p.decideTargets(ctx, work)
}

// decideTargets applies the rules that need the new values of the updates, and accepts those that remain.
func (p *push) decideTargets(ctx context.Context, work *pendingPack) (model.PushResult, error) {
	changes, err := p.checkTargets(ctx)
	if err != nil {
		return model.PushResult{}, err
	}
	if err := p.chargeChanges(); err != nil {
		return model.PushResult{}, err
	}
	p.checkCreations(changes)
	switch err = p.checkLFSPointers(ctx); {
	case err != nil || p.isRejected():
	case p.isDryRun():
		err = p.measureChanges(ctx, changes, work)
	default:
		err = p.acceptChanges(ctx, changes, work)
	}
	return p.getResult(), err
}

func (p *push) isDryRun() bool { return p.mutation.Landing != nil && p.mutation.Landing.IsDryRun }

// measureChanges is acceptChanges for a dry run, which has one landing. Unless that changes nothing, it
// records what the landing would store, and rejects it.
func (p *push) measureChanges(ctx context.Context, changes []layer.RefChange, work *pendingPack) error {
	d, saved := p.effectBuilder, *p.effectBuilder
	defer func() { *d = saved }()
	if err := p.acceptChanges(ctx, changes, work); err != nil || len(d.effect.Changes) == len(saved.effect.Changes) {
		return err
	}
	landing := &p.landings[0]
	for _, added := range d.effect.AddedPacks[len(saved.effect.AddedPacks):] {
		landing.PackBytes += added.GetSize()
	}
	landing.RefBytes = d.inherited.measureAddedRefs(d.refs)
	p.rejectUpdate(landing.UpdateIndex, protocol.DryRunReason)
	return nil
}

// chargeChanges accounts for the search for conflicting names, and for merging the changes into
// the refs, which happens in checkCreations, in acceptChanges and for the new version.
func (p *push) chargeChanges() error {
	const mergeCount, lookupWorkBytes = 3, 1024
	nameBytes := 0
	for _, update := range p.iterateRemaining {
		nameBytes += len(update.Name)
	}
	updateCount := len(p.mutation.Updates)
	account := p.store.GetAccount()
	return cmp.Or(account.Spend(int64(updateCount*lookupWorkBytes+mergeCount*nameBytes)), account.Charge(mergeCount*p.effectBuilder.refs.EstimateChangeBytes(updateCount, nameBytes)))
}

// addPackToStore adds the pack of work, or the mutation's small pack if work is nil, to p.store.
func (p *push) addPackToStore(ctx context.Context, work *pendingPack) (*pendingPack, error) {
	if work == nil {
		return p.indexSmallPack(ctx, p.mutation.Pack)
	}
	if work.Pack == nil || work.UnpackError != "" {
		return work, nil
	}
	if work.ReducedPack != nil {
		checked, err := p.addStagedPack(ctx, work.ReducedPack, work)
		if checked != work {
			return checked, err
		}
	}
	if work.IsReduced {
		p.reducedStore = p.store
	}
	return p.addStagedPack(ctx, work.Pack, work)
}

// addStagedPack adds a pack of work to p.store. It returns work if that pack is still valid.
func (p *push) addStagedPack(ctx context.Context, staged *layer.Pack, work *pendingPack) (*pendingPack, error) {
	opened, err := p.effectBuilder.host.openPack(ctx, staged)
	if err != nil {
		return nil, err
	}
	p.store = p.store.WithPack(opened)
	return p.effectBuilder.recheckPack(ctx, p.store, work)
}

func (p *push) indexSmallPack(ctx context.Context, data []byte) (*pendingPack, error) {
	if len(data) == 0 {
		return &pendingPack{}, nil
	}
	indexPack := ingest.IndexSmallPack
	if len(p.landings) > 0 || p.effectBuilder.mergesPacks {
		indexPack = ingest.IndexLandingPack
	}
	index, extended, err := indexPack(ctx, p.store, data, p.mutation.AdmittedObjects...)
	switch {
	case errors.Is(err, pack.ErrInvalid):
		return newRejectedPack(err), nil
	case err != nil:
		return nil, err
	}
	p.store = extended
	return &pendingPack{Pack: &layer.Pack{Data: data, Index: index}}, nil
}

func (p *push) rejectPack(work *pendingPack) model.PushResult {
	if !work.LacksObjects || !p.mutation.FromShallow {
		return model.PushResult{UnpackError: work.UnpackError}
	}
	for index := range p.iterateRemaining {
		p.rejectUpdate(index, reasonShallow)
	}
	return p.getResult()
}

// acceptChanges adds the remaining changes to the effect builder. It keeps the pack only if one of them
// needs it, so a rejected push stores no object.
func (p *push) acceptChanges(ctx context.Context, changes []layer.RefChange, work *pendingPack) error {
	d, pushed := p.effectBuilder, work.Pack
	accepted := changes[:0]
	for index, update := range p.iterateRemaining {
		if update.New != update.Old {
			accepted = append(accepted, changes[index])
		}
	}
	needsPack, err := p.needsPushedPack(ctx, accepted)
	if err != nil {
		return err
	}
	if needsPack && pushed != nil {
		if len(pushed.Data) > model.MaxInlinePackBytes {
			pushed = d.newRowPack(pushed.Index, pushed.GetSize(), p.mutationIndex)
		}
		// The pack may have objects that only a rejected update, or no landed commit, reaches.
		d.change.MayLeaveGarbage = d.change.MayLeaveGarbage || p.rejectedCount > 0 || len(p.landedPacks) > 0
		d.addPack(pushed, d.nextOrdinal)
		if work.ReducedPack != nil && len(p.landedPacks) == 0 {
			// The landing has become a fast-forward, so the effect omits the reduced pack.
			packs := p.store.ListPacks()
			p.store = d.store.WithPack(packs[len(packs)-1])
		}
		d.store = p.store
		d.nextOrdinal++
		if len(p.landedPacks) == 0 {
			p.recordCommitDiff(pushed)
		}
	}
	if work.ReducedPack != nil && len(p.landedPacks) > 0 {
		d.change.MayLeaveGarbage = true // The branch may have moved since the pack was reduced.
		d.addPack(work.ReducedPack, d.nextOrdinal)
		d.nextOrdinal++
	}
	for _, landed := range p.landedPacks {
		d.addPack(landed, d.nextOrdinal)
		d.store = p.store
		d.nextOrdinal++
	}
	d.addRefChanges(accepted)
	d.adoptDefaultBranch(accepted, p.mutation.KeepsDefaultBranch)
	d.change.HasLFSUpload = d.change.HasLFSUpload || p.countsAsLFSUpload
	return nil
}

// needsPushedPack reports whether the target of one of changes is not visible without the pushed pack.
func (p *push) needsPushedPack(ctx context.Context, changes []layer.RefChange) (bool, error) {
	if len(p.landedPacks) > 0 {
		return !p.replacesPushedPack, nil
	}
	stored := visibility.NewChecker(ctx, p.effectBuilder.store)
	for _, change := range changes {
		if id := change.Entry.Ref.ID; !id.IsZero() {
			if _, isVisible, err := stored.Find(id); !isVisible {
				return true, err
			}
		}
	}
	return false, nil
}

// recordCommitDiff lets the node answer fetches with the accepted pack, if that is possible.
func (p *push) recordCommitDiff(pushed *layer.Pack) {
	index := p.store.GetNewestIndex()
	if !index.IsCommitDiff() || !pushed.IsInline() {
		return
	}
	position, _ := index.FindFirstCommit()
	if commit := index.GetCommit(position); commit.CountParents() == 1 {
		diff := actorapi.CommitDiff{MutationIndex: p.mutationIndex, Commit: index.GetID(position), Parent: index.GetID(commit.GetParent(0)), Index: pushed.Index}
		p.effectBuilder.commitDiffs = append(p.effectBuilder.commitDiffs, diff)
	}
}

// iterateRemaining yields the updates that have not been rejected.
func (p *push) iterateRemaining(yield func(int, *model.RefUpdate) bool) {
	for index := range p.mutation.Updates {
		if p.isRemaining(index) && !yield(index, &p.mutation.Updates[index]) {
			return
		}
	}
}

func (p *push) isRemaining(index int) bool { return p.rejections == nil || p.rejections[index] == "" }

// rejectUpdate rejects a remaining update, unless reason is empty.
func (p *push) rejectUpdate(index int, reason string) {
	if reason == "" {
		return
	}
	if p.rejections == nil {
		p.rejections = make([]string, len(p.mutation.Updates))
	}
	p.rejections[index] = reason
	p.rejectedCount++
}

// isRejected reports whether no update can be accepted any more.
func (p *push) isRejected() bool {
	return p.rejectedCount == len(p.mutation.Updates) || p.mutation.Atomic && p.rejectedCount > 0
}

func (p *push) getResult() model.PushResult {
	if p.isRejected() {
		for index := range p.iterateRemaining {
			p.rejectUpdate(index, reasonAtomic)
		}
	}
	return model.PushResult{Rejections: p.rejections, Landings: p.listLandings()}
}
