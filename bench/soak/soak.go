// Package soak runs sessions, expiring forks and random faults against a local cluster, and
// records how its memory, descriptors, disk use and latency develop.
//
// A restart would hide a leak, so the first node, the reference node, and its workers are only ever paused.
package soak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"gitfleet/bench/deployment"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/report"
	"gitfleet/bench/scenario"
	"gitfleet/internal/node/localcluster"
)

const (
	referenceIndex = 0
	// recoveryTimeout limits the start of the cluster, and its recovery from one fault.
	recoveryTimeout  = 5 * time.Minute
	operationTimeout = 2 * time.Minute
	// diagnosticsTimeout limits a status or profile request, which a paused node does not answer.
	diagnosticsTimeout = 30 * time.Second
)

// Config describes a soak.
type Config struct {
	Cluster localcluster.Config
	Session scenario.Session
	Expiry  scenario.Expiry
	// Seed determines the sessions' content and the sequence of faults.
	Seed uint64
	// FaultInterval is the mean time from the recovery from one fault to the next fault.
	FaultInterval  time.Duration
	SampleInterval time.Duration
	// OutputDirectory exists, and receives samples.csv, soak.svg, report.json and profiles.
	OutputDirectory string
	// Output receives a line for each fault and stall, and the final tables.
	Output io.Writer
}

type soak struct {
	Config
	cluster        *localcluster.Cluster
	run            scenario.Run
	logger         *log.Logger
	history        history
	referenceSyncs syncTotals
	// processMutex guards the process ids of the nodes, which a restart changes.
	processMutex sync.Mutex
}

// Run starts the cluster, applies the load and writes the results. It fails if an answer was
// wrong or the cluster did not recover from a fault.
func Run(ctx context.Context, config Config) (err error) {
	s := &soak{Config: config, logger: log.New(config.Output, "", log.Ltime)}
	if s.cluster, err = localcluster.Open(config.Cluster); err != nil {
		return err
	}
	defer s.cluster.Close()
	if err := s.startCluster(ctx); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	s.logger.Printf("seed %d, cgroups %t", config.Seed, s.cluster.CgroupError == nil)
	return errors.Join(s.applyLoad(ctx), s.writeResults())
}

func (s *soak) startCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := s.cluster.Start(ctx); err != nil {
		return err
	}
	// Without process ids, CPU time is read from /metrics, which follows a node across restarts.
	nodes := &deployment.Deployment{AdminToken: s.cluster.AdminToken}
	for _, node := range s.cluster.Nodes {
		nodes.Nodes = append(nodes.Nodes, &deployment.Node{ID: node.ID, URL: node.URL})
	}
	s.run = scenario.Run{Deployment: nodes, Recorder: report.NewRecorder("soak", "gitfleet"), Seed: s.Seed, SkipCleanup: true}
	return errors.Join(nodes.Resolve(operationTimeout, nil), s.cluster.WriteManifest())
}

// applyLoad runs the sessions and the background tasks. The failure of a task ends the run.
func (s *soak) applyLoad(ctx context.Context) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	runExpiry := func(ctx context.Context) error { return s.Expiry.RunUntilCanceled(ctx, &s.run) }
	for _, task := range []func(context.Context) error{runExpiry, s.injectFaults, s.recordSamples, s.saveReferenceProfiles, s.watchForStalls} {
		s.run.Background = append(s.run.Background, func(ctx context.Context) {
			if err := task(ctx); err != nil {
				abort(err)
			}
		})
	}
	return errors.Join(s.run.Execute(ctx, &s.Session), context.Cause(ctx))
}

func (s *soak) writeResults() error {
	result := s.run.Recorder.GetReport()
	result.Print(s.Output)
	s.history.printSummary(s.Output)
	return errors.Join(
		report.WriteFile(filepath.Join(s.OutputDirectory, "report.json"), []*report.Report{result}),
		s.writeOutputFile("soak.svg", s.history.renderPlot()))
}

func (s *soak) writeOutputFile(name string, content []byte) error {
	return os.WriteFile(filepath.Join(s.OutputDirectory, name), content, 0o644)
}

// getDiagnostics returns the body of GET path on node.
func (s *soak) getDiagnostics(node *deployment.Node, path string) ([]byte, error) {
	endpoint := *node.Endpoint
	endpoint.Timeout = diagnosticsTimeout
	return gitclient.API{Endpoint: &endpoint, Token: s.cluster.AdminToken}.Call(http.MethodGet, path, nil)
}
