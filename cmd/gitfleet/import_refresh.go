package main

import (
	"cmp"
	"fmt"
	"strings"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/gateway"
)

// refreshFromDirectory updates options.existing in one atomic push. Without --force it only adds
// refs and advances branches, and the source must contain the default branch, so a mistyped name changes nothing.
func (s *session) refreshFromDirectory(directory string, options importOptions) (*api.Repository, error) {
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
		options.DefaultBranch = cmp.Or(options.DefaultBranch, existing.DefaultBranch)
	}
	source, err := s.inspectSource(directory, options)
	if err != nil {
		return nil, err
	}
	switch {
	case source.objectFormat != existing.ObjectFormat:
		return nil, fmt.Errorf("its object format is %s, and that of the source is %s", existing.ObjectFormat, source.objectFormat)
	case !isEmpty && !options.isForced && source.refs[branchPrefix+existing.DefaultBranch] == "":
		return nil, fmt.Errorf("the source lacks its default branch %q; pass --force if it is the right source", existing.DefaultBranch)
	case source.defaultBranch != existing.DefaultBranch:
		update.DefaultBranch = &source.defaultBranch
	}
	// A push cannot delete the default branch, so pruning the previous one follows the change of that setting.
	previousBranch, previousTip := branchPrefix+existing.DefaultBranch, ""
	if options.prunes && source.refs[previousBranch] == "" {
		if previousTip, err = s.findRefID(existing.Name, previousBranch); err != nil {
			return nil, err
		}
	}
	defersPruning := previousTip != ""
	switch {
	case !defersPruning:
	case existing.DenyForcePush:
		return nil, fmt.Errorf("--prune would delete its default branch %q, which deny_force_push forbids", existing.DefaultBranch)
	case source.defaultBranch == existing.DefaultBranch:
		return nil, fmt.Errorf("the source has no branch, and --prune cannot delete the default branch %q", existing.DefaultBranch)
	default:
		source.refspecs = append(source.refspecs, s.buildRetainingRefspec(source.directory, previousBranch, previousTip))
	}
	changesSettings := update.TTLSeconds != nil || update.DefaultBranch != nil || update.Labels != nil
	if changesSettings {
		if err := s.checkUpdate(existing.Name, options); err != nil {
			return nil, err
		}
	}
	token := strings.TrimSpace(s.config.Token)
	if err := s.pushRefs(source, token, options); err != nil {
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
		if err := s.pushDeletion(source.directory, previousBranch, token, options); err != nil {
			return nil, fmt.Errorf("the refs were pushed and the settings changed, but pruning failed: %w", err)
		}
	}
	return refreshed, nil
}

// pushDeletion changes no ref but refName, so it keeps what others have pushed since the refresh.
// options.prunes is set, which has no effect on a refspec without a wildcard.
func (s *session) pushDeletion(directory, refName, token string, options importOptions) error {
	pushErr := s.pushRefs(&importSource{directory: directory, refspecs: []string{":" + refName}}, token, options)
	if pushErr == nil {
		return nil
	}
	// A push whose response was lost may have deleted the ref.
	if id, err := s.findRefID(options.Name, refName); err == nil && id == "" {
		return nil
	}
	return pushErr
}

// buildRetainingRefspec exempts refName, whose value is id, from --prune. A negative refspec also makes git send
// the history of id again, so it is used only if directory lacks id.
func (s *session) buildRetainingRefspec(directory, refName, id string) string {
	if _, err := s.runGit(directory, "cat-file", "-e", id); err != nil {
		return "^" + refName
	}
	return id + ":" + refName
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
	if _, err := s.client.UpdateRepository(s.ctx, name, api.UpdateRequest{}); client.GetCode(err) != client.CodeInvalid {
		return err
	}
	return nil
}
