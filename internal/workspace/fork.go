package workspace

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"gitfleet/api"
	"gitfleet/client"
)

// SelectForkRefs makes input a fork of the last save of a workspace in parent. It sets input.Refs to the workspace's
// ref and branches, and an empty input.ForkPoint to the parent's, or to its newest ancestor that the workspace has.
func SelectForkRefs(ctx context.Context, cluster *client.Client, parent, name string, input *api.ForkRequest) error {
	ref, err := formatRefName(name)
	if err != nil {
		return err
	}
	repository, err := cluster.GetRepository(ctx, parent)
	if err != nil {
		return err
	}
	saved, err := cluster.GetCommit(ctx, parent, ref)
	if err != nil {
		return fmt.Errorf("read workspace %s: %w", name, err)
	}
	m, err := parseManifest(saved.Message)
	if err != nil {
		return fmt.Errorf("read workspace %s: %w", name, err)
	}
	input.Refs = map[string]string{ref: saved.ID}
	for branchName, branch := range m.branches {
		if strings.ContainsRune(branchName, utf8.RuneError) {
			return fmt.Errorf("workspace %s has the branch %q, whose name is not UTF-8: rename it, and save again", name, branchName)
		}
		input.Refs[branchName] = branch.id
	}
	if input.ForkPoint == "" {
		// The request is invalid if the parent has no fork point.
		if input.ForkPoint, err = cluster.FindMergeBase(ctx, parent, "", saved.ID); err != nil && client.GetCode(err) != client.CodeInvalid {
			return err
		}
	}
	// A clone need not have the default branch, but a fork does.
	head := branchPrefix + repository.DefaultBranch
	if input.Refs[head] = cmp.Or(input.Refs[head], input.ForkPoint); input.Refs[head] == "" {
		tip, err := cluster.GetCommit(ctx, parent, head)
		if err != nil {
			return fmt.Errorf("workspace %s lacks the default branch: %w", name, err)
		}
		input.Refs[head] = tip.ID
	}
	return nil
}
