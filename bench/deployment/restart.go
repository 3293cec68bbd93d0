package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"gitfleet/internal/node/localcluster"
)

// Kill sends SIGKILL to a node on this machine and to its workers. It remembers the node's environment for Restart.
func (n *Node) Kill() error {
	if n.PID <= 1 {
		return fmt.Errorf("node %s does not run on this machine", n.ID)
	}
	environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", n.PID))
	n.environment = strings.Split(strings.TrimSuffix(string(environment), "\x00"), "\x00")
	return errors.Join(err, syscall.Kill(-n.PID, syscall.SIGKILL))
}

// Restart starts a killed node on the CPUs of the process siblingPID. stop kills it again and waits for that.
func (n *Node) Restart(siblingPID int) (stop func(), err error) {
	log, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	affinity, err := exec.Command("taskset", "--pid", fmt.Sprint(siblingPID)).Output()
	if err != nil {
		return nil, fmt.Errorf("read the CPUs of process %d: %w", siblingPID, err)
	}
	fields := strings.Fields(string(affinity))
	command := exec.Command("taskset", append([]string{fields[len(fields)-1]}, n.Command...)...)
	command.Env, command.Stdout, command.Stderr = n.environment, log, log
	exited := make(chan struct{})
	if err := localcluster.StartChild(command, func(error) { close(exited) }); err != nil {
		return nil, err
	}
	n.PID = command.Process.Pid
	return func() {
		select {
		case <-exited:
		default:
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It fails only if the group has just exited.
			<-exited
		}
	}, nil
}

// EvictPageCache drops the cached content of the files of a stopped node. Their inodes stay cached.
func (n *Node) EvictPageCache() error {
	return filepath.WalkDir(n.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	})
}

// DatabaseFile identifies one content of a repository's database on a node.
type DatabaseFile struct {
	Name             string
	ModificationTime int64
}

// ListDatabasePaths returns the path of each repository's database.
func (n *Node) ListDatabasePaths() []string {
	paths, _ := filepath.Glob(filepath.Join(n.DataDirectory, "repos", "[0-9]*", "*.db")) // The pattern is valid.
	return paths
}

// HasDiscardedDatabases reports whether a node is still removing the files of a destroyed replica.
func (d *Deployment) HasDiscardedDatabases() bool {
	return slices.ContainsFunc(d.Nodes, func(n *Node) bool {
		paths, _ := filepath.Glob(filepath.Join(n.DataDirectory, "repos", "discarded-*")) // The pattern is valid.
		return len(paths) > 0
	})
}

// ListDatabaseFiles omits the files that are removed during the call.
func (n *Node) ListDatabaseFiles() map[DatabaseFile]bool {
	files := map[DatabaseFile]bool{}
	for _, path := range n.ListDatabasePaths() {
		if info, err := os.Stat(path); err == nil {
			files[DatabaseFile{info.Name(), info.ModTime().UnixNano()}] = true
		}
	}
	return files
}
