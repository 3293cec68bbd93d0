package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/backup"
	"gitfleet/test/testcluster"
)

const forkCount = 4

// createForks creates team/baseline and written forks of its successive versions, and returns the refs of all by base name.
func (f *fixture) createForks() (tree *testcluster.WorkTree, refs map[string]string) {
	tree, refs = testcluster.NewWorkTree(f.t), map[string]string{}
	f.Nodes[0].CreateRepository("team/baseline")
	f.pushFile(tree, "team/baseline", fileBytes)
	for index := range forkCount {
		name := fmt.Sprint("fork-", index)
		f.forkRepository("team/baseline", api.ForkRequest{Name: "team/" + name})
		f.pushFile(tree, "team/"+name, inlineBytes)
		f.pushFile(tree, "team/baseline", inlineBytes)
		refs[name] = f.listRefs("team/" + name)
	}
	refs["baseline"] = f.listRefs("team/baseline")
	return tree, refs
}

// runWithPause runs command in the background, and change at its first selected call. Selected calls wait for change.
func runWithPause(cluster backup.Cluster, isSelected func(operation string, message []byte) bool, command func(backup.Cluster) error, change func()) error {
	paused, resumed, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	pause := sync.OnceFunc(func() { close(paused) })
	go func() {
		defer pause()
		result <- command(interceptedCluster{cluster, func(operation string, message []byte, forward func() error) error {
			if isSelected(operation, message) {
				pause()
				<-resumed
			}
			return forward()
		}})
	}()
	<-paused
	func() {
		defer close(resumed)
		change()
	}()
	return <-result
}

func selectOperation(selected string) func(string, []byte) bool {
	return func(operation string, _ []byte) bool { return operation == selected }
}

func (f *fixture) tryCreate(cluster backup.Cluster) error {
	summary, err := backup.Create(f.t.Context(), cluster, f.store, backup.CreateOptions{Log: f.t.Logf})
	if err == nil && summary.Status != backup.StatusComplete {
		return fmt.Errorf("the backup omits %v", summary.Omitted)
	}
	return err
}

func TestBackup_continuesThroughWritesDeletionsAndFailovers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	tree, refs := f.createForks()
	var stopped *testcluster.Node
	require.NoError(t, runWithPause(f.admin, selectOperation(backupapi.ExportOperation), f.tryCreate, func() {
		_, err := backup.Delete(t.Context(), f.store, backup.DeleteOptions{KeptCount: 1})
		require.ErrorContains(t, err, "`gitfleet backup create` is using the store")
		f.Nodes[0].DeleteRepository("team/fork-0")
		delete(refs, "fork-0")
		tree.RunGit("push", "--force", f.getRemote("team/fork-1"), fmt.Sprintf("HEAD~%d:main", 2*forkCount))
		require.NotZero(t, f.pruneNow("team/fork-1").RemovedObjects)
		refs["fork-1"] = f.listRefs("team/fork-1")
		stopped = f.GetOwner("team/baseline")
		f.Nodes[0].DeleteRepository("team/baseline")
		delete(refs, "baseline")
		f.WaitUntilHealthy()
		stopped.Kill()
	}))
	stopped.Start()
	stopped.WaitUntilReady()
	f.WaitUntilHealthy()

	for name := range refs {
		f.Nodes[0].DeleteRepository("team/" + name)
	}
	f.waitForDiskBytes(0, "team")
	require.NoError(t, runWithPause(f.admin, selectOperation(backupapi.StepOperation), func(cluster backup.Cluster) error {
		report, err := backup.Restore(t.Context(), cluster, f.store, backup.RestoreOptions{Log: t.Logf})
		if err == nil {
			assert.Empty(t, report.Failures)
			assert.EqualValues(t, len(refs), report.RestoredCount+report.PresentCount)
		}
		return err
	}, stopped.Kill))
	for name, expected := range refs {
		f.requireIntact("team/"+name, expected)
	}
	f.waitForDiskBytes(fileBytes*5/4, "team")
}

// cancelAtCall returns a context that ends once the cluster has answered the first call of operation that contains text.
func (f *fixture) cancelAtCall(selected, text string) (context.Context, backup.Cluster) {
	ctx, cancel := context.WithCancel(f.t.Context())
	f.t.Cleanup(cancel)
	return ctx, interceptedCluster{f.admin, func(operation string, message []byte, forward func() error) error {
		err := forward()
		if operation == selected && bytes.Contains(message, []byte(text)) {
			cancel()
		}
		return err
	}}
}

func TestBackup_repeatsAfterInterruptionsAndLostAnswers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	tree, refs := f.createForks()

	failLast := func(failure error) backup.Cluster {
		return interceptedCluster{f.admin, func(operation string, message []byte, forward func() error) error {
			if operation == backupapi.ExportOperation && bytes.Contains(message, []byte("work/last")) {
				return failure
			}
			return forward()
		}}
	}
	ctx, cluster := f.cancelAtCall(backupapi.ReadOperation, "")
	_, err := backup.Create(ctx, cluster, f.store, backup.CreateOptions{Log: t.Logf})
	require.ErrorIs(t, err, context.Canceled)
	summaries, err := backup.List(t.Context(), f.store)
	require.NoError(t, err)
	require.Empty(t, summaries)
	f.Nodes[0].CreateRepository("work/last")
	f.pushFile(testcluster.NewWorkTree(t), "work/last", inlineBytes)
	partial := f.createBackup(failLast(&client.Error{Code: client.CodeConflict, Message: "lost pack"}))
	require.Equal(t, backup.StatusPartial, partial.Status)
	require.Equal(t, []backup.Failure{{Name: "work/last", Error: "lost pack"}}, partial.Omitted)
	require.Contains(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "work"}).Failures[0].Error, "not in this backup")
	require.Less(t, f.createBackup(f.admin).AddedBytes, int64(rowBytes))

	options := backup.RestoreOptions{Selection: "team", NewName: "copy", Log: t.Logf}
	for _, call := range [][2]string{{backupapi.BeginOperation, ""}, {backupapi.StepOperation, ""}, {backupapi.FinishOperation, "copy/baseline"}, {backupapi.BeginOperation, "copy/fork"}} {
		ctx, cluster = f.cancelAtCall(call[0], call[1])
		_, err = backup.Restore(ctx, cluster, f.store, options)
		require.ErrorIs(t, err, context.Canceled, call)
		if call[1] == "" {
			require.Equal(t, http.StatusNotFound, f.Nodes[0].Send(http.MethodGet, "/v1/repos/copy/baseline", nil).StatusCode)
		}
	}
	var answered sync.Map
	report := f.restoreBackup(interceptedCluster{f.admin, func(_ string, message []byte, forward func() error) error {
		err := forward()
		if _, isRepeated := answered.LoadOrStore(string(message), nil); !isRepeated && !bytes.Contains(message, []byte("AfterName")) {
			return errors.New("the answer was lost")
		}
		return err
	}}, options)
	require.Empty(t, report.Failures)
	for name, expected := range refs {
		f.requireIntact("copy/"+name, expected)
	}
	f.waitForDiskBytes(fileBytes*5/4, "copy")
	f.Nodes[0].Call(http.MethodDelete, "/v1/namespaces/copy", nil, nil)
	f.waitForDiskBytes(0, "copy")

	// An existing repository is not changed, and a fork shares the layers that the cluster still has.
	f.pushFile(tree, "team/baseline", inlineBytes)
	changedRefs := f.listRefs("team/baseline")
	result, err := runBackupCommand[backup.RestoreReport](t, f.buildEnvironment(), "restore", f.directory, "team/")
	require.ErrorContains(t, err, "team/baseline: a repository with this name already exists")
	require.EqualValues(t, forkCount, result.PresentCount)
	require.Equal(t, changedRefs, f.listRefs("team/baseline"))
	_, err = runBackupCommand[backup.RestoreReport](t, f.buildEnvironment(), "restore", f.directory, "team/fork-2", "--as", "copy/single")
	require.NoError(t, err)
	require.EqualValues(t, f.getRepository("team/baseline").ID, f.getRepository("copy/single").ParentID)
	f.Nodes[0].Call(http.MethodDelete, "/v1/namespaces/team", nil, nil)
	f.waitForDiskBytes(fileBytes*5/4, "team", "copy")
	f.requireIntact("copy/single", refs["fork-2"])
}

func TestBackup_namesDamagedDataAndReplacesIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	_, refs := f.createForks()
	f.Nodes[0].Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/unrelated"}, nil)

	// An extent that is gone fails an attempt. The next one copies only the remaining ranges.
	var readCount atomic.Int32
	first := f.createBackup(interceptedCluster{f.admin, func(operation string, _ []byte, forward func() error) error {
		if operation == backupapi.ReadOperation && readCount.Add(1) == 2 {
			return &client.Error{Retryable: true, Message: "the extent was retired"}
		}
		return forward()
	}})
	require.Equal(t, backup.StatusComplete, first.Status)
	require.Less(t, first.TotalBytes, int64(fileBytes+rowBytes))

	bundles, err := filepath.Glob(filepath.Join(f.directory, "bundles", "*"))
	require.NoError(t, err)
	require.Len(t, bundles, 1)
	content, err := os.ReadFile(bundles[0])
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(bundles[0], content, 0o600))
	expectedMessage := "bundles/" + filepath.Base(bundles[0]) + " do not match their checksum"
	verification, err := runBackupCommand[backup.Verification](t, nil, "verify", f.directory)
	require.ErrorContains(t, err, expectedMessage)
	require.EqualValues(t, 1, verification.IntactCount)
	report := f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"})
	require.EqualValues(t, 1, report.RestoredCount)
	require.Len(t, report.Failures, len(refs))
	for _, failure := range report.Failures {
		require.Contains(t, failure.Error, expectedMessage)
		require.Equal(t, http.StatusNotFound, f.Nodes[0].Send(http.MethodGet, "/v1/repos/"+failure.Name, nil).StatusCode)
	}
	f.waitForDiskBytes(0, "copy")

	require.NoError(t, os.Remove(bundles[0]))
	second := f.createBackup(f.admin)
	require.Greater(t, second.AddedBytes, int64(fileBytes))
	summaries, err := runBackupCommand[[]backup.Summary](t, nil, "list", f.directory)
	require.NoError(t, err)
	require.Equal(t, []string{backup.StatusDamaged, backup.StatusComplete}, []string{summaries[0].Status, summaries[1].Status})
	require.Contains(t, summaries[0].Error, filepath.Base(bundles[0])+" is missing")
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"}).Failures)
	f.requireIntact("copy/fork-3", refs["fork-3"])

	for expected, arguments := range map[string][]string{
		"has no repository or namespace tea":       {"restore", f.directory, "tea"},
		"has no repository or namespace team/fork": {"restore", f.directory, "team/fork"},
		"has no backup \"absent\"":                 {"restore", f.directory, "--backup=absent"},
		"the backup id is empty":                   {"restore", f.directory, "--backup="},
		"has no finished backup":                   {"restore", t.TempDir()},
		"a new name needs":                         {"restore", f.directory, "--as=other"},
		"the store does not exist":                 {"delete", "mistyped", "--keep=1"},
		"--keep with a count":                      {"delete", f.directory, "--keep=0"},
		"expected a directory or s3:":              {"create", "gs://bucket"},
		`the store is "s3:/bucket"`:                {"list", "s3:/bucket"},
		"needs the variables AWS_":                 {"list", "s3://bucket"},
	} {
		_, err := runBackupCommand[any](t, f.buildEnvironment(), arguments...)
		require.ErrorContains(t, err, expected)
	}
}
