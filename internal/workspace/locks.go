package workspace

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// SIGKILL leaves the lock files of a restore and of its git processes. So a restore first records the lock files that
// exist. If the next command finds that record, it removes the others.

// minStaleLockAge is the time for which git itself waits for the lock of packed-refs, its longest timeout.
const minStaleLockAge = time.Second

func (c *clone) getLockRecordPath() string { return filepath.Join(c.privateDirectory, "foreign-locks") }

// listLockFiles returns the existing lock files of the kinds that a restore takes.
func (c *clone) listLockFiles() (paths []string) {
	for _, directory := range slices.Compact([]string{c.gitDirectory, c.commonDirectory}) {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			name, isLock := strings.CutSuffix(entry.Name(), ".lock")
			isPseudoRef := name == strings.ToUpper(name)
			if name == "packed-refs.new" || isLock && (isPseudoRef || name == "packed-refs" || name == "config" || name == "shallow") {
				paths = append(paths, filepath.Join(directory, entry.Name()))
			}
		}
		for _, name := range []string{"refs", "reftable"} {
			_ = filepath.WalkDir(filepath.Join(directory, name), func(path string, _ fs.DirEntry, err error) error { // The callback never fails.
				if err == nil && strings.HasSuffix(path, ".lock") {
					paths = append(paths, path)
				}
				return nil
			})
		}
	}
	// The lock of a restore stays empty. That of git commit has the new index while the editor is open.
	if info, err := os.Lstat(c.indexPath + ".lock"); err == nil && info.Size() == 0 {
		paths = append(paths, c.indexPath+".lock")
	}
	return paths
}

// lockIndex takes the lock of the clone's index. The caller must call unlock after its last git command.
func (c *clone) lockIndex() (unlock func() error, err error) {
	var names []string
	for _, path := range c.listLockFiles() {
		name, _ := filepath.Rel(c.gitDirectory, path) // The clone may be moved.
		names = append(names, name)
	}
	if err := c.replaceFile(c.getLockRecordPath(), joinRecords(names, "\x00")); err != nil {
		return nil, err
	}
	lockPath := c.indexPath + ".lock"
	file, err := os.OpenFile(lockPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock the index, which another git process may be using: %w", err), os.Remove(c.getLockRecordPath()))
	}
	file.Close()
	return func() error {
		if err := os.Remove(lockPath); err != nil {
			return err
		}
		if c.wasGitKilled.Load() { // The record lets the next command remove the locks of that process.
			return nil
		}
		return os.Remove(c.getLockRecordPath())
	}, nil
}

// removeStaleLocks removes the lock files that a killed restore left.
func (c *clone) removeStaleLocks() error {
	record, err := os.ReadFile(c.getLockRecordPath())
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	foreignNames := splitRecords(string(record), "\x00")
	for _, path := range c.listLockFiles() {
		name, _ := filepath.Rel(c.gitDirectory, path)
		before, err := os.Lstat(path)
		if err != nil || slices.Contains(foreignNames, name) {
			continue
		}
		time.Sleep(min(minStaleLockAge, minStaleLockAge-time.Since(before.ModTime()))) // A running git may own the lock.
		if after, err := os.Lstat(path); err == nil && after.ModTime().Equal(before.ModTime()) {
			if err := os.Remove(path); err != nil {
				return err
			}
		}
	}
	return os.Remove(c.getLockRecordPath())
}
