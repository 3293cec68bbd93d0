package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"gitfleet/api"
)

// A push cannot delete the default branch, nor create release/2 while release exists. For such a refresh, a
// temporary branch at the same commit is the default, so HEAD resolves at all times.

// hasConflictingRef reports whether refs has a ref that cannot coexist with refName.
func hasConflictingRef(refs map[string]string, refName string) bool {
	for name := range refs {
		if strings.HasPrefix(name, refName+"/") || strings.HasPrefix(refName, name+"/") {
			return true
		}
	}
	return false
}

// setTemporaryDefaultBranch returns the full name of the branch even with an error, because it may exist.
func (s *session) setTemporaryDefaultBranch(repositoryName, tip string) (refName string, err error) {
	branch := "import-" + strings.ToLower(rand.Text())
	if _, err = s.client.SetRef(s.ctx, repositoryName, branchPrefix+branch, api.RefRequest{Target: tip}); err == nil {
		_, err = s.client.UpdateRepository(s.ctx, repositoryName, api.UpdateRequest{DefaultBranch: &branch})
	}
	return branchPrefix + branch, err
}

// restoreDefaultBranch undoes setTemporaryDefaultBranch, also after a signal. If the push has
// deleted previous.DefaultBranch, sourceBranch becomes the default.
func (s *session) restoreDefaultBranch(previous *api.Repository, sourceBranch, temporaryRefName, tip string) error {
	uninterrupted := *s
	uninterrupted.ctx = context.WithoutCancel(s.ctx)
	id, err := uninterrupted.findRefID(previous.Name, temporaryRefName)
	if err == nil && id == "" {
		return nil
	}
	branch := previous.DefaultBranch
	if err == nil {
		id, err = uninterrupted.findRefID(previous.Name, branchPrefix+branch)
	}
	if err == nil && id == "" {
		branch = sourceBranch
		_, err = s.client.GetCommit(uninterrupted.ctx, previous.Name, branchPrefix+branch)
	}
	if err == nil {
		_, err = s.client.UpdateRepository(uninterrupted.ctx, previous.Name, api.UpdateRequest{DefaultBranch: new(branchPrefix + branch)})
	}
	if err == nil {
		err = s.client.DeleteRef(uninterrupted.ctx, previous.Name, temporaryRefName, tip)
	}
	if err != nil {
		return fmt.Errorf("the temporary default branch %s may remain, so run the command again: %w", temporaryRefName, err)
	}
	return nil
}
