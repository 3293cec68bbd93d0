// Command faultload runs the fault harness's workload against a running cluster, while another
// tool injects faults, and checks the recorded history. All faults must end before --duration does.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"gitfleet/test/faults/checker"
	"gitfleet/test/faults/history"
	"gitfleet/test/faults/workload"
)

type options struct {
	workload.Config
	duration, minStall, restoreWindow time.Duration
	historyPath                       string
}

func main() {
	var o options
	pflag.StringSliceVar(&o.URLs, "urls", nil, "node URLs; without them, the file --history is checked")
	pflag.StringVar(&o.AdminToken, "token", "", "admin token (default $GITFLEET_TOKEN)")
	pflag.Uint64Var(&o.Seed, "seed", 1, "seed of the workload; use a new one for each run on a cluster")
	pflag.IntVar(&o.ActionsPerSecond, "rate", 200, "actions started per second")
	pflag.DurationVar(&o.duration, "duration", time.Minute, "duration of the load; SIGINT or SIGTERM ends it early")
	pflag.DurationVar(&o.minStall, "min-stall", 2*time.Second, "shortest reported period in which a busy repository acknowledged no push")
	pflag.DurationVar(&o.restoreWindow, "restore-window", time.Hour, "--restore-window of the nodes, within which a restore must succeed")
	pflag.StringVar(&o.historyPath, "history", "history.jsonl", "file of recorded operations")
	pflag.Parse()
	if o.AdminToken == "" {
		o.AdminToken = os.Getenv("GITFLEET_TOKEN")
	}
	var operations []*history.Operation
	var err error
	if len(o.URLs) > 0 {
		operations, err = recordHistory(context.Background(), &o)
	} else {
		operations, err = history.ReadFile(o.historyPath)
	}
	if len(operations) > 0 {
		err = errors.Join(err, checkHistory(operations))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "faultload:", err)
		os.Exit(1)
	}
}

func recordHistory(ctx context.Context, o *options) ([]*history.Operation, error) {
	if o.ActionsPerSecond < 1 {
		return nil, fmt.Errorf("--rate is %d: expected at least 1", o.ActionsPerSecond)
	}
	load, err := workload.New(ctx, o.Config)
	if err != nil {
		return nil, err
	}
	load.SetRestoreWindow(o.restoreWindow)
	signalContext, stop := signal.NotifyContext(ctx, syscall.SIGINT, syscall.SIGTERM)
	loadContext, cancel := context.WithTimeout(signalContext, o.duration)
	load.Run(loadContext)
	cancel()
	stop()
	for _, stall := range load.ListStalls(o.minStall) {
		fmt.Printf("stall at %s for %.1f s in %s\n", stall.Start.UTC().Format("15:04:05.0"), stall.Duration.Seconds(), stall.Name)
	}
	if err = load.Audit(ctx); err == nil {
		err = load.DeleteAll(ctx)
	}
	operations := load.ListOperations()
	return operations, errors.Join(err, history.WriteFile(o.historyPath, operations))
}

func checkHistory(operations []*history.Operation) error {
	violations := checker.CheckHistory(operations)
	fmt.Print(checker.SummarizeHistory(operations), checker.SummarizeViolations(violations))
	if len(violations) > 0 {
		return errors.New("the history violates a promise")
	}
	return nil
}
