// Package stockgit runs the installed git, independently of the user's configuration.
package stockgit

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
)

// NewCommand returns a git command that runs in directory.
func NewCommand(directory string, arguments ...string) *exec.Cmd {
	command := exec.Command("git", arguments...)
	command.Dir = directory
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0", "GIT_DEFAULT_HASH=sha1",
		"GIT_AUTHOR_NAME=Agent", "GIT_COMMITTER_NAME=Agent", "EMAIL=agent@example.com",
	}
	return command
}

// Run returns the trimmed output of a git command; input may be nil. The error omits the
// arguments, which may contain a token.
func Run(directory string, input io.Reader, arguments ...string) (string, error) {
	output, err := RunWithEnvironment(directory, nil, input, arguments...)
	return string(bytes.TrimSpace(output)), err
}

// RunWithEnvironment is Run with further environment variables. It returns the exact output.
func RunWithEnvironment(directory string, environment []string, input io.Reader, arguments ...string) ([]byte, error) {
	var messages bytes.Buffer
	command := NewCommand(directory, arguments...)
	command.Env, command.Stdin, command.Stderr = append(command.Env, environment...), input, &messages
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("git: %w: %.500s", err, bytes.TrimSpace(messages.Bytes()))
	}
	return output, nil
}
