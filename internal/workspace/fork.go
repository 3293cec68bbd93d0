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

// forkPointRef keeps a fork point that the workspace does not reach.
const forkPointRef = "refs/fork-point/task"

// SelectForkRefs makes input a fork of the last save of a workspace in parent. It sets input.Refs to the workspace's
// ref and branches, and an empty input.ForkPoint to the parent's.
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
	defaultBranch := branchPrefix + repository.DefaultBranch
	for branchName, branch := range m.branches {
		// No repository can have such a branch beside its default branch. The workspace still restores it.
		if branchName != defaultBranch && (isWithin(branchName, defaultBranch) || isWithin(defaultBranch, branchName)) {
			continue
		}
		if strings.ContainsRune(branchName, utf8.RuneError) {
			return fmt.Errorf("workspace %s has the branch %q, whose name is not UTF-8: rename it, and save again", name, branchName)
		}
		input.Refs[branchName] = branch.id
	}
	isExplicit := input.ForkPoint != ""
	if !isExplicit {
		// The request is invalid if the parent has no fork point.
		if input.ForkPoint, err = cluster.GetForkPoint(ctx, parent, saved.ID); err != nil && client.GetCode(err) != client.CodeInvalid {
			return err
		}
	}
	if input.ForkPoint == "" {
		// The workspace reaches this commit, whereas the tip of the default branch may have the solution.
		if input.ForkPoint, err = cluster.FindMergeBase(ctx, parent, defaultBranch, saved.ID); err != nil && client.GetCode(err) != client.CodeNotFound {
			return err
		}
		// An amend of the only commit of a shallow clone leaves no common ancestor.
		if err == nil && input.ForkPoint == "" && len(m.shallowCommits) > 0 {
			input.ForkPoint = m.shallowCommits[0]
		}
	}
	if input.ForkPoint != "" {
		base, err := cluster.FindMergeBase(ctx, parent, input.ForkPoint, saved.ID)
		if err != nil {
			return err
		}
		if base != input.ForkPoint {
			input.Refs[forkPointRef] = input.ForkPoint
		}
		if base != input.ForkPoint && !isExplicit {
			if err := checkAmendment(ctx, cluster, parent, input.ForkPoint, m.listTips()); err != nil {
				return fmt.Errorf("workspace %s: %w", name, err)
			}
		}
	}
	// A clone need not have the default branch, but a fork does.
	input.Refs[defaultBranch] = cmp.Or(input.Refs[defaultBranch], input.ForkPoint, m.getHeadCommit())
	if input.Refs[defaultBranch] == "" {
		return fmt.Errorf("workspace %s has no commit for the default branch %s: commit, and save again", name, repository.DefaultBranch)
	}
	return nil
}

// checkAmendment returns nil if the history of tips has a rewritten form of forkPoint, which keeps its author and date.
// Any other commit that the workspace does not reach could be the solution, as in a whole fork with an older task.
func checkAmendment(ctx context.Context, cluster *client.Client, parent, forkPoint string, tips []string) error {
	original, err := cluster.GetCommit(ctx, parent, forkPoint)
	if err != nil {
		return err
	}
	for _, tip := range tips {
		for commit, err := range cluster.ListCommitRange(ctx, parent, forkPoint, tip) {
			if err != nil || commit.Author.FormatHeader() == original.Author.FormatHeader() {
				return err
			}
		}
	}
	return fmt.Errorf("its history lacks the fork point %s of %s: name the task's commit with --fork-point, "+
		"which the fork then keeps", forkPoint, parent)
}
