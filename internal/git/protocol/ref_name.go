// Package protocol encodes and parses the messages of Git's smart HTTP protocol.
package protocol

import (
	"fmt"
	"slices"
	"strings"

	"gitfleet/internal/model"
)

// MaxRefNameBytes is the length of the longest accepted ref name.
const MaxRefNameBytes = 1024

// Prefixes of full ref names.
const (
	BranchPrefix = "refs/heads/"
	TagPrefix    = "refs/tags/"
)

// ValidateRefName checks that name is a full ref name that follows Git's rules.
func ValidateRefName(name string) error {
	if violation := findRefNameViolation(name); violation != "" {
		return fmt.Errorf("ref name %.200q %s", name, violation)
	}
	return nil
}

// maxRefComponentBytes leaves room for the suffix ".lock" in a file name of 255 bytes.
const maxRefComponentBytes = 250

// ValidateNewRefName also checks that a client can store the ref in a file. An existing ref may fail this check.
func ValidateNewRefName(name string) error {
	for component := range strings.SplitSeq(name, "/") {
		if len(component) > maxRefComponentBytes {
			return fmt.Errorf("ref name %.60q has a component longer than %d bytes, which Git clients cannot store", name, maxRefComponentBytes)
		}
	}
	return ValidateRefName(name)
}

func findRefNameViolation(name string) string {
	switch {
	case len(name) > MaxRefNameBytes:
		return fmt.Sprintf("is longer than %d bytes", MaxRefNameBytes)
	case !strings.HasPrefix(name, "refs/") || strings.Count(name, "/") < 2:
		return "is not refs/ followed by at least two components"
	case strings.Contains(name, "..") || strings.Contains(name, "@{"):
		return `contains ".." or "@{"`
	case strings.HasSuffix(name, "."):
		return `ends with "."`
	}
	for index := range len(name) {
		if character := name[index]; isForbiddenInRefName(character) {
			return fmt.Sprintf("contains the character %q", character)
		}
	}
	hasEmptyComponent := strings.Contains(name, "//") || strings.HasSuffix(name, "/")
	if hasEmptyComponent || strings.Contains(name, "/.") || strings.Contains(name, ".lock/") || strings.HasSuffix(name, ".lock") {
		return `has a component that is empty, starts with "." or ends with ".lock"`
	}
	return ""
}

func isForbiddenInRefName(character byte) bool {
	switch character {
	case 0x7f, '~', '^', ':', '?', '*', '[', '\\':
		return true
	}
	return character <= ' '
}

// SearchRefs returns the index at which name is, or would be inserted, in refs sorted by name.
func SearchRefs(refs []model.Ref, name string) (index int, found bool) {
	return slices.BinarySearchFunc(refs, name, func(ref model.Ref, name string) int {
		return strings.Compare(ref.Name, name)
	})
}
