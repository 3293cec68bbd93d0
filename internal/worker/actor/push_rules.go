package actor

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

// The limits on a repository's refs, inherited ones included. A worker holds them in memory.
const (
	MaxRefCount          = 100_000
	MaxTotalRefNameBytes = 8 << 20
)

// Reasons for rejecting an update.
const (
	reasonStale          = protocol.StaleReason
	reasonShallow        = "shallow update not allowed"
	reasonAtomic         = protocol.AtomicReason
	reasonDuplicate      = "multiple updates for one ref not allowed"
	reasonDefaultBranch  = "deletion of the current branch prohibited"
	reasonDeletion       = "deletion prohibited"
	reasonTagUpdate      = "moving a tag prohibited"
	reasonNonFastForward = protocol.NonFastForwardReason
	reasonMissingObject  = protocol.MissingObjectReason
	reasonObjectFormat   = "object id is not in the repository's object format"
	reasonNotCommit      = "a branch must point to a commit"
	reasonAlias          = "this is the alias of an overlong ref; push to its full name, which the REST API lists"
	reasonAliasRename    = "this would replace an overlong ref by its alias; choose another name, or delete the ref in a separate push"
)

// checkCommands applies the rules that need no objects.
func (p *push) checkCommands() {
	var nameCounts map[string]int
	if updates := p.mutation.Updates; len(updates) > 1 {
		nameCounts = make(map[string]int, len(updates))
		for index := range updates {
			nameCounts[updates[index].Name]++
		}
	}
	for index, update := range p.iterateRemaining {
		if nameCounts[update.Name] > 1 {
			p.rejectUpdate(index, reasonDuplicate)
		} else {
			p.rejectUpdate(index, p.checkCommand(update))
		}
	}
	p.checkAliasRenames(nameCounts)
}

// checkAliasRenames rejects the deletion of an overlong ref together with the creation of its alias,
// which `git push --mirror` sends from an unchanged clone. nameCounts has the updates of each name.
func (p *push) checkAliasRenames(nameCounts map[string]int) {
	isRenamed := map[string]bool{}
	for _, update := range p.mutation.Updates {
		if update.New.IsZero() && !update.Old.IsZero() {
			if alias := protocol.GetFetchedName(p.effectBuilder.refs, update.Name); alias != update.Name && nameCounts[alias] > 0 {
				isRenamed[update.Name], isRenamed[alias] = true, true
			}
		}
	}
	for index, update := range p.iterateRemaining {
		if isRenamed[update.Name] {
			p.rejectUpdate(index, reasonAliasRename)
		}
	}
}

func (p *push) checkCommand(update *model.RefUpdate) (reason string) {
	current, exists := p.effectBuilder.refs.Find(update.Name)
	if !exists {
		if err := protocol.ValidateNewRefName(update.Name); err != nil {
			return err.Error()
		}
		if _, isAlias := (protocol.AliasedRefs{Refs: p.effectBuilder.refs}).Find(update.Name); isAlias {
			return reasonAlias
		}
	}
	branch, isBranch := strings.CutPrefix(update.Name, protocol.BranchPrefix)
	deletesRef := exists && update.New.IsZero()
	switch {
	case !update.New.IsZero() && len(update.New.Bytes()) != p.effectBuilder.state.Format.Size():
		// A lookup compares only the bytes of the repository's format, so it could find a longer id.
		return reasonObjectFormat
	case current.ID != update.Old:
		return reasonStale
	case p.mutation.RequiresNoRefs && p.effectBuilder.refs.Len() > 0:
		return protocol.HasRefsReason
	case deletesRef && isBranch && branch == p.effectBuilder.state.DefaultBranch:
		return reasonDefaultBranch
	case deletesRef && p.effectBuilder.state.DenyForcePush: // Otherwise the ref could be recreated anywhere.
		return reasonDeletion
	}
	return ""
}

// checkTargets applies the rules on new values. The result has one element per update,
// which is meaningful unless that is rejected.
func (p *push) checkTargets(ctx context.Context) ([]layer.RefChange, error) {
	changes := make([]layer.RefChange, len(p.mutation.Updates))
	for index, update := range p.iterateRemaining {
		ref := model.Ref{Name: update.Name, ID: update.New}
		if !ref.ID.IsZero() {
			reason, err := p.checkTarget(ctx, &ref, update.Old)
			if err != nil {
				return nil, err
			}
			p.rejectUpdate(index, reason)
		}
		changes[index] = p.effectBuilder.refs.NewChange(ref, update.Old)
	}
	return changes, nil
}

// checkTarget also sets ref.Peeled.
func (p *push) checkTarget(ctx context.Context, ref *model.Ref, old object.ID) (reason string, err error) {
	location, found, err := visibility.NewChecker(ctx, p.store).Find(ref.ID)
	if !found {
		return reasonMissingObject, err
	}
	objectType := p.store.GetType(location)
	if strings.HasPrefix(ref.Name, protocol.BranchPrefix) && objectType != object.TypeCommit {
		return reasonNotCommit, nil
	}
	if p.effectBuilder.state.DenyForcePush && !old.IsZero() && old != ref.ID {
		if reason, err := p.checkUnforcedUpdate(ctx, ref.Name, old, location); reason != "" || err != nil {
			return reason, err
		}
	}
	if objectType == object.TypeTag {
		if location, err = p.newWalker(ctx).Peel(location, new(revwalk.Set)); err != nil {
			return "", err
		}
		ref.Peeled = p.store.GetID(location)
	}
	return "", nil
}

// checkUnforcedUpdate rejects moving the ref name from old to target unless git would push that without --force:
// a fast-forward between two commits, of a ref that is no tag.
func (p *push) checkUnforcedUpdate(ctx context.Context, name string, old object.ID, target odb.Location) (reason string, err error) {
	if strings.HasPrefix(name, protocol.TagPrefix) {
		return reasonTagUpdate, nil
	}
	ancestor, err := p.store.Locate(old)
	if err != nil {
		return "", err
	}
	if p.store.GetType(ancestor) != object.TypeCommit || p.store.GetType(target) != object.TypeCommit {
		return reasonNonFastForward, nil
	}
	if isFastForward, err := p.newWalker(ctx).HasAncestor(target, ancestor); !isFastForward {
		return reasonNonFastForward, err
	}
	return "", nil
}

func (p *push) newWalker(ctx context.Context) *revwalk.Walker {
	return revwalk.NewWalker(p.store, revwalk.NewContextMonitor(ctx))
}

// checkCreations rejects new refs that exceed a limit or cause a directory/file conflict.
// A deletion frees its name for the same push.
func (p *push) checkCreations(changes []layer.RefChange) {
	if !slices.ContainsFunc(p.mutation.Updates, func(update model.RefUpdate) bool { return update.Old.IsZero() }) {
		return
	}
	var deletions []layer.RefChange
	for index, update := range p.iterateRemaining {
		if update.New.IsZero() {
			deletions = append(deletions, changes[index])
		}
	}
	names := refNamespace{existing: p.effectBuilder.refs.WithChanges(deletions)}
	if len(changes) > 1 {
		names.created, names.isAdded = p.listSortedNames(), make(map[string]bool)
	}
	totals := names.existing.GetTotals()
	for index, update := range p.iterateRemaining {
		if !update.Old.IsZero() || update.New.IsZero() {
			continue
		}
		increased := totals.Add(&changes[index])
		if increased.RefCount > MaxRefCount || increased.RefNameBytes > MaxTotalRefNameBytes {
			p.rejectUpdate(index, reasonRefLimit)
		} else if conflict := names.findConflict(update.Name); conflict != "" {
			p.rejectUpdate(index, fmt.Sprintf("'%s' exists; cannot create '%s'", conflict, update.Name))
		} else if totals = increased; index+1 < len(changes) {
			names.isAdded[update.Name] = true
		}
	}
}

var reasonRefLimit = fmt.Sprintf("limit exceeded: a repository has at most %d refs with %d bytes of names",
	MaxRefCount, MaxTotalRefNameBytes)

// refNamespace finds refs that a client could not store together, such as a and a/b.
type refNamespace struct {
	existing layer.Refs
	// created lists, in byte order, the names that the push may add. isAdded marks the accepted ones.
	created []string
	isAdded map[string]bool
}

func (p *push) listSortedNames() (names []string) {
	for _, update := range p.iterateRemaining {
		names = append(names, update.Name)
	}
	slices.Sort(names)
	return names
}

// findConflict returns a ref that is above or below the new ref name, or "".
func (n *refNamespace) findConflict(name string) string {
	if directory := n.existing.FindDirectoryRef(name); directory != "" {
		return directory
	}
	for directory := range layer.IterateDirectories(name, len(n.created), func(index int) string { return n.created[index] }) {
		if n.isAdded[directory] {
			return directory
		}
	}
	prefix := name + "/"
	for below := range n.existing.Iterate(prefix) {
		return below.Name
	}
	index, _ := slices.BinarySearch(n.created, prefix)
	for ; index < len(n.created) && strings.HasPrefix(n.created[index], prefix); index++ {
		if n.isAdded[n.created[index]] {
			return n.created[index]
		}
	}
	return ""
}
