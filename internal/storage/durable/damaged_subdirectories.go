package durable

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
)

// rebuildSuffix names a directory while its intact entries move to its replacement.
const rebuildSuffix = ".rebuild"

// QuarantineDamagedEntries frees the names in directory whose inode is damaged, also those of subdirectories. It removes
// nothing, because fsck may recover the last copy of a file. Nothing else may use directory until a call has
// succeeded. A call continues the work of an interrupted one.
func QuarantineDamagedEntries(directory, quarantineDirectory string) error {
	source := directory + rebuildSuffix
	if _, err := os.Lstat(source); errors.Is(err, fs.ErrNotExist) {
		// The user of directory creates it, or reports that it is unreadable.
		if _, damagedNames, _ := classifyEntries(directory); len(damagedNames) == 0 {
			return nil
		}
		if err := os.Rename(directory, source); err != nil {
			return err
		}
	}
	intactNames, damagedNames, err := classifyEntries(source)
	if err := errors.Join(err, os.MkdirAll(directory, 0o700), SyncDirectory(filepath.Dir(directory))); err != nil {
		return err
	}
	for _, name := range intactNames {
		if err := os.Rename(filepath.Join(source, name), filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	if err := errors.Join(SyncDirectory(directory), SyncDirectory(source)); err != nil {
		return err
	}
	slog.Error("set aside entries with a damaged inode; check the file system", "directory", directory, "names", damagedNames, "moved_to", quarantineDirectory)
	return errors.Join(quarantineDirectoryTree(source, quarantineDirectory), SyncDirectory(filepath.Dir(directory)))
}

func classifyEntries(directory string) (intactNames, damagedNames []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if _, err := os.Lstat(filepath.Join(directory, entry.Name())); IsInodeDamage(err) {
			damagedNames = append(damagedNames, entry.Name())
		} else {
			intactNames = append(intactNames, entry.Name())
		}
	}
	return intactNames, damagedNames, err
}
