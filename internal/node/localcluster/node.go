package localcluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
)

const logTailBytes = 8 << 10

// Node is one node process. Its JSON form is an element of cluster.json.
// Start must not run concurrently with its other methods.
type Node struct {
	ID            string   `json:"id"`
	URL           string   `json:"url"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
	PeerAddress   string   `json:"peer_address"`
	LogPath       string   `json:"log_file"`

	// variables are added to the environment of Command.
	variables []string
	process   *process
}

type process struct {
	// err is the exit status. It is valid once exited is closed.
	err    error
	exited chan struct{}
}

// Start runs Command as the leader of a new process group and appends its output to LogPath.
// The node receives SIGTERM if this process dies.
func (n *Node) Start() error {
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Env = append(os.Environ(), n.variables...)
	command.Stdout, command.Stderr = logFile, logFile
	started := &process{exited: make(chan struct{})}
	err = StartChild(command, func(err error) {
		started.err = err
		close(started.exited)
	})
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.ID, err)
	}
	n.PID, n.process = command.Process.Pid, started
	return nil
}

// IsRunning reports whether the node was started and has not exited. A paused node is running.
func (n *Node) IsRunning() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.process.exited:
		return false
	default:
		return true
	}
}

// SendSignal signals the process group of a running node, which includes its workers.
func (n *Node) SendSignal(signal syscall.Signal) {
	if n.IsRunning() {
		_ = syscall.Kill(-n.PID, signal) // It fails only if the group has just exited.
	}
}

// WaitForExit returns the exit status of the last started process, or nil if there is none.
func (n *Node) WaitForExit() error {
	if n.process == nil {
		return nil
	}
	<-n.process.exited
	return n.process.err
}

// ReadLogTail returns the last lines of the node's log, or the reason why it cannot be read.
func (n *Node) ReadLogTail() string {
	file, err := os.Open(n.LogPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, seekErr := file.Seek(-logTailBytes, io.SeekEnd) // It fails if the whole log is shorter.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	if seekErr == nil {
		_, tail, _ = bytes.Cut(tail, []byte("\n"))
	}
	return string(bytes.TrimSpace(tail))
}
