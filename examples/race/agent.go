package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const (
	initialBackoff = 200 * time.Millisecond
	maxBackoff     = 6 * time.Second
)

// agent works with the ordinary git binary and remotes that contain a token.
type agent struct {
	name, upstream, directory string
	rejectionCount            int
}

func (a *agent) runTask(ctx context.Context, forkRemote string) (err error) {
	if a.directory, err = os.MkdirTemp("", "gitfleet-"+a.name+"-"); err != nil {
		return err
	}
	defer os.RemoveAll(a.directory)
	if err := a.runGit(ctx, "clone", "--depth=1", forkRemote, "."); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(a.directory, a.name+".txt"), []byte("Result of "+a.name+"\n"), 0o644); err != nil {
		return err
	}
	for _, arguments := range [][]string{{"add", "."}, {"commit", "--message=Add result of " + a.name}, {"push", "origin", "main"}} {
		if err := a.runGit(ctx, arguments...); err != nil {
			return err
		}
	}
	return a.pushUpstream(ctx)
}

// pushUpstream repeats rebase and push. A push is a compare-and-swap, so of the agents that
// rebased onto the same commit exactly one succeeds.
func (a *agent) pushUpstream(ctx context.Context) error {
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		if err := a.runGit(ctx, "pull", "--rebase", a.upstream, "main"); err != nil {
			return err
		}
		err := a.runGit(ctx, "push", a.upstream, "main")
		if err == nil || !strings.Contains(err.Error(), "[rejected]") {
			return err
		}
		a.rejectionCount++
		select {
		case <-time.After(rand.N(backoff)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// runGit ignores the user's configuration, which might sign commits or store the tokens.
func (a *agent) runGit(ctx context.Context, arguments ...string) error {
	options := []string{"-c", "user.name=" + a.name, "-c", "user.email=" + a.name + "@example.com", "-c", "maintenance.auto=false"}
	command := exec.CommandContext(ctx, "git", append(options, arguments...)...)
	command.Dir = a.directory
	command.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0", "LC_ALL=C")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: git %s: %w\n%s", a.name, arguments[0], err, output)
	}
	return nil
}
