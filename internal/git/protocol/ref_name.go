// Package protocol encodes and parses the messages of Git's smart HTTP protocol.
package protocol

import (
	"fmt"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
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

// ValidateNewRefName also checks that a client can store the ref in a file, and is not misled by its name.
// An existing ref may fail this check.
func ValidateNewRefName(name string) error {
	for component := range strings.SplitSeq(name, "/") {
		if len(component) > maxRefComponentBytes {
			return fmt.Errorf("ref name %.60q has a component longer than %d bytes, which Git clients cannot store", name, maxRefComponentBytes)
		}
	}
	if err := ValidateRefName(name); err != nil {
		return err
	}
	if meaning := FindMisleadingMeaning(name); meaning != "" {
		return fmt.Errorf("ref name %.200q is misleading: Git clients read its short name as %s", name, meaning)
	}
	return nil
}

// shortNamePrefixes lists the prefixes that Git tries when it resolves a short name.
var shortNamePrefixes = [...]string{BranchPrefix, TagPrefix, "refs/remotes/", "refs/"}

// FindMisleadingMeaning returns what a short name of the ref name means to Git, whichever other refs exist.
// It returns "" if no short name has a meaning of its own.
func FindMisleadingMeaning(name string) string {
	for _, prefix := range shortNamePrefixes {
		shortName, hasPrefix := strings.CutPrefix(name, prefix)
		switch {
		case !hasPrefix:
		case shortName == "HEAD" || shortName == "@" || strings.HasPrefix(shortName, "HEAD/"):
			return "HEAD" // A clone cannot store origin/HEAD/x beside origin/HEAD.
		case isRootRefName(shortName):
			return "a special ref such as FETCH_HEAD"
		case strings.HasPrefix(shortName, "refs/"):
			return "the full name of another ref"
		case strings.HasPrefix(shortName, "-"):
			return "an option"
		case strings.HasPrefix(shortName, "+"):
			return "a forced refspec"
		case isFullID(shortName):
			return "an object id"
		}
	}
	return ""
}

// irregularRootRefNames lists the refs that Git keeps outside refs/, and whose names do not end with HEAD.
var irregularRootRefNames = []string{"AUTO_MERGE", "BISECT_EXPECTED_REV", "MERGE_AUTOSTASH", "NOTES_MERGE_PARTIAL", "NOTES_MERGE_REF"}

// isRootRefName reports whether Git can resolve name to a ref outside refs/ before it looks for a branch or tag.
func isRootRefName(name string) bool {
	return strings.HasSuffix(name, "_HEAD") && strings.Trim(name, "ABCDEFGHIJKLMNOPQRSTUVWXYZ_") == "" || slices.Contains(irregularRootRefNames, name)
}

func isFullID(text string) bool {
	hasIDLength := len(text) == 2*object.SHA1.Size() || len(text) == 2*object.SHA256.Size()
	return hasIDLength && strings.Trim(text, "0123456789abcdefABCDEF") == ""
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
