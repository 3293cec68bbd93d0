package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"gitfleet/api"
)

func (s *session) importURL(source string, options importOptions) (*api.Repository, error) {
	if options.cacheDirectory != "" {
		return s.importWithMirror(source, options)
	}
	directory, err := os.MkdirTemp("", "gitfleet-import-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if err := s.cloneSource(source, directory); err != nil {
		return nil, err
	}
	return s.importDirectory(directory, options)
}

func (s *session) cloneSource(source, directory string, flags ...string) error {
	arguments := []string{
		"-c", "clone.defaultRemoteName=origin", // Git 2.31 refuses --origin with --bare.
		"clone", "--bare", "--config=remote.origin.fetch=+refs/notes/*:refs/notes/*",
	}
	if err := s.newGitCommand(".", nil, append(append(arguments, flags...), "--", source, directory)...).Run(); err != nil {
		return fmt.Errorf("git clone: %w", err)
	}
	s.cloneDirectory = directory
	return nil
}

// importWithMirror imports a new clone that borrows the objects of the mirror. The refs and HEAD come from source alone,
// so a stale mirror only enlarges the transfer. The mirror has no remote, and therefore no credentials.
func (s *session) importWithMirror(source string, options importOptions) (*api.Repository, error) {
	entry, err := s.lockCacheEntry(options.cacheDirectory, source)
	if err != nil {
		return nil, fmt.Errorf("--cache-dir: %w", err)
	}
	defer entry.Close()
	mirror, clone := filepath.Join(entry.Name(), "mirror.git"), filepath.Join(entry.Name(), "clone.git")
	if err := os.RemoveAll(clone); err != nil { // A killed import leaves it.
		return nil, err
	}
	defer os.RemoveAll(clone)
	flags := []string{"--config=lfs.storage=" + filepath.Join(entry.Name(), "lfs")}
	_, err = os.Stat(mirror)
	hasMirror := !errors.Is(err, fs.ErrNotExist)
	if hasMirror {
		flags = append(flags, "--reference="+mirror)
	}
	if err := s.cloneSource(source, clone, flags...); err != nil && hasMirror {
		return nil, fmt.Errorf("%w; if the mirror is damaged, delete %s", err, entry.Name())
	} else if err != nil {
		return nil, err
	}
	options.checkedTipsPath = filepath.Join(entry.Name(), "checked-tips")
	imported, importErr := s.importDirectory(clone, options)
	if hasMirror {
		_, err = s.runGit(mirror, "--git-dir=.", "-c", "gc.autoDetach=false", "-c", "maintenance.autoDetach=false", "-c", "protocol.file.allow=always",
			"fetch", "--quiet", "--prune", "--no-write-fetch-head", clone, "+refs/*:refs/*")
	} else if _, err = s.runGit(clone, "config", "--remove-section", "remote.origin"); err == nil {
		err = os.Rename(clone, mirror)
	}
	if err != nil {
		s.printProgress("The mirror was not updated: %v. If this recurs, delete %s.", err, entry.Name())
	}
	return imported, importErr
}

// lockCacheEntry opens the subdirectory of source by its absolute path. Closing it releases the lock.
func (s *session) lockCacheEntry(cacheDirectory, source string) (*os.File, error) {
	if parsed, err := url.Parse(source); err == nil {
		parsed.User = nil // A rotated token keeps its mirror.
		source = parsed.String()
	}
	path, err := filepath.Abs(filepath.Join(cacheDirectory, fmt.Sprintf("%.16x", sha256.Sum256([]byte(source)))))
	if err == nil {
		err = os.MkdirAll(path, 0o700)
	}
	if err != nil {
		return nil, err
	}
	entry, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	descriptor, locked := int(entry.Fd()), make(chan error, 1)
	go func() { locked <- os.NewSyscallError("flock", unix.Flock(descriptor, unix.LOCK_EX)) }()
	select {
	case err = <-locked:
	case <-s.ctx.Done():
		err = s.ctx.Err()
	}
	if err != nil {
		entry.Close()
		return nil, err
	}
	return entry, nil
}
