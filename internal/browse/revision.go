package browse

import (
	"encoding/hex"
	"regexp"
	"sort"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/status"
)

var abbreviatedIDPattern = regexp.MustCompile(`^[0-9a-fA-F]{7,64}$`)

// resolveCommit returns the commit that revision names, through any annotated tags.
func (r *request) resolveCommit(revision string) (odb.Location, error) {
	id, err := r.resolveRevision(revision)
	if err != nil {
		return odb.Location{}, err
	}
	location, found := r.store.Find(id)
	if !found {
		return location, newUnknownRevisionError(revision)
	}
	if location, err = r.walker.Peel(location, new(revwalk.Set)); err != nil {
		return location, err
	}
	if objectType := r.store.GetType(location); objectType != object.TypeCommit {
		return location, status.Errorf(status.Invalid, "revision %.100q names a %s: expected a commit", revision, objectType)
	}
	return location, nil
}

// resolveRevision applies Git's precedence: a full id, a ref, a tag, a branch, an abbreviated id.
// An empty revision is HEAD.
func (r *request) resolveRevision(revision string) (object.ID, error) {
	if revision == "" || revision == "HEAD" {
		if ref, found := r.view.Refs.Find(protocol.BranchPrefix + r.view.State.DefaultBranch); found {
			return ref.ID, nil
		}
		return object.ID{}, status.Errorf(status.NotFound, "the default branch %q has no commit", r.view.State.DefaultBranch)
	}
	if id, err := r.format.ParseID([]byte(revision)); err == nil {
		return id, nil
	}
	for _, prefix := range []string{"", "refs/", protocol.TagPrefix, protocol.BranchPrefix} {
		if ref, found := r.view.Refs.Find(prefix + revision); found {
			return ref.ID, nil
		}
	}
	if abbreviatedIDPattern.MatchString(revision) {
		return r.expandID(strings.ToLower(revision))
	}
	return object.ID{}, newUnknownRevisionError(revision)
}

// expandID returns the only visible commit whose id starts with prefix.
func (r *request) expandID(prefix string) (match object.ID, err error) {
	for packIndex, pack := range r.store.ListPacks() {
		index := pack.Index
		formatID := func(rank int) string { return hex.EncodeToString(index.GetHash(index.GetSortedPosition(uint32(rank)))) }
		rank := sort.Search(int(index.Len()), func(rank int) bool { return formatID(rank) >= prefix })
		for ; rank < int(index.Len()) && strings.HasPrefix(formatID(rank), prefix); rank++ {
			location := odb.Location{Pack: packIndex, Position: index.GetSortedPosition(uint32(rank))}
			if !r.store.IsVisible(location) || r.store.GetType(location) != object.TypeCommit {
				continue
			}
			id := r.store.GetID(location)
			if !match.IsZero() && match != id {
				return match, status.Errorf(status.Invalid, "revision %q is ambiguous: it matches %s and %s", prefix, match, id)
			}
			match = id
		}
	}
	if match.IsZero() {
		return match, newUnknownRevisionError(prefix)
	}
	return match, nil
}

func newUnknownRevisionError(revision string) error {
	return status.Errorf(status.NotFound, "revision %.100q is not a branch, tag, ref or commit id in this repository", revision)
}

// getTreeID returns the root tree of the commit at location.
func (r *request) getTreeID(location odb.Location) object.ID {
	return r.store.ListPacks()[location.Pack].Index.GetID(r.store.GetCommit(location).Tree)
}
