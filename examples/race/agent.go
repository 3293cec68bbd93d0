package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// agent works with the ordinary git binary and remotes that contain a token.
type agent struct {
	name, upstream, directory string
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
	// The server merges the commit with those of the agents that came first, so no agent has to pull and retry.
	return a.runGit(ctx, "push", a.upstream, "HEAD:refs/land/main")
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
