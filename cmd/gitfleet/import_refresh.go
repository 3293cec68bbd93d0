package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/gateway"
)

// refreshFromDirectory updates options.existing in one atomic push. Without --force it only adds
// refs and advances branches, and the source must contain the default branch, so a mistyped name changes nothing.
func (s *session) refreshFromDirectory(directory string, options importOptions) (_ *api.Repository, err error) {
	existing := options.existing
	update := api.UpdateRequest{Labels: options.Labels}
	if options.TTLSeconds > 0 {
		update.TTLSeconds = &options.TTLSeconds
	}
	if options.DefaultBranch != "" {
		update.DefaultBranch = &options.DefaultBranch
	}
	isEmpty := existing.SizeBytes+existing.InheritedBytes == 0
	if !isEmpty {
		options.inheritsDefaultBranch = options.DefaultBranch == ""
		options.DefaultBranch = cmp.Or(options.DefaultBranch, branchPrefix+existing.DefaultBranch)
	}
	source, err := s.inspectSource(directory, options)
	if err != nil {
		return nil, err
	}
	switch {
	case !isEmpty && source.objectFormat != existing.ObjectFormat: // An empty repository may adopt the format.
		return nil, fmt.Errorf("its object format is %s, and that of the source is %s", existing.ObjectFormat, source.objectFormat)
	case !isEmpty && !options.isForced && source.refs[branchPrefix+existing.DefaultBranch] == "":
		return nil, fmt.Errorf("the source lacks its default branch %q; pass --force if it is the right source", existing.DefaultBranch)
	case source.defaultBranch != existing.DefaultBranch:
		update.DefaultBranch = new(branchPrefix + source.defaultBranch)
	}
	// A push cannot delete the default branch, so pruning the previous one follows the change of that setting.
	previousBranch, previousTip := branchPrefix+existing.DefaultBranch, ""
	if options.prunes || options.isForced {
		if previousTip, err = s.findRefID(existing.Name, previousBranch); err != nil {
			return nil, err
		}
	}
	if previousTip != "" {
		source.haves = s.listHaves(source.directory, existing.Name, previousTip)
	}
	defersPruning := options.prunes && previousTip != "" && source.refs[previousBranch] == ""
	switch {
	case !defersPruning:
	case existing.DenyForcePush:
		return nil, fmt.Errorf("--prune would delete its default branch %q, which deny_force_push forbids", existing.DefaultBranch)
	case source.defaultBranch == existing.DefaultBranch:
		return nil, fmt.Errorf("the source has no branch, and --prune cannot delete the default branch %q", existing.DefaultBranch)
	}
	changesSettings := update.TTLSeconds != nil || update.DefaultBranch != nil || update.Labels != nil
	if changesSettings {
		if err := s.checkUpdate(existing.Name, options); err != nil {
			return nil, err
		}
	}
	retainedBranch := previousBranch
	if defersPruning && hasConflictingRef(source.refs, previousBranch) {
		retainedBranch, err = s.setTemporaryDefaultBranch(existing.Name, previousTip)
		defer func() {
			if err != nil {
				err = errors.Join(err, s.restoreDefaultBranch(existing, source.defaultBranch, retainedBranch, previousTip))
			}
		}()
	}
	if defersPruning {
		source.refspecs = append(source.refspecs, "^"+retainedBranch)
	}
	if err == nil {
		err = s.pushRefs(source, strings.TrimSpace(s.config.Token), options)
	}
	if err != nil {
		return nil, err
	}
	refreshed, err := s.verifyImport(s.client, source, existing.Name)
	if err == nil && changesSettings {
		refreshed, err = s.client.UpdateRepository(s.ctx, existing.Name, update)
	}
	if err != nil {
		return nil, fmt.Errorf("the refs were pushed, but their comparison or the change of settings failed: %w", err)
	}
	if defersPruning {
		// Unlike a refspec, which also matches refs/heads/refs/heads/NAME, DeleteRef names exactly one ref.
		if err := s.client.DeleteRef(s.ctx, existing.Name, retainedBranch, previousTip); err != nil {
			return nil, fmt.Errorf("the refs were pushed and the settings changed, but pruning failed: %w", err)
		}
	}
	return refreshed, nil
}

// listHaves returns tip, a commit of the repository, and its newest ancestors if directory lacks tip.
// Without them, git sends the whole history again.
func (s *session) listHaves(directory, repositoryName, tip string) []string {
	const maxHaveCount = 1000
	haves := []string{tip}
	if _, err := s.runGit(directory, "cat-file", "-e", tip); err == nil {
		return haves
	}
	for commit, err := range s.client.ListCommits(s.ctx, repositoryName, tip) {
		if err != nil || len(haves) >= maxHaveCount {
			break // Fewer haves only enlarge the pack.
		}
		haves = append(haves, commit.Parents...)
	}
	return haves
}

// findRefID returns "" if refName does not exist.
func (s *session) findRefID(repositoryName, refName string) (string, error) {
	for ref, err := range s.client.ListRefs(s.ctx, repositoryName, refName) {
		if err != nil || ref.Name != refName {
			return "", err
		}
		return ref.ID, nil
	}
	return "", nil
}

// checkUpdate fails if the server would refuse the settings of options, which change after the push.
func (s *session) checkUpdate(name string, options importOptions) error {
	if options.TTLSeconds > gateway.MaxTTLSeconds {
		return fmt.Errorf("--ttl is %d seconds: expected at most %d", options.TTLSeconds, gateway.MaxTTLSeconds)
	}
	if len(options.Labels) > api.MaxLabelCount {
		return fmt.Errorf("--label has %d keys: expected at most %d", len(options.Labels), api.MaxLabelCount)
	}
	// The server checks the token's permission before it refuses an empty update as invalid.
	_, err := s.client.UpdateRepository(s.ctx, name, api.UpdateRequest{})
	if client.GetCode(err) == client.CodeOutcomeUnknown { // No attempt can have been applied, so only the last one counts.
		err = cmp.Or(errors.Unwrap(err), err)
	}
	if client.GetCode(err) != client.CodeInvalid {
		return err
	}
	return nil
}
