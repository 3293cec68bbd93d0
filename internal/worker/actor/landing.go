package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/merge"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

const (
	// maxLandings bounds the landings of one push.
	maxLandings = 16
	// maxLandedBytes bounds the packs that the landings of one push build. They travel inside the effect.
	maxLandedBytes = model.MaxRowPackBytes
	// maxBatchLandedBytes keeps the effect of many such pushes well below the limit of a log entry.
	maxBatchLandedBytes = 8 * maxLandedBytes
	// A landed pack has copies in the version, the effect and the response.
	landedPackCopyCount = 3
	// mergeIdentity is the author and committer of the merge commit of a Git client's landing.
	mergeIdentity = "gitfleet <gitfleet@localhost>"
)

var errLandedBytes = merge.NewLimitRefusal("the merged files, directories and commits need more than %d compressed bytes; merge with git and push", maxLandedBytes)

type workspaceConsumer func(context.Context, *merge.Workspace) error

// A landing becomes an ordinary update of its branch in two steps, so every rule of a push applies
// to it: resolveLandings sets its name and old id, and computeLandings its new id.

// resolveLandings replaces p.mutation by a copy in which each landing names its branch.
func (p *push) resolveLandings() {
	if !slices.ContainsFunc(p.mutation.Updates, protocol.IsLanding) {
		return
	}
	p.store = p.store.WithLookupCache()
	p.effectBuilder.store = p.store
	p.mutation = new(*p.mutation)
	p.mutation.Updates = slices.Clone(p.mutation.Updates)
	if p.isFromGit = p.mutation.Landing == nil; p.isFromGit {
		p.mutation.Landing = &model.LandingOptions{Strategy: model.StrategyMerge}
		if p.effectBuilder.state.Landing == model.LandingRebase {
			p.mutation.Landing.Strategy = model.StrategyRebase
		}
	}
	for index, update := range p.iterateRemaining {
		switch {
		case !protocol.IsLanding(*update):
		case p.isFromGit && protocol.ResolveLandingBranch(*update, "") == protocol.BranchPrefix:
			// A resent push would land again if the default branch had changed.
			p.rejectUpdate(index, "name the branch instead of HEAD, as in "+protocol.LandingPrefix+p.effectBuilder.state.DefaultBranch)
		case len(p.landings) == maxLandings:
			p.rejectUpdate(index, fmt.Sprintf("limit exceeded: a push has at most %d landings", maxLandings))
		default:
			branch := protocol.ResolveLandingBranch(*update, p.effectBuilder.state.DefaultBranch)
			tip, _ := p.effectBuilder.refs.Find(branch)
			update.Name, update.Old = branch, cmp.Or(p.mutation.Landing.ExpectedTip, tip.ID)
			p.landings = append(p.landings, model.Landing{UpdateIndex: index, Old: tip.ID, New: tip.ID})
		}
	}
}

// computeLandings builds the new tip of each remaining landing, or rejects it. It passes the new objects of each to useObjects.
func (p *push) computeLandings(ctx context.Context, useObjects workspaceConsumer) error {
	for index := range p.landings {
		landing := &p.landings[index]
		if !p.isRemaining(landing.UpdateIndex) {
			continue
		}
		update := &p.mutation.Updates[landing.UpdateIndex]
		reason, err := p.checkTarget(ctx, &model.Ref{Name: update.Name, ID: update.New}, object.ID{})
		if update.Old.IsZero() && p.mutation.Landing.RequiresBranch {
			reason = protocol.MissingBranchReason
		}
		p.rejectUpdate(landing.UpdateIndex, reason)
		if err == nil && reason == "" && !update.Old.IsZero() {
			if err = p.computeLanding(ctx, update, useObjects); err == nil {
				landing.Commit, err = p.describeLandedCommit(update)
			}
		}
		if refusal, isRefusal := errors.AsType[*merge.Refusal](err); isRefusal {
			landing.IsUnmergeable, landing.Conflicts = !refusal.IsLimit, refusal.Conflicts
			p.rejectUpdate(landing.UpdateIndex, protocol.DescribeConflicts(refusal.Reason, refusal.Conflicts))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// describeLandedCommit returns model.Landing.Commit for the computed landing update.
func (p *push) describeLandedCommit(update *model.RefUpdate) (*model.LandedCommit, error) {
	if len(p.mutation.Landing.CopiedPaths) == 0 || update.New == update.Old {
		return nil, nil
	}
	_, content, err := p.store.ReadObject(update.New)
	if err != nil {
		return nil, err
	}
	commit, err := p.store.GetFormat().ParseCommit(content)
	if err != nil {
		return nil, err
	}
	return &model.LandedCommit{
		Tree: commit.Tree, AuthorTime: commit.Author.GetTimestamp().Format(time.RFC3339), CommitterTime: commit.Committer.GetTimestamp().Format(time.RFC3339),
	}, nil
}

// listLandings returns the outcome of each landing once the push is decided.
func (p *push) listLandings() []model.Landing {
	for index, landing := range p.landings {
		if p.isRemaining(landing.UpdateIndex) {
			p.landings[index].New = p.mutation.Updates[landing.UpdateIndex].New
		}
	}
	return p.landings
}

// computeLanding replaces update.New, the source commit, by the new tip.
func (p *push) computeLanding(ctx context.Context, update *model.RefUpdate, useObjects workspaceConsumer) (err error) {
	tip, tipErr := p.store.Locate(update.Old)
	source, sourceErr := p.store.Locate(update.New)
	if err := cmp.Or(tipErr, sourceErr); err != nil {
		return err
	}
	workspace := merge.NewWorkspace(ctx, p.store)
	defer workspace.Release()
	workspace.CopiedPaths, workspace.OverwritesPaths = p.mutation.Landing.CopiedPaths, p.mutation.Landing.OverwritesPaths
	workspace.KeptModePaths = p.mutation.Landing.KeptModePaths
	update.New, err = p.applyStrategy(ctx, workspace, update.Name, tip, source)
	if err != nil {
		return err
	}
	return useObjects(ctx, workspace)
}

// applyStrategy returns the new tip of branch.
func (p *push) applyStrategy(ctx context.Context, workspace *merge.Workspace, branch string, tip, source odb.Location) (object.ID, error) {
	options, walker := p.mutation.Landing, p.newWalker(ctx)
	if !p.isFromGit && (options.Strategy == model.StrategyMerge || options.Strategy == model.StrategySquash) {
		return workspace.CommitMerge(tip, source, options.Strategy == model.StrategySquash, options.Signature, options.Message)
	}
	if isFastForward, err := p.isFastForward(ctx, workspace, tip, source); isFastForward || err != nil {
		return p.store.GetID(source), err
	}
	if options.Strategy == model.StrategyFastForward {
		if isMerged, err := walker.HasAncestor(tip, source); isMerged || err != nil {
			return p.store.GetID(tip), err
		}
		return object.ID{}, &merge.Refusal{Reason: protocol.NonFastForwardReason}
	}
	history, err := p.effectBuilder.histories.advanceHistory(p.store, walker, branch, tip)
	if err != nil {
		return object.ID{}, err
	}
	if options.Strategy == model.StrategyRebase {
		return workspace.Rebase(history, tip, source, time.UnixMilli(p.effectBuilder.effect.Time))
	}
	signature, message := p.describeMergeCommit(branch, source)
	return workspace.LandByMerge(history, tip, source, signature, message)
}

// describeMergeCommit returns the author and the message of the merge commit of a Git client's landing.
func (p *push) describeMergeCommit(branch string, source odb.Location) (signature, message string) {
	return fmt.Sprintf("%s %d +0000", mergeIdentity, time.UnixMilli(p.effectBuilder.effect.Time).Unix()),
		fmt.Sprintf("Merge commit '%s' into %s", p.store.GetID(source), strings.TrimPrefix(branch, protocol.BranchPrefix))
}

// isFastForward reports whether the branch moves from tip to source.
func (p *push) isFastForward(ctx context.Context, workspace *merge.Workspace, tip, source odb.Location) (bool, error) {
	switch distance := int(p.store.GetCommit(source).Generation) - int(p.store.GetCommit(tip).Generation); {
	case distance < 1 || distance > 1 && len(p.mutation.Landing.CopiedPaths) > 0:
		return false, nil
	case p.isFromGit && p.mutation.Landing.Strategy == model.StrategyRebase:
		// A merge of the tip can bring in the original of a replayed commit, and with it a change that was reverted.
		return workspace.IsLinearExtension(tip, source)
	}
	return p.newWalker(ctx).HasAncestor(source, tip)
}

// addLandedPack packs the commits of workspace and validates them like a pushed pack.
func (p *push) addLandedPack(ctx context.Context, workspace *merge.Workspace) error {
	if p.effectBuilder.landedBytes > maxBatchLandedBytes {
		return &merge.Refusal{Reason: protocol.BatchLimitReason, IsLimit: true}
	}
	data, stored, err := p.buildLandedPack(workspace)
	if errors.Is(err, merge.ErrPackTooLarge) {
		return errLandedBytes
	}
	if data == nil || err != nil {
		return err
	}
	if err := p.checkReducedPack(workspace); err != nil {
		return err
	}
	if p.mutation.Landing.SharesParent() && p.mutation.Landing.Strategy != model.StrategyMerge {
		return &merge.Refusal{Reason: protocol.CannotShareReason} // The parent's layers have the replaced commits.
	}
	if err := stored.GetAccount().Charge(landedPackCopyCount * int64(len(data))); err != nil {
		return err
	}
	index, extended, err := ingest.IndexLandingPack(ctx, stored, data, p.mutation.AdmittedObjects...)
	if errors.Is(err, pack.ErrInvalid) {
		reason, _, _ := strings.Cut(err.Error(), "\n")
		return &merge.Refusal{Reason: "the merged result was refused: " + reason}
	}
	if err != nil {
		return err
	}
	p.landedPacks = append(p.landedPacks, &layer.Pack{Data: data, Index: index})
	p.landedBytes += len(data)
	p.effectBuilder.landedBytes += len(data)
	p.replacesPushedPack = len(stored.ListPacks()) < len(p.store.ListPacks())
	if p.replacesPushedPack {
		p.store.EvictNewestPack()
	}
	stored.EvictBases(extended.GetNewestIndex(), true)
	p.store = extended
	return nil
}

// buildLandedPack returns the pack of the commits of workspace, and the store that it extends. Where it can, it
// copies what they need of the pushed pack, so that commits that were replaced or sent again are not stored.
func (p *push) buildLandedPack(workspace *merge.Workspace) (data []byte, stored *odb.Store, err error) {
	stored = cmp.Or(p.reducedStore, p.store)
	if p.reducedStore == nil && len(p.mutation.Updates) == 1 && (p.isFromGit || p.mutation.Landing.Strategy != model.StrategyMerge) {
		data, err = workspace.BuildPack(p.effectBuilder.store, model.MaxInlinePackBytes)
		if !errors.Is(err, merge.ErrPackTooLarge) {
			return data, p.effectBuilder.store, err
		}
		if p.mutation.Landing.HidesReplacedCommits {
			return nil, nil, &merge.Refusal{Reason: protocol.UnreducedPackReason, IsLimit: true}
		}
	}
	data, err = workspace.BuildPack(stored, maxLandedBytes-p.landedBytes)
	return data, stored, err
}
