package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"gitfleet/api"
	"gitfleet/internal/git/protocol"
)

const branchPrefix = "refs/heads/"

var importedRefPrefixes = []string{branchPrefix, "refs/tags/", "refs/notes/"}

// importSource describes what an import copies from a local repository.
type importSource struct {
	directory, objectFormat, defaultBranch string
	// refs maps the names that the import creates to object ids.
	refs     map[string]string
	refspecs []string
	// haves lists commits of the destination, whose history the push omits. Git ignores those that directory lacks.
	haves []string
	// lfsFiles lists the LFS objects that the repository needs.
	lfsFiles lfsFiles
}

// inspectSource fails if an import of directory would be incomplete.
func (s *session) inspectSource(directory string, options importOptions) (*importSource, error) {
	properties, err := s.runGit(directory, "rev-parse", "--show-object-format", "--is-shallow-repository", "--show-cdup")
	if err != nil {
		return nil, err
	}
	fields := strings.Fields(properties)
	if len(fields) != 2 {
		return nil, fmt.Errorf("%s is a subdirectory of a Git repository: pass the repository's top directory", directory)
	}
	if fields[1] == "true" {
		return nil, errors.New("the source is a shallow clone: run `git fetch --unshallow` in it, or import the URL of its origin")
	}
	refs, skippedNames, err := s.readSourceRefs(directory)
	if err != nil {
		return nil, err
	}
	exclusions, err := s.excludeMisleadingRefs(refs, options.existing)
	if err != nil {
		return nil, err
	}
	head, err := s.readSourceHead(directory)
	if err != nil {
		return nil, err
	}
	branch, err := chooseDefaultBranch(refs, head, strings.TrimPrefix(options.DefaultBranch, branchPrefix))
	if err != nil {
		return nil, err
	}
	if !utf8.ValidString(branch) {
		return nil, fmt.Errorf("the name of the default branch %q is not UTF-8: pass --default-branch with another branch", branch)
	}
	var revisions []string
	refspecs := exclusions
	for _, prefix := range importedRefPrefixes {
		refspecs, revisions = append(refspecs, prefix+"*:"+prefix+"*"), append(revisions, "--glob="+prefix+"*")
	}
	switch name := branchPrefix + branch; {
	case refs[name] == "" && head.detachedID != "" && options.inheritsDefaultBranch:
		return nil, fmt.Errorf("the source lacks the default branch %q: pass --default-branch to move a branch to its detached HEAD", branch)
	case refs[name] == "" && head.detachedID != "":
		s.printProgress("The source's detached HEAD becomes the branch %s.", branch)
		refs[name], refspecs, revisions = head.detachedID, append(refspecs, head.detachedID+":"+name), append(revisions, head.detachedID)
	case len(refs) == 0 && len(skippedNames) > 0:
		return nil, fmt.Errorf("the source has no branch, tag or note, only refs such as %s: create a branch, or import the URL of its origin", skippedNames[0])
	case refs[name] == "":
		s.printProgress("The source has no branch, so a clone will be empty.")
	case head.detachedID != "" && head.detachedID != refs[name]:
		s.printProgress("Not imported: the detached HEAD at %s, unless a branch or tag contains it.", head.detachedID)
	}
	if len(skippedNames) > 0 {
		s.printProgress("Not imported: %d refs that are not branches, tags or notes, such as %s.", len(skippedNames), skippedNames[0])
	}
	files, err := s.checkSourceObjects(directory, revisions, slices.Collect(maps.Values(refs)), options)
	if err != nil {
		return nil, err
	}
	if tip := refs[branchPrefix+branch]; tip != "" {
		if err := s.reportSubmodules(directory, tip); err != nil {
			return nil, err
		}
	}
	return &importSource{directory: directory, objectFormat: fields[0], defaultBranch: branch, refs: refs, refspecs: refspecs, lfsFiles: files}, nil
}

// excludeMisleadingRefs removes from refs the names that the server would refuse to create, and returns
// their negative refspecs. existing is the repository to refresh, or nil.
func (s *session) excludeMisleadingRefs(refs map[string]string, existing *api.Repository) (refspecs []string, err error) {
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		meaning := protocol.FindMisleadingMeaning(name)
		if meaning == "" {
			continue
		}
		if existing != nil {
			if id, err := s.findRefID(existing.Name, name); err != nil {
				return nil, err
			} else if id != "" {
				continue
			}
		}
		s.printProgress("Not imported: %s at %s, because Git clients read its short name as %s. Rename it to import it.", name, refs[name], meaning)
		delete(refs, name)
		refspecs = append(refspecs, "^"+name)
	}
	return refspecs, nil
}

// readSourceRefs returns the ids of the imported refs, and the names of the others.
func (s *session) readSourceRefs(directory string) (refs map[string]string, skippedNames []string, err error) {
	listing, err := s.runGit(directory, "for-each-ref", "--format=%(objectname) %(refname)")
	refs = map[string]string{}
	for line := range strings.Lines(listing) {
		id, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		if slices.ContainsFunc(importedRefPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			refs[name] = id
		} else {
			skippedNames = append(skippedNames, name)
		}
	}
	return refs, skippedNames, err
}

// sourceHead has exactly one field set. branch need not exist.
type sourceHead struct{ branch, detachedID string }

func (s *session) readSourceHead(directory string) (sourceHead, error) {
	branch, err := s.runGit(directory, "branch", "--show-current")
	if branch != "" || err != nil {
		return sourceHead{branch: branch}, err
	}
	id, err := s.runGit(directory, "rev-parse", "--verify", "HEAD^{commit}")
	return sourceHead{detachedID: id}, err
}

// chooseDefaultBranch returns a branch in refs, a new branch for a detached HEAD, or, if the
// source has no branch, an unborn one. requested is the value of --default-branch.
func chooseDefaultBranch(refs map[string]string, head sourceHead, requested string) (string, error) {
	var branches []string
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		if branch, isBranch := strings.CutPrefix(name, branchPrefix); isBranch {
			branches = append(branches, branch)
		}
	}
	if head.detachedID != "" {
		for _, branch := range slices.Concat([]string{"main", "master"}, branches) {
			if refs[branchPrefix+branch] == head.detachedID {
				return cmp.Or(requested, branch), nil
			}
		}
		if requested == "" {
			return "", fmt.Errorf("the source's HEAD is detached at %s, where no branch points: "+
				"pass --default-branch with a new name for that commit, or with an existing branch", head.detachedID)
		}
		return requested, nil
	}
	branch := cmp.Or(requested, head.branch)
	if len(branches) > 0 && !slices.Contains(branches, branch) {
		return "", fmt.Errorf("the default branch %q does not exist in the source: pass --default-branch with one that does, such as %q", branch, branches[0])
	}
	return branch, nil
}
