package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/spawn"
	"gitfleet/internal/worker/cgroup"
)

// startTimeout bounds the wait for a new worker to become ready.
const startTimeout = 30 * time.Second

// process is one worker as its node sees it.
type process struct {
	child *os.Process
	// exitState is set once the process has been reaped.
	exitState *os.ProcessState
	conn      *transport.Conn
	// isExclusive is set if the process runs one call at a time.
	isExclusive bool
	// acceptSocket carries the connections of httpClient to the worker.
	acceptSocket *net.UnixConn
	httpClient   *http.Transport
	// group is nil without cgroups.
	group *cgroup.Group
	// exited is closed once the process has been reaped.
	exited chan struct{}
	// wasStopped is true if the node closed conn. It stays false for a worker that died first,
	// whether or not the caller that noticed the death stops it before it is reaped.
	wasStopped atomic.Bool
	// wasKilledAtLimit is cgroup.Group.WasKilledAtLimit. It is valid once exited is closed.
	wasKilledAtLimit bool
	hasLowPriority   atomic.Bool
	// stall is the time.Duration for which the process has neither answered a ping nor run.
	stall atomic.Int64
	// fileStall is the last fileHealth.StallNanoseconds.
	fileStall atomic.Int64
	// reported is the part of the worker's counters that the metrics already contain.
	reported reportedUsage
}

// spawnProcess executes a worker in the node's process group.
func spawnProcess(config settings, mux *transport.Mux) (*process, error) {
	encodedSettings, err := json.Marshal(config)
	if err != nil {
		return nil, err
	}
	callConn, inputFile, outputFile, err := newCallPipes(config.Exclusive)
	if err != nil {
		return nil, err
	}
	defer inputFile.Close()
	defer outputFile.Close()
	acceptSocket, acceptFile, err := newSocketPair()
	if err != nil {
		return nil, errors.Join(err, callConn.Close())
	}
	defer acceptFile.Close()
	variables := []string{settingsVariable + "=" + string(encodedSettings), "SQLITE_TMPDIR=" + config.SpillDirectory}
	child, err := startChild(slices.Concat(getProcessLimits(config.Exclusive).listVariables(), variables), inputFile, acceptFile, outputFile)
	if err != nil {
		return nil, errors.Join(err, callConn.Close(), acceptSocket.Close())
	}
	return &process{
		child:        child,
		conn:         transport.NewConn(callConn, mux),
		isExclusive:  config.Exclusive,
		acceptSocket: acceptSocket,
		httpClient: &http.Transport{
			DialContext:         func(context.Context, string, string) (net.Conn, error) { return dialSocket(acceptSocket) },
			DisableCompression:  true,
			MaxIdleConnsPerHost: 8,
		},
		exited: make(chan struct{}),
	}, nil
}

// startChild gives the worker the node's environment, overridden by variables, and extraFiles from descriptor 3 on.
func startChild(variables []string, extraFiles ...*os.File) (*os.Process, error) {
	nullDevice, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer nullDevice.Close()
	inherited := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return slices.ContainsFunc(variables, func(variable string) bool { return strings.HasPrefix(variable, name+"=") })
	})
	command := spawn.Command{
		// This path names the running binary even after an upgrade has replaced the file.
		Path:        "/proc/self/exe",
		Arguments:   []string{os.Args[0], "worker"},
		Environment: slices.Concat(inherited, variables),
		Files:       append([]*os.File{nullDevice, nullDevice, os.Stderr}, extraFiles...),
		ExecTimeout: maxBlockedTime,
	}
	return command.Start()
}

// attachCgroup moves the process into a cgroup of its own, unless hierarchy is nil.
func (p *process) attachCgroup(hierarchy *cgroup.Hierarchy) (err error) {
	if hierarchy == nil {
		return nil
	}
	if p.group, err = hierarchy.CreateGroup(budget.WorkerBytes); err != nil {
		return err
	}
	return p.group.AttachProcess(p.getPID())
}

func (p *process) waitUntilReady() error {
	_ = p.acceptSocket.SetReadDeadline(time.Now().Add(startTimeout))
	if _, err := p.acceptSocket.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("worker %d did not become ready: %w", p.getPID(), err)
	}
	return nil
}

func (p *process) getPID() int { return p.child.Pid }

// isConnected reports whether p, which may be nil, can take calls.
func (p *process) isConnected() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.conn.Done():
		return false
	default:
		return true
	}
}

// stop ends the worker. That is safe at any time, since it holds no state of its own.
func (p *process) stop() {
	if p.isConnected() {
		p.wasStopped.Store(true)
	}
	p.conn.Close()
	_ = p.child.Kill() // It may have exited.
}
