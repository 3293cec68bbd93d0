package actor

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revision"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// ResolveForkPoint implements actorapi.ResolveForkPoint. A fork point that the parent
// does not have gives status.Invalid.
func (h *Host) ResolveForkPoint(ctx context.Context, request *actorapi.ForkPointRequest) (*actorapi.ForkPointResponse, error) {
	*getRequester(ctx) = request.Repo.GetFamilyKey()
	// The unrestricted version bypasses the actor, where no later call can find it.
	parent, err := h.loadVersion(ctx, &request.Repo, new(layer.Layer))
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(parent)
	parent.store = parent.getStore(ctx)
	start, err := parent.findStartRef(ctx, request)
	if err != nil {
		return nil, err
	}
	if isSafe, err := visibility.NewChecker(ctx, parent.store).CanRestrictTo(start.ID); !isSafe {
		return nil, cmp.Or(err, errDanglingHistory)
	}
	changes := []layer.RefChange{{Entry: layer.RefEntry{Ref: start}}}
	defaultBranch, isBranch := strings.CutPrefix(start.Name, protocol.BranchPrefix)
	commit, _ := parent.store.Find(cmp.Or(start.Peeled, start.ID))
	hasCommit := parent.store.GetType(commit) == object.TypeCommit
	if !isBranch {
		// A clone of a fork at a tag should check that commit out.
		defaultBranch = request.Repo.DefaultBranch
		if hasCommit {
			branch := model.Ref{Name: protocol.BranchPrefix + defaultBranch, ID: parent.store.GetID(commit)}
			changes = append(changes, layer.RefChange{Entry: layer.RefEntry{Ref: branch}})
		}
	}
	var tags keptTags
	if request.KeepsTags && hasCommit {
		if tags, err = parent.selectTags(ctx, commit, start.Name); err != nil {
			return nil, err
		}
	}
	d := h.newEffectBuilder(&request.Repo, &version{own: parent.own})
	d.addRefChanges(append(changes, tags.changes...))
	d.effect.CopiedRefs, d.effect.Changes = d.effect.AppendRefEntries(nil), nil // Inherited refs have no event.
	if tags.listPack != nil {
		d.addPack(tags.listPack, d.nextOrdinal)
		d.change.SizeBytes = tags.listPack.GetSize()
	}
	ancestors := request.Repo.Lineage.Ancestors
	lineage := &model.Lineage{Ancestors: ancestors, RestrictedCount: len(ancestors), Root: &start.ID, TagList: tags.list}
	change := model.Change{EffectID: d.effect.ID, SizeBytes: d.change.SizeBytes, Lineage: lineage}
	change.CopiedBytes = change.SizeBytes
	addCopiedRefBytes(&change, new(inheritance).measureAddedRefs(d.refs))
	if hasCommit {
		change.ForkPoint = new(parent.store.GetID(commit))
	}
	return &actorapi.ForkPointResponse{
		Effect:        layer.Encode(&d.effect),
		Change:        change,
		DefaultBranch: defaultBranch,
	}, nil
}

// FindForkPoint returns the commit at which the first existing default branch of a fork started, or nil. refs belongs to state.
func FindForkPoint(state *model.RepoState, refs layer.Refs) *object.ID {
	if state.Seq > 0 {
		return state.ForkPoint
	}
	for _, branch := range append(slices.Clip(state.ForkBranches), state.DefaultBranch) {
		if inherited, found := refs.Find(protocol.BranchPrefix + branch); found {
			return &inherited.ID
		}
	}
	return nil
}

// findStartRef returns the one ref from which everything in the fork is reachable.
func (v *version) findStartRef(ctx context.Context, request *actorapi.ForkPointRequest) (model.Ref, error) {
	if request.Commit != "" {
		id, err := request.Repo.Format.ParseID([]byte(request.Commit))
		if err != nil {
			return model.Ref{}, status.Errorf(status.Invalid, "commit: %v", err)
		}
		name, err := parseStartRefName(request)
		if err != nil {
			return model.Ref{}, err
		}
		return v.newStartRef(ctx, name, id)
	}
	resolver := revision.Resolver{Store: v.store, Visibility: visibility.NewChecker(ctx, v.store), Refs: v.refs, DefaultBranch: request.Repo.DefaultBranch}
	ref, err := resolver.ResolveUnambiguous(request.Ref)
	if err != nil {
		return ref, revision.DescribeInvalid("ref", err)
	}
	if ref.Name != "" {
		return ref, nil
	}
	location, err := v.store.Locate(ref.ID)
	if err == nil {
		location, err = revwalk.NewWalker(v.store, revwalk.NewContextMonitor(ctx)).Peel(location, new(revwalk.Set))
	}
	if err != nil {
		return ref, err
	}
	return v.newStartRef(ctx, protocol.BranchPrefix+request.Repo.DefaultBranch, v.store.GetID(location))
}

// parseStartRefName returns the full name of the ref at request.Commit. As in `git branch NAME COMMIT`, request.Ref
// is created and not looked up, so the parent's refs cannot change its meaning.
func parseStartRefName(request *actorapi.ForkPointRequest) (string, error) {
	name := request.Ref
	if name == "" { // Every fork inherits this name, even if a new ref could not have it.
		return protocol.BranchPrefix + request.Repo.DefaultBranch, nil
	}
	if !strings.HasPrefix(name, "refs/") {
		name = protocol.BranchPrefix + name
	}
	if strings.HasPrefix(name, protocol.LandingPrefix) {
		return "", status.Errorf(status.Invalid, "ref %.200q is reserved for landings", name)
	}
	if err := protocol.ValidateNewRefName(name); err != nil {
		return "", status.Errorf(status.Invalid, "%v", err)
	}
	return name, nil
}

// newStartRef returns the ref name at the commit id.
func (v *version) newStartRef(ctx context.Context, name string, id object.ID) (model.Ref, error) {
	location, found, err := visibility.NewChecker(ctx, v.store).Find(id)
	if err != nil {
		return model.Ref{}, err
	}
	if !found || v.store.GetType(location) != object.TypeCommit {
		return model.Ref{}, status.Errorf(status.Invalid, "%s is not a commit of the parent repository", v.store.GetFormat().AppendHex(nil, id))
	}
	return model.Ref{Name: name, ID: id}, nil
}
