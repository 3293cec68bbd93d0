// Package workspace saves the branches, HEAD, index and working tree of a clone as a commit under refs/workspaces/ of
// its origin, and restores them. It runs on the client and uses the installed git, 2.31 or later.
//
// Git decides which files are ignored and how a patch shows them, and git-lfs what to upload. A restore writes files byte
// for byte, since line ending conversion cannot always be reversed. For that the package keeps a private Git directory
// inside the clone's. It shares the clone's objects, has attributes that disable every conversion, and has an index that
// caches the ids of the working tree's files. filters.go has the exception.
//
// docs/formats.md describes the stored commit.
package workspace

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"gitfleet/internal/git/protocol"
)

// rawAttributes has precedence over every .gitattributes file.
const rawAttributes = "* -text -eol -crlf -filter -ident -working-tree-encoding\n"

// commonSettings keep git from running the user's programs, and from writing an index that depends on other files.
var commonSettings = []string{
	"core.hooksPath=" + os.DevNull, "core.fsmonitor=", "core.splitIndex=false", "core.untrackedCache=false",
	"core.ignoreStat=false", "core.sparseCheckout=false", "index.sparse=false", "submodule.recurse=false",
}

// privateSettings make the private index reflect the file system, whatever the user's configuration says.
var privateSettings = []string{
	"core.autocrlf=false", "core.fileMode=true", "core.symlinks=true", "core.ignoreCase=false",
	"core.trustCtime=true", "core.checkStat=default", "core.protectNTFS=true", "core.protectHFS=true",
}

// clone is a working tree with its repository, locked against other saves and restores. All paths are absolute.
type clone struct {
	root, gitDirectory, commonDirectory, indexPath string
	// privateDirectory is the private Git directory. temporaryDirectory is inside it, and starts empty.
	privateDirectory, temporaryDirectory string
	objectFormat                         string
	// git uses the clone's Git directory, and privateGit the private one.
	git, privateGit gitRunner
	// ref is the full name of the workspace's ref in origin.
	ref  string
	lock *os.File
	// wasGitKilled is set once a signal has ended a git process.
	wasGitKilled atomic.Bool
	// getConfiguration reads the configuration once.
	getConfiguration func() (configuration, error)
}

func formatRefName(name string) (string, error) {
	ref := "refs/workspaces/" + name
	if err := protocol.ValidateRefName(ref); err != nil {
		return "", fmt.Errorf("workspace name %q is invalid: %w", name, err)
	}
	return ref, nil
}

// openClone opens the clone that contains options.Directory. The caller must call close.
func openClone(ctx context.Context, options Options) (*clone, error) {
	git := gitRunner{ctx: ctx, directory: options.Directory, environment: options.Environment}
	ref, err := formatRefName(options.Name)
	if err != nil {
		return nil, err
	}
	output, err := git.run("rev-parse", "--path-format=absolute", "--show-toplevel", "--git-dir", "--git-common-dir",
		"--git-path", "index", "--git-path", "objects", "--show-object-format")
	if err != nil {
		return nil, fmt.Errorf("find the working tree of a clone: %w", err)
	}
	lines := strings.Split(output, "\n")
	if len(lines) != 6 {
		return nil, fmt.Errorf("git rev-parse printed %q: git must be 2.31 or later, "+
			"and the path of the clone must not contain a newline", output)
	}
	c := &clone{root: lines[0], gitDirectory: lines[1], commonDirectory: lines[2], indexPath: lines[3], objectFormat: lines[5], ref: ref}
	c.privateDirectory = filepath.Join(c.gitDirectory, "gitfleet-workspace")
	c.temporaryDirectory = filepath.Join(c.privateDirectory, "tmp")

	git.directory, git.wasKilled = c.root, &c.wasGitKilled
	git.environment = slices.DeleteFunc(slices.Clone(git.environment), func(assignment string) bool {
		name, _, _ := strings.Cut(assignment, "=")
		return name == "GIT_COMMON_DIR" || name == "GIT_INDEX_FILE" || strings.HasSuffix(name, "_PATHSPECS")
	})
	git = git.withSettings(commonSettings...).withVariables("GIT_WORK_TREE="+c.root, "GIT_OBJECT_DIRECTORY="+lines[4],
		"GIT_NO_REPLACE_OBJECTS=1", "GIT_OPTIONAL_LOCKS=0")
	c.git = git.withVariables("GIT_DIR="+c.gitDirectory, "GIT_INDEX_FILE="+c.indexPath)
	c.privateGit = git.withSettings(privateSettings...).withVariables("GIT_DIR=" + c.privateDirectory)
	c.getConfiguration = sync.OnceValues(c.readConfiguration)
	if err := c.preparePrivateDirectory(); err != nil {
		c.close()
		return nil, fmt.Errorf("prepare %s: %w", c.privateDirectory, err)
	}
	// If this process is killed, the next command waits for its checkout. Other git commands could start a daemon.
	c.privateGit.inheritedFiles = []*os.File{c.lock}
	return c, nil
}

// preparePrivateDirectory locks the private Git directory, creates its files and removes those of a killed process.
func (c *clone) preparePrivateDirectory() (err error) {
	for _, name := range []string{"refs", "info", "tips"} {
		if err := os.MkdirAll(filepath.Join(c.privateDirectory, name), 0o777); err != nil {
			return err
		}
	}
	if c.lock, err = os.Open(c.privateDirectory); err != nil {
		return err
	}
	for {
		err := syscall.Flock(int(c.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			break
		} else if !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
		select { // A blocking flock cannot be canceled.
		case <-c.git.ctx.Done():
			return c.git.ctx.Err()
		case <-time.After(10 * time.Millisecond):
		}
	}
	for name, content := range map[string]string{
		"HEAD":            "ref: refs/heads/unused\n",
		"config":          "[core]\nrepositoryFormatVersion = 1\n[extensions]\nobjectFormat = " + c.objectFormat + "\n",
		"info/attributes": rawAttributes,
	} {
		path := filepath.Join(c.privateDirectory, name)
		if stored, _ := os.ReadFile(path); string(stored) != content {
			err = errors.Join(err, os.WriteFile(path, []byte(content), 0o666))
		}
	}
	return errors.Join(err, c.removeStaleLocks(),
		os.RemoveAll(c.temporaryDirectory), os.Mkdir(c.temporaryDirectory, 0o777))
}

// replaceFile writes the file at path, in the private Git directory, atomically.
func (c *clone) replaceFile(path, content string) error {
	temporaryPath := filepath.Join(c.temporaryDirectory, "replacement")
	if err := os.WriteFile(temporaryPath, []byte(content), 0o666); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// findGitDirectory returns the path of the clone's Git directory within the working tree, such as ".git", or "" if
// it is outside. GIT_DIR or git init --separate-git-dir can give it any name.
func (c *clone) findGitDirectory() string {
	if name, err := filepath.Rel(c.root, c.commonDirectory); err == nil && filepath.IsLocal(name) {
		return name
	}
	return ""
}

// isWithin reports whether the path name is directory or below it.
func isWithin(name, directory string) bool {
	return name == directory || strings.HasPrefix(name, directory+"/")
}

func (c *clone) close() {
	if c.lock != nil {
		c.lock.Close()
	}
}

// getPath returns the absolute form of a path in the working tree.
func (c *clone) getPath(path string) string { return filepath.Join(c.root, path) }

func hasFile(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// isAbsent reports whether err says that a path, or one of its parent directories, does not exist.
func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}
