package actor

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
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
	selectStart := parent.selectOneRef
	if len(request.Refs) > 0 {
		selectStart = parent.selectListedRefs
	}
	start, err := selectStart(ctx, request)
	if err == nil && request.ForkPoint != "" {
		start.forkPoint, err = parent.findReachedCommit(ctx, request.ForkPoint, start.tips)
	}
	if err != nil {
		return nil, err
	}
	if isSafe, err := visibility.NewChecker(ctx, parent.store).CanRestrictTo(start.root, start.tips...); !isSafe {
		return nil, cmp.Or(err, errDanglingHistory)
	}
	d := h.newEffectBuilder(&request.Repo, &version{own: parent.own})
	d.addRefChanges(start.changes)
	d.effect.CopiedRefs, d.effect.Changes = d.effect.AppendRefEntries(nil), nil // Inherited refs have no event.
	if start.listPack != nil {
		d.addPack(start.listPack, d.nextOrdinal)
		d.change.SizeBytes = start.listPack.GetSize()
	}
	ancestors := request.Repo.Lineage.Ancestors
	lineage := &model.Lineage{Ancestors: ancestors, RestrictedCount: len(ancestors), Root: &start.root, TagList: start.list}
	change := model.Change{EffectID: d.effect.ID, SizeBytes: d.change.SizeBytes, Lineage: lineage, ForkPoint: start.forkPoint}
	change.CopiedBytes = change.SizeBytes
	addCopiedRefBytes(&change, new(inheritance).measureAddedRefs(d.refs))
	return &actorapi.ForkPointResponse{
		Effect:        layer.Encode(&d.effect),
		Change:        change,
		DefaultBranch: start.defaultBranch,
	}, nil
}

// forkStart is the first state of a restricted fork. Its keptTags has all its refs.
type forkStart struct {
	keptTags
	root          object.ID
	defaultBranch string
	// tips has commits that reach every commit of the fork. forkPoint is nil if there is none.
	tips      []odb.Location
	forkPoint *object.ID
}

// selectOneRef returns the start of a fork at request.Ref or request.Commit.
func (v *version) selectOneRef(ctx context.Context, request *actorapi.ForkPointRequest) (*forkStart, error) {
	ref, err := v.findStartRef(ctx, request)
	if err != nil {
		return nil, err
	}
	changes := []layer.RefChange{{Entry: layer.RefEntry{Ref: ref}}}
	branch, isBranch := strings.CutPrefix(ref.Name, protocol.BranchPrefix)
	start := &forkStart{root: ref.ID, defaultBranch: request.Repo.DefaultBranch}
	if isBranch {
		start.defaultBranch = branch
	}
	if commit, _ := v.store.Find(cmp.Or(ref.Peeled, ref.ID)); v.store.GetType(commit) == object.TypeCommit {
		start.tips, start.forkPoint = []odb.Location{commit}, new(v.store.GetID(commit))
		if !isBranch { // A clone of a fork at a tag should check that commit out.
			head := model.Ref{Name: protocol.BranchPrefix + start.defaultBranch, ID: *start.forkPoint}
			changes = append(changes, layer.RefChange{Entry: layer.RefEntry{Ref: head}})
		}
		if request.KeepsTags {
			start.keptTags, err = v.selectTags(ctx, commit, ref.Name)
		}
	}
	start.changes = append(changes, start.changes...)
	return start, err
}

// findReachedCommit returns the commit with the id text, which tips must reach.
func (v *version) findReachedCommit(ctx context.Context, text string, tips []odb.Location) (*object.ID, error) {
	id, err := v.store.GetFormat().ParseID([]byte(text))
	if err != nil {
		return nil, status.Errorf(status.Invalid, "fork_point: %v", err)
	}
	if location, found := v.store.Find(id); found && v.store.GetType(location) == object.TypeCommit {
		var unreached revwalk.Set
		unreached.Add(location)
		if err := revwalk.NewWalker(v.store, revwalk.NewContextMonitor(ctx)).RemoveAncestors(&unreached, tips...); err != nil || unreached.Len() == 0 {
			return &id, err
		}
	}
	return nil, status.Errorf(status.Invalid, "fork_point %s is not a commit in the history of the fork's refs", text)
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
	return name, validateStartRefName(name)
}

func validateStartRefName(name string) error {
	if strings.HasPrefix(name, protocol.LandingPrefix) {
		return status.Errorf(status.Invalid, "ref %.200q is reserved for landings", name)
	}
	if err := protocol.ValidateNewRefName(name); err != nil {
		return status.Errorf(status.Invalid, "%v", err)
	}
	return nil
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
