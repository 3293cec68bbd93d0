package durabletest

import (
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// pageCache holds the changes below root that a power loss could undo.
type pageCache struct {
	root     string
	existing map[string]bool
	// unsyncedContents needs a sync of each path, and unsyncedEntries one of its directory.
	unsyncedContents, unsyncedEntries map[string]bool
}

func isBelow(path, directory string) bool { return strings.HasPrefix(path+"/", directory+"/") }

// applyCall fails if call renames a file whose content is not durable.
func (c *pageCache) applyCall(call *systemCall) error {
	switch source, path := call.paths[0], call.paths[len(call.paths)-1]; {
	case strings.HasPrefix(call.result, "-1"):
	case call.name == "syncfs":
		clear(c.unsyncedContents)
		clear(c.unsyncedEntries)
	case call.isSync():
		delete(c.unsyncedContents, path)
		maps.DeleteFunc(c.unsyncedEntries, func(entry string, _ bool) bool { return filepath.Dir(entry) == path })
	case call.name == "openat" || call.name == "mkdirat":
		if !c.existing[path] && (call.name == "mkdirat" || strings.Contains(call.arguments, "O_CREAT")) {
			c.existing[path], c.unsyncedEntries[path] = true, true
		}
	case call.name == "unlinkat":
		c.removePath(path)
	case strings.HasPrefix(call.name, "rename"):
		if c.unsyncedContents[source] && isBelow(path, c.root) {
			return fmt.Errorf("%s was renamed to %s before its content was synced", source, path)
		}
		c.removePath(source)
		c.existing[path], c.unsyncedEntries[path] = true, true
		delete(c.unsyncedContents, path)
	case call.name == "copy_file_range":
		c.unsyncedContents[path] = true
	default:
		c.unsyncedContents[source] = true
	}
	return nil
}

func (c *pageCache) removePath(path string) {
	delete(c.existing, path)
	delete(c.unsyncedContents, path)
	delete(c.unsyncedEntries, path)
}

// listUnsynced omits the directories named tmp, which a node empties when it starts.
func (c *pageCache) listUnsynced() (changes []string) {
	for kind, paths := range map[string]map[string]bool{"content": c.unsyncedContents, "directory entry": c.unsyncedEntries} {
		for path := range paths {
			if isBelow(path, c.root) && !strings.Contains(path[len(c.root):]+"/", "/tmp/") {
				changes = append(changes, kind+" of "+path)
			}
		}
	}
	return changes
}

// RequireDurable calls write, and fails unless each file and directory that it has created or
// written at or below root is durable on its return, and each renamed file was durable before. The
// same must hold at each write to a file in dependentDirectories.
func RequireDurable(t testing.TB, root string, write func() error, dependentDirectories ...string) {
	t.Helper()
	checkDurability(t, root, write, dependentDirectories)
}

// checkDurability returns the number of calls of each kind of sync.
func checkDurability(t testing.TB, root string, write func() error, dependentDirectories []string) (syncCounts map[string]int) {
	t.Helper()
	cache := pageCache{root: root, existing: map[string]bool{}, unsyncedContents: map[string]bool{}, unsyncedEntries: map[string]bool{}}
	_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		cache.existing[path] = err == nil
		return nil
	})
	stop := startTrace(t)
	require.NoError(t, write())
	syncCounts, hasChanged := map[string]int{}, false
	for _, call := range stop() {
		isDependent := func(directory string) bool { return isBelow(call.paths[0], directory) }
		if strings.Contains(call.name, "write") && slices.ContainsFunc(dependentDirectories, isDependent) {
			require.True(t, hasChanged, "%s was written before %s", call.paths[0], root)
			require.Empty(t, cache.listUnsynced(), "unsynced when %s was written", call.paths[0])
		}
		require.NoError(t, cache.applyCall(&call))
		hasChanged = hasChanged || len(cache.listUnsynced()) > 0
		if call.isSync() {
			syncCounts[call.name]++
		}
	}
	require.True(t, hasChanged, "the trace has no change below %s", root)
	require.Empty(t, cache.listUnsynced(), "unsynced on return")
	return syncCounts
}

// RequireDurableOrError is RequireDurable for the function that prepare returns for a new
// directory. It then repeats both once for each sync, makes that sync fail, and expects an error.
// write must sync on its own goroutine.
func RequireDurableOrError(t testing.TB, prepare func(directory string) (write func() error)) {
	t.Helper()
	runtime.LockOSThread() // strace counts the calls of each thread.
	defer runtime.UnlockOSThread()
	root := t.TempDir()
	for name, count := range checkDurability(t, root, prepare(root), nil) {
		for number := 1; number <= count; number++ {
			write := prepare(t.TempDir())
			stop := startTrace(t, fmt.Sprintf("--inject=%s:error=EIO:when=%d", name, number))
			require.ErrorContains(t, write(), "input/output error", "call %d of %s failed", number, name)
			stop()
		}
	}
}

// FailSyncs makes the syncs of paths, or all syncs if there are none, fail until restore is called.
func FailSyncs(t testing.TB, paths ...string) (restore func()) {
	t.Helper()
	options := ListSyncFailureOptions()
	for _, path := range paths {
		options = append(options, "--trace-path="+path)
	}
	stop := startTrace(t, options...)
	return func() { stop() }
}

// ListSyncFailureOptions returns the options with which strace makes every sync fail with EIO. For an
// asynchronous sync, it overwrites the io_event with two zero words and the little-endian result -EIO.
func ListSyncFailureOptions() []string {
	failedEvent := strings.Repeat("00", 16) + "fbffffffffffffff"
	return []string{"--inject=fsync,fdatasync,syncfs:error=EIO", "--inject=io_getevents:poke_exit=@arg4=" + failedEvent}
}
