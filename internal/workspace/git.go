package workspace

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// gitRunner runs git. Its with methods return a modified copy.
type gitRunner struct {
	ctx                  context.Context
	directory, input     string
	environment, options []string
	// temporaryIndexPath is set by forkIndex.
	temporaryIndexPath string
	// inheritedFiles stay open in git.
	inheritedFiles []*os.File
	// outputFile, unless it is nil, gets the standard output.
	outputFile *os.File
	// wasKilled, unless it is nil, is set if a signal ends git.
	wasKilled *atomic.Bool
}

func (g gitRunner) withVariables(assignments ...string) gitRunner {
	g.environment = slices.Concat(g.environment, assignments)
	return g
}

func (g gitRunner) withSettings(settings ...string) gitRunner {
	g.options = slices.Clone(g.options)
	for _, setting := range settings {
		g.options = append(g.options, "-c", setting)
	}
	return g
}

func (g gitRunner) withInput(input string) gitRunner {
	g.input = input
	return g
}

// run returns git's standard output without the final newline.
func (g gitRunner) run(arguments ...string) (string, error) {
	output, _, err := g.runWithWarnings(arguments...)
	return output, err
}

// runWithWarnings also returns the lines of git's standard error, where git names what it skips.
func (g gitRunner) runWithWarnings(arguments ...string) (output string, warnings []string, err error) {
	var stdout, stderr strings.Builder
	command := exec.CommandContext(g.ctx, "git", slices.Concat(g.options, arguments)...)
	command.Dir, command.Env, command.Stdout, command.Stderr = g.directory, g.environment, &stdout, &stderr
	command.ExtraFiles = g.inheritedFiles
	if g.outputFile != nil {
		command.Stdout = g.outputFile
	}
	if g.input != "" {
		command.Stdin = strings.NewReader(g.input)
	}
	// After SIGTERM, git removes its lock files.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 10 * time.Second
	if err := command.Run(); err != nil {
		if g.wasKilled != nil && hasExitCode(err, -1) {
			g.wasKilled.Store(true)
		}
		return "", nil, fmt.Errorf("git %s: %w: %s", arguments[0], err, strings.TrimSpace(stderr.String()))
	}
	return strings.TrimSuffix(stdout.String(), "\n"), splitRecords(stderr.String(), "\n"), nil
}

// listRecords runs a command that terminates each record of its output with NUL.
func (g gitRunner) listRecords(arguments ...string) ([]string, error) {
	output, err := g.run(arguments...)
	return splitRecords(output, "\x00"), err
}

// change is one file of a diff.
type change struct{ newMode, oldID, newID, path string }

// listChanges runs git diff-tree or git diff-index.
func (g gitRunner) listChanges(command string, arguments ...string) (changes []change, err error) {
	records, err := g.listRecords(slices.Concat([]string{command, "-r", "-z"}, arguments, []string{"--"})...)
	for i := 0; i+1 < len(records); i += 2 { // ":OLD_MODE NEW_MODE OLD_ID NEW_ID STATUS" precedes each path.
		fields := strings.Fields(records[i])
		changes = append(changes, change{newMode: fields[1], oldID: fields[2], newID: fields[3], path: records[i+1]})
	}
	return changes, err
}

// updateIndex runs git update-index with options for paths, unless there are none.
func (g gitRunner) updateIndex(paths []string, options ...string) (err error) {
	if len(paths) > 0 {
		_, err = g.withInput(joinRecords(paths, "\x00")).run(slices.Concat([]string{"update-index"}, options, []string{"-z", "--stdin"})...)
	}
	return err
}

func splitRecords(text, terminator string) []string {
	if text == "" {
		return nil
	}
	return strings.Split(strings.TrimSuffix(text, terminator), terminator)
}

func joinRecords(records []string, terminator string) string {
	if len(records) == 0 {
		return ""
	}
	return strings.Join(records, terminator) + terminator
}

func hasExitCode(err error, code int) bool {
	var exitError *exec.ExitError
	return errors.As(err, &exitError) && exitError.ExitCode() == code
}
