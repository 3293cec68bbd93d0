package testcluster

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"gitfleet/internal/git/gittest"

	"github.com/stretchr/testify/require"
)

// WorkTree is a client's repository in a temporary directory.
type WorkTree struct {
	Directory string
	// Environment holds further variables of each git command.
	Environment []string
	t           testing.TB
}

// NewEmptyDirectory returns a directory into which a client can clone.
func NewEmptyDirectory(t testing.TB) *WorkTree { return &WorkTree{Directory: t.TempDir(), t: t} }

// NewWorkTree creates an empty repository on the branch main. options are those of git init.
func NewWorkTree(t testing.TB, options ...string) *WorkTree {
	t.Helper()
	w := NewEmptyDirectory(t)
	w.RunGit(append([]string{"init", "--initial-branch=main"}, options...)...)
	return w
}

// CloneWorkTree clones remote. options are those of git clone.
func CloneWorkTree(t testing.TB, remote string, options ...string) *WorkTree {
	t.Helper()
	w := NewEmptyDirectory(t)
	w.RunGit(append([]string{"clone", remote, "."}, options...)...)
	return w
}

// TryGit runs git and returns its trimmed standard output. The error contains standard error.
func (w *WorkTree) TryGit(arguments ...string) (string, error) {
	return w.executeGit(nil, new(strings.Builder), arguments)
}

// TraceGit runs git and returns its standard error, with the HTTP headers and pkt-lines traced.
func (w *WorkTree) TraceGit(arguments ...string) string {
	w.t.Helper()
	var diagnostics strings.Builder
	_, err := w.executeGit([]string{"GIT_TRACE_PACKET=1", "GIT_TRACE_CURL=1", "GIT_TRACE_CURL_NO_DATA=1"}, &diagnostics, arguments)
	require.NoError(w.t, err)
	return diagnostics.String()
}

func (w *WorkTree) executeGit(environment []string, diagnostics *strings.Builder, arguments []string) (string, error) {
	ctx, cancel := context.WithTimeout(w.t.Context(), Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "git", arguments...)
	command.Dir, command.Env, command.Stderr = w.Directory, gittest.BuildEnvironment(append(environment, w.Environment...)...), diagnostics
	command.WaitDelay = 10 * time.Second // The remote helper of a killed git keeps the pipes open.
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("git %s: %w\n%s", strings.Join(arguments, " "), err, diagnostics.String())
	}
	return strings.TrimSpace(string(output)), err
}

// RunGit is TryGit that fails the test on an error.
func (w *WorkTree) RunGit(arguments ...string) string {
	w.t.Helper()
	output, err := w.TryGit(arguments...)
	require.NoError(w.t, err)
	return output
}

// TryCommitFile writes one file, commits it and returns the commit id.
func (w *WorkTree) TryCommitFile(name string, content []byte) (string, error) {
	path := filepath.Join(w.Directory, name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644)); err != nil {
		return "", err
	}
	for _, arguments := range [][]string{{"add", "--", name}, {"commit", "--allow-empty", "--message=Change " + name}} {
		if _, err := w.TryGit(arguments...); err != nil {
			return "", err
		}
	}
	return w.TryGit("rev-parse", "HEAD")
}

// CommitFile is TryCommitFile that fails the test on an error.
func (w *WorkTree) CommitFile(name string, content []byte) string {
	w.t.Helper()
	id, err := w.TryCommitFile(name, content)
	require.NoError(w.t, err)
	return id
}

// GenerateBytes returns size incompressible bytes that depend only on seed.
func GenerateBytes(seed uint64, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data) // ChaCha8.Read never fails.
	return data
}
