// Package revision resolves the names that users give to objects, by the rules of gitrevisions(7).
// Every request that looks up a name uses it, so a name has one meaning in the whole API.
//
// The order of precedence is: a full object id, HEAD, the refs of refPatterns, an abbreviated id.
// Suffixes such as "~2" are not supported.
package revision

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"sort"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// refPatterns expand a name to full ref names, in Git's order of precedence.
var refPatterns = [...]string{"%s", "refs/%s", "refs/tags/%s", "refs/heads/%s", "refs/remotes/%s", "refs/remotes/%s/HEAD"}

// abbreviatedIDPattern needs 7 digits where Git needs 4, so that a missing tag such as 2024
// does not resolve to an arbitrary commit.
var abbreviatedIDPattern = regexp.MustCompile(`^[0-9a-fA-F]{7,64}$`)

// Refs is an immutable set of refs.
type Refs interface {
	Find(name string) (model.Ref, bool)
}

// Resolver resolves names in one version of a repository. A result is a ref, or has an empty
// Name and no Peeled if the name is an object id. The empty name is the default branch.
type Resolver struct {
	Store *odb.Store
	// Visibility belongs to Store. Only an object id needs it.
	Visibility visibility.Checker
	Refs       Refs
	// DefaultBranch is the short name of the branch that HEAD names.
	DefaultBranch string
}

// Resolve returns the meaning of name that has precedence, as `git rev-parse` does.
// It fails with status.NotFound, or with status.Invalid for an abbreviation of several ids.
func (r Resolver) Resolve(name string) (model.Ref, error) {
	refs := r.ListRefs(name)
	if len(refs) > 0 && !r.isFullID(name) {
		return refs[0], nil
	}
	objects, err := r.listObjects(name)
	if err != nil {
		return model.Ref{}, err
	}
	return r.selectOnlyCandidate(name, objects)
}

// ResolveUnambiguous is Resolve for an operation that stores its result. It fails with
// status.Invalid if name has more than one meaning.
func (r Resolver) ResolveUnambiguous(name string) (model.Ref, error) {
	if _, err := r.Resolve(name); err != nil {
		return model.Ref{}, err
	}
	objects, err := r.listObjects(name)
	if err != nil {
		return model.Ref{}, err
	}
	return r.selectOnlyCandidate(name, append(r.ListRefs(name), objects...))
}

// DescribeInvalid turns the failure to resolve a field of a request body into status.Invalid.
// It returns any other error, such as a failure of the storage, unchanged.
func DescribeInvalid(field string, err error) error {
	if code := status.GetCode(err); code == status.NotFound || code == status.Invalid {
		return status.Errorf(status.Invalid, "%s: %v", field, err)
	}
	return err
}

// ListRefs returns the refs that name matches, in order of precedence. The full name of an
// existing ref matches nothing else, so every ref has an unambiguous name.
func (r Resolver) ListRefs(name string) (refs []model.Ref) {
	if isDefaultBranch(name) {
		head, found := r.Refs.Find(protocol.BranchPrefix + r.DefaultBranch)
		if found {
			refs = append(refs, head)
		}
		if !found || name != "HEAD" {
			return refs
		}
	}
	for _, pattern := range refPatterns {
		if ref, found := r.Refs.Find(fmt.Sprintf(pattern, name)); found {
			if refs = append(refs, ref); ref.Name == name {
				break
			}
		}
	}
	return refs
}

func isDefaultBranch(name string) bool { return name == "" || name == "HEAD" || name == "@" }

func (r Resolver) isFullID(name string) bool {
	_, err := r.Store.GetFormat().ParseID([]byte(name))
	return err == nil
}

// listObjects returns the visible object whose id is name, or the visible commits and tags whose id starts with it.
func (r Resolver) listObjects(name string) (objects []model.Ref, err error) {
	for _, id := range r.listStoredIDs(name) {
		if _, found, err := r.Visibility.Find(id); err != nil {
			return nil, err
		} else if found {
			objects = append(objects, model.Ref{ID: id})
		}
	}
	return objects, nil
}

// listStoredIDs returns the ids that listObjects considers, visible or not.
func (r Resolver) listStoredIDs(name string) (ids []object.ID) {
	if id, err := r.Store.GetFormat().ParseID([]byte(name)); err == nil {
		return []object.ID{id}
	}
	if !abbreviatedIDPattern.MatchString(name) {
		return nil
	}
	prefix := strings.ToLower(name)
	for packIndex, pack := range r.Store.ListPacks() {
		index := pack.Index
		formatID := func(rank int) string { return hex.EncodeToString(index.GetHash(index.GetSortedPosition(uint32(rank)))) }
		rank := sort.Search(int(index.Len()), func(rank int) bool { return formatID(rank) >= prefix })
		for ; rank < int(index.Len()) && strings.HasPrefix(formatID(rank), prefix); rank++ {
			location := odb.Location{Pack: packIndex, Position: index.GetSortedPosition(uint32(rank))}
			match, objectType := r.Store.GetID(location), r.Store.GetType(location)
			if (objectType == object.TypeCommit || objectType == object.TypeTag) && !slices.Contains(ids, match) {
				ids = append(ids, match)
			}
		}
	}
	return ids
}

func (r Resolver) selectOnlyCandidate(name string, candidates []model.Ref) (model.Ref, error) {
	switch {
	case len(candidates) == 1:
		return candidates[0], nil
	case len(candidates) > 1:
		return model.Ref{}, status.Errorf(status.Invalid, "revision %.100q is ambiguous: it matches %s", name, formatCandidates(candidates))
	case isDefaultBranch(name):
		return model.Ref{}, status.Errorf(status.NotFound, "the default branch %q has no commit", r.DefaultBranch)
	}
	return model.Ref{}, status.Errorf(status.NotFound, "revision %.100q is not a branch, tag, ref or object id in this repository", name)
}

func formatCandidates(candidates []model.Ref) string {
	names := make([]string, len(candidates))
	for index, candidate := range candidates {
		if names[index] = candidate.Name; candidate.Name == "" {
			names[index] = "object " + candidate.ID.String()
		}
	}
	return strings.Join(names, " and ")
}
