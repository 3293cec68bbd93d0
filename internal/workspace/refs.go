package workspace

import (
	"fmt"
	"slices"
	"strings"
)

// localRefs is the state of a clone's refs.
type localRefs struct {
	// manifest has only head and branches.
	manifest
	// otherIDs maps the refs that are not stored, such as tags, to their ids. It omits remote-tracking branches.
	otherIDs map[string]string
	// otherWorktrees maps each branch that another working tree has checked out to the path of that tree.
	otherWorktrees map[string]string
	omissions      []string
}

func (c *clone) readRefs() (*localRefs, error) {
	output, warnings, err := c.git.withVariables("LC_ALL=C").runWithWarnings("for-each-ref", "--format=%(refname)%00%(objectname)%00%(HEAD)%00"+
		"%(symref)%00%(worktreepath)%00")
	if err != nil {
		return nil, err
	}
	// Other lines are traces.
	warnings = slices.DeleteFunc(warnings, func(line string) bool { return !strings.HasPrefix(line, "warning: ") })
	values, err := c.getConfiguration()
	if err != nil {
		return nil, err
	}
	refs := &localRefs{otherIDs: map[string]string{}, otherWorktrees: map[string]string{}, omissions: warnings}
	refs.branches = map[string]branch{}
	for _, record := range splitRecords(output, "\x00\n") {
		fields := strings.Split(record, "\x00")
		name, id, isHead, target, worktree := fields[0], fields[1], fields[2] == "*", fields[3], fields[4]
		if !strings.HasPrefix(name, branchPrefix) {
			if !strings.HasPrefix(name, "refs/remotes/") {
				refs.otherIDs[name] = id
			}
			continue
		}
		refs.branches[name] = branch{id: id, upstream: values.getUpstream(name)}
		if target != "" {
			refs.omissions = append(refs.omissions, fmt.Sprintf("the link from %q to %q; both are branches", name, target))
		}
		if isHead {
			refs.head = name
		} else if worktree != "" {
			refs.otherWorktrees[name] = worktree
		}
	}
	if refs.head == "" { // HEAD is unborn or detached.
		if refs.head, err = c.git.run("symbolic-ref", "--quiet", "HEAD"); hasExitCode(err, 1) {
			refs.head, err = c.git.run("rev-parse", "--verify", "HEAD")
		}
	}
	return refs, err
}

// checkOtherWorktrees refuses a restore that would change the HEAD commit of another working tree.
func (refs *localRefs) checkOtherWorktrees(saved manifest) error {
	for name, worktree := range refs.otherWorktrees {
		if branch, isSaved := saved.branches[name]; name == saved.head || isSaved && branch.id != refs.branches[name].id {
			return fmt.Errorf("%s is checked out in the working tree %q: switch that to another branch", name, worktree)
		}
	}
	return nil
}

// writeRefs changes the branches and HEAD from current to saved. It keeps the branches of other working trees.
func (c *clone) writeRefs(current *localRefs, saved manifest) (err error) {
	const reflogMessage = "gitfleet workspace restore"
	var deletions, updates []string
	for name, branch := range current.branches {
		if _, isSaved := saved.branches[name]; !isSaved && current.otherWorktrees[name] == "" {
			deletions = append(deletions, "delete "+name+" "+branch.id)
		}
	}
	for name, branch := range saved.branches {
		if old := current.branches[name]; old.id != branch.id {
			// The old id of a new branch is empty, which requires it to be absent.
			updates = append(updates, "update "+name+" "+branch.id+" "+old.id)
		}
	}
	// One transaction cannot replace the branch a by a/b.
	for _, commands := range [][]string{deletions, updates} {
		git := c.git.withInput(joinRecords(commands, "\n"))
		if _, err := git.run("update-ref", "-m", reflogMessage, "--no-deref", "--stdin"); err != nil {
			return err
		}
	}
	if saved.isDetached() {
		_, err = c.git.run("update-ref", "-m", reflogMessage, "--no-deref", "HEAD", saved.head)
	} else {
		_, err = c.git.run("symbolic-ref", "-m", reflogMessage, "HEAD", saved.head)
	}
	if err != nil {
		return err
	}
	return c.writeUpstreams(saved)
}

// writeUpstreams gives the saved branches their upstreams in origin, and removes those that they did not have.
func (c *clone) writeUpstreams(saved manifest) error {
	values, err := c.getConfiguration()
	if err != nil {
		return err
	}
	for name, branch := range saved.branches {
		if branch.upstream == values.getUpstream(name) {
			continue
		}
		section := getBranchSection(name)
		for _, setting := range [][2]string{{section + ".remote", "origin"}, {section + ".merge", branch.upstream}} {
			arguments := []string{"config", "--replace-all", setting[0], setting[1]}
			if branch.upstream == "" {
				arguments = []string{"config", "--unset-all", setting[0]}
			}
			// Exit code 5 means that the key is in another file than the clone's own.
			if _, err := c.git.run(arguments...); err != nil && !hasExitCode(err, 5) {
				return err
			}
		}
	}
	return nil
}
