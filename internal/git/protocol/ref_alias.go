package protocol

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"unicode/utf8"

	"gitfleet/internal/model"
)

// Earlier releases accepted ref names that a client cannot store, and one of them fails its whole fetch.
// Fetches therefore list such a ref under an alias. See journal/bugs/long-ref-component.md.

const (
	// maxDirectoryNameBytes applies to the components before the last, which get no ".lock" suffix.
	maxDirectoryNameBytes = 255
	// A component of an alias has up to maxAliasPrefixBytes of the original, aliasSeparator and a hash.
	maxAliasPrefixBytes = 200
	aliasSeparator      = "-truncated-"
)

// isOverlongRefName reports whether a client cannot store the ref in a file.
func isOverlongRefName(name string) bool {
	return len(name) > maxRefComponentBytes && truncateComponents(name, 0) != name
}

func truncateComponents(name string, attempt int) string {
	components := strings.Split(name, "/")
	for index, component := range components {
		if len(component) > maxDirectoryNameBytes || len(component) > maxRefComponentBytes && index == len(components)-1 {
			end := maxAliasPrefixBytes
			for end > maxAliasPrefixBytes-utf8.UTFMax && !utf8.RuneStart(component[end]) {
				end--
			}
			hash := sha256.Sum256(fmt.Appendf(nil, "%d %s", attempt, name))
			components[index] = fmt.Sprintf("%s%s%x", component[:end], aliasSeparator, hash[:16])
		}
	}
	return strings.Join(components, "/")
}

// findAlias returns an alias of the overlong name that is neither a ref nor a directory in refs.
func findAlias(refs Refs, name string) string {
	for attempt := 0; ; attempt++ {
		alias := truncateComponents(name, attempt)
		_, isUsed := refs.Find(alias)
		for range refs.Iterate(alias + "/") {
			isUsed = true
			break
		}
		if !isUsed {
			return alias
		}
	}
}

// GetFetchedName returns the name under which a clone gets the ref name of refs.
func GetFetchedName(refs Refs, name string) string {
	if isOverlongRefName(name) {
		return findAlias(refs, name)
	}
	return name
}

// AliasedRefs resolves the names that a client has from the listing of a fetch.
type AliasedRefs struct{ Refs }

// Find returns the ref whose name or alias is name.
func (r AliasedRefs) Find(name string) (model.Ref, bool) {
	ref, found := r.Refs.Find(name)
	if prefix, _, hasSeparator := strings.Cut(name, aliasSeparator); !found && hasSeparator && len(name) > maxAliasPrefixBytes {
		for candidate := range r.Iterate(prefix) {
			if GetFetchedName(r.Refs, candidate.Name) == name {
				candidate.Name = name
				return candidate, true
			}
		}
	}
	return ref, found
}
