package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// repositoryVariables would make git use another repository than the one in its directory.
var repositoryVariables = []string{"GIT_DIR", "GIT_COMMON_DIR", "GIT_WORK_TREE", "GIT_OBJECT_DIRECTORY", "GIT_NAMESPACE"}

// newGitCommand returns a git command that prints its own progress and errors. It sees the
// objects that a push sends, without replacements, and fails on a broken ref.
func (s *session) newGitCommand(directory string, environment []string, arguments ...string) *exec.Cmd {
	inherited := slices.DeleteFunc(os.Environ(), func(assignment string) bool {
		name, _, _ := strings.Cut(assignment, "=")
		return slices.Contains(repositoryVariables, name)
	})
	command := exec.CommandContext(s.ctx, "git", arguments...)
	command.Env = slices.Concat(inherited, environment, []string{"GIT_NO_REPLACE_OBJECTS=1", "GIT_REF_PARANOIA=1"})
	if s.cloneDirectory != "" && directory == s.cloneDirectory {
		command.Env = append(command.Env, "GIT_DIR=.") // With safe.bareRepository=explicit, git does not discover it.
	}
	command.Dir, command.Stderr = directory, s.diagnostics
	return command
}

// runGit returns git's standard output.
func (s *session) runGit(directory string, arguments ...string) (string, error) {
	output, err := s.newGitCommand(directory, nil, arguments...).Output()
	if err != nil {
		err = fmt.Errorf("git %s: %w", arguments[0], err)
	}
	return strings.TrimSuffix(string(output), "\n"), err
}
