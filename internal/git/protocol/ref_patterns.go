package protocol

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"gitfleet/internal/model"
)

// RefPatterns is a set of ref names. Each pattern is a full name, or a prefix followed by "*".
type RefPatterns []string

// ValidateRefPattern fails unless pattern can match a ref.
func ValidateRefPattern(pattern string) error {
	name := pattern
	if prefix, isPrefix := strings.CutSuffix(pattern, "*"); prefix == "" && isPrefix {
		return nil
	} else if isPrefix {
		name = prefix + "x/x"
	}
	if violation := findRefNameViolation(name); violation != "" {
		return fmt.Errorf("pattern %.200q %s: expected a full ref name, or the start of one and a final *", pattern, violation)
	}
	return nil
}

// Contains reports whether p has the ref name, or every ref of the pattern name.
func (p RefPatterns) Contains(name string) bool {
	return slices.ContainsFunc(p, func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return name == pattern || isPrefix && strings.HasPrefix(name, prefix)
	})
}

// Iterate yields the members of refs that p contains, in byte order. It reads no other ref.
func (p RefPatterns) Iterate(refs Refs) iter.Seq[model.Ref] {
	sorted := slices.Clone(p)
	// A pattern precedes those that it contains.
	slices.SortFunc(sorted, func(a, b string) int {
		return strings.Compare(strings.ReplaceAll(a+"\x01", "*", "\x00"), strings.ReplaceAll(b+"\x01", "*", "\x00"))
	})
	return func(yield func(model.Ref) bool) {
		var previous RefPatterns
		for index, pattern := range sorted {
			if previous.Contains(pattern) {
				continue
			}
			previous = sorted[index : index+1]
			if prefix, isPrefix := strings.CutSuffix(pattern, "*"); isPrefix {
				for ref := range refs.Iterate(prefix) {
					if !yield(ref) {
						return
					}
				}
			} else if ref, found := refs.Find(pattern); found && !yield(ref) {
				return
			}
		}
	}
}
