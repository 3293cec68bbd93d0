package actor

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// selectListedRefs returns the start of a fork with request.Refs. One of their commits that no other one reaches
// becomes the root of the restriction, and its tag list has the others. See journal/design/fork-refs.md.
func (v *version) selectListedRefs(ctx context.Context, request *actorapi.ForkPointRequest) (*forkStart, error) {
	start, headName := &forkStart{defaultBranch: request.Repo.DefaultBranch}, protocol.BranchPrefix+request.Repo.DefaultBranch
	ids := make([]object.ID, len(request.Refs))
	for index, ref := range request.Refs {
		if err := budget.FromContext(ctx).Charge(keptTagBytes + 4*int64(len(ref.Name))); err != nil {
			return nil, err
		}
		if ref.Name == headName { // Every fork inherits this name, even if a new ref could not have it.
			start.forkPoint = &ids[index]
		} else if err := validateStartRefName(ref.Name); err != nil {
			return nil, status.Errorf(status.Invalid, "refs: %v", err)
		}
		below, _ := slices.BinarySearchFunc(request.Refs, ref.Name+"/", func(other model.Ref, name string) int { return strings.Compare(other.Name, name) })
		if below < len(request.Refs) && strings.HasPrefix(request.Refs[below].Name, ref.Name+"/") {
			return nil, status.Errorf(status.Invalid, "refs: %.200q and %.200q cannot both exist", ref.Name, request.Refs[below].Name)
		}
		ids[index], start.changes = ref.ID, append(start.changes, layer.RefChange{Entry: layer.RefEntry{Ref: ref}})
	}
	if start.forkPoint == nil {
		return nil, status.Errorf(status.Invalid, "refs lacks the default branch of the parent, %.200q", headName)
	}
	checker := visibility.NewChecker(ctx, v.store)
	hidden, err := checker.SelectHiddenCommits(ids)
	if err != nil {
		return nil, err
	}
	var tips revwalk.Set
	for _, ref := range request.Refs {
		// An id of another object format can begin with that of a commit.
		location, found := v.store.Find(ref.ID)
		if !found || hidden.Contains(location) || v.store.GetType(location) != object.TypeCommit || v.store.GetID(location) != ref.ID {
			return nil, status.Errorf(status.Invalid, "refs: %.200q is %s, which is not a commit of the parent repository", ref.Name, ref.ID)
		}
		tips.Add(location)
	}
	if err := removeReachedTips(ctx, v.store, &tips); err != nil {
		return nil, err
	}
	start.tips = slices.Collect(tips.All())
	root := slices.MaxFunc(start.tips, func(first, second odb.Location) int {
		return cmp.Compare(v.store.GetCommit(first).Generation, v.store.GetCommit(second).Generation)
	})
	tips.Remove(root)
	start.root = v.store.GetID(root)
	return start, start.storeList(ctx, v.store, checker.EncodeTagList(&tips))
}

// removeReachedTips removes each of the commits tips that another one reaches.
func removeReachedTips(ctx context.Context, store *odb.Store, tips *revwalk.Set) (err error) {
	walker := revwalk.NewWalker(store, revwalk.NewContextMonitor(ctx))
	var parents []odb.Location
	for tip := range tips.All() {
		if parents, err = walker.AppendParents(parents, tip); err != nil {
			return err
		}
	}
	return walker.RemoveAncestors(tips, parents...)
}
