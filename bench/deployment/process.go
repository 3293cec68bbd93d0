package deployment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"gitfleet/internal/node/localcluster"
)

const (
	startTimeout = 2 * time.Minute
	stopTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
	logTailBytes = 2000
)

// Process is a cluster or a peer that this program started.
type Process struct {
	*Deployment
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

// Start runs the command line with "--data-dir directory" appended and waits for its cluster.json.
// Unless cpus is empty, the servers are pinned to that taskset list. Output goes to directory + ".log".
func Start(ctx context.Context, commandLine []string, directory, cpus string) (*Process, error) {
	if cpus != "" {
		commandLine = slices.Concat([]string{"taskset", "--cpu-list", cpus}, commandLine)
	}
	arguments := slices.Concat(commandLine[1:], []string{"--data-dir", directory})
	p := &Process{Deployment: &Deployment{}, command: exec.Command(commandLine[0], arguments...), logPath: directory + ".log", exited: make(chan struct{})}
	log, err := os.Create(p.logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p.command.Stdout, p.command.Stderr = log, log
	if err := localcluster.StartChild(p.command, func(error) { close(p.exited) }); err != nil {
		return nil, err
	}
	if err := p.waitUntilReady(ctx, filepath.Join(directory, clusterFileName)); err != nil {
		p.Stop()
		return nil, fmt.Errorf("start %v: %w\n%s", commandLine, err, p.ReadLogTail())
	}
	return p, nil
}

func (p *Process) waitUntilReady(ctx context.Context, clusterFile string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		d, err := ReadClusterFile(clusterFile)
		if err == nil {
			p.Deployment = d
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		select {
		case <-p.exited:
			return fmt.Errorf("process ended with %v", p.command.ProcessState)
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}

// ReadLogTail returns the end of the process's output and of each node's log.
func (p *Process) ReadLogTail() string {
	tails := readTail(p.logPath)
	for _, node := range p.Nodes {
		tails = append(tails, readTail(node.LogPath)...)
	}
	return string(tails)
}

func readTail(path string) []byte {
	log, _ := os.ReadFile(path) // A node need not have a log of its own.
	return log[max(0, len(log)-logTailBytes):]
}

// Stop ends the servers and waits for them. A signal fails only if its process has already exited.
func (p *Process) Stop() {
	_ = p.command.Process.Signal(syscall.SIGTERM)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		for _, node := range p.Nodes {
			if node.PID > 1 {
				_ = syscall.Kill(-node.PID, syscall.SIGKILL)
			}
		}
		_ = p.command.Process.Kill()
		<-p.exited
	}
}
