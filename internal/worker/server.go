package worker

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actor"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/content"
)

// RunIfRequested runs a worker and exits if a Pool started this process. A test binary
// that creates a Pool calls it from TestMain.
func RunIfRequested() {
	if os.Getenv(settingsVariable) == "" {
		return
	}
	if err := Run(); err != nil {
		fmt.Fprintln(os.Stderr, "worker:", err)
		os.Exit(1)
	}
	syscall.Exit(0) // Unlike os.Exit, it does not wait a second for the race detector.
}

// Run serves the node that started this process, until that closes the connection or dies.
func Run() error {
	var config settings
	if err := json.Unmarshal([]byte(os.Getenv(settingsVariable)), &config); err != nil {
		return fmt.Errorf("only a node can start a worker: %s is not set or invalid", settingsVariable)
	}
	// A signal to the process group must not stop the workers of a node that is handing over.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM)
	_ = os.WriteFile("/proc/self/comm", []byte("gitfleet"), 0) // Otherwise ps shows "exe".

	callConn, err := openCallPipes()
	if err != nil {
		return err
	}
	acceptSocket, err := openSocket(os.NewFile(acceptDescriptor, "connections"))
	if err != nil {
		return err
	}
	mux := transport.NewMux()
	node := transport.NewConn(callConn, mux)
	threads, waitForOutput := newExtraThreads(), func() { node.WaitForQueue(budget.UnsentBytes) }
	var calls *budget.Pool
	if !config.Exclusive {
		calls = budget.NewPool(func(delta int) {
			if delta > 0 {
				waitForOutput() // The response of the previous long call may still occupy its budget.
			}
			threads.addCalls(delta, 0)
		})
		calls.AdmitCostlyCall = func(account *budget.Account) error { return requestCostlyCall(node, account) }
	}
	host := actor.NewHost(actor.Config{
		WriteArchive:      content.WriteCachedArchive,
		DataDirectory:     config.DataDirectory,
		SpillDirectory:    config.SpillDirectory,
		ExtentDirectories: config.ExtentDirectories,
		Node:              node,
		WaitForOutput:     waitForOutput,
		Quota:             calls,
		MaxResidentBytes:  getProcessLimits(config.Exclusive).residentBytes,
		MaxActors:         config.MaxActors,
	})
	runCall := host.RunCall
	if !config.Exclusive {
		runCall = newMeteredRunner(host, node)
	}
	registerActorMethods(mux, host, runCall, threads)
	registerControlMethods(mux, host)
	go serveHTTP(socketListener{acceptSocket}, host, runCall)
	// This byte tells the node that the handlers are registered.
	if _, err := acceptSocket.Write([]byte{0}); err != nil {
		return err
	}
	<-node.Done()
	return nil
}

func registerActorMethods(mux *transport.Mux, host *actor.Host, runCall callRunner, threads *extraThreads) {
	registerMethod(mux, runCall, actorapi.ListRefs, host.ListRefs)
	registerMethod(mux, runCall, actorapi.SearchObjects, host.SearchObjects)
	registerMethod(mux, runCall, actorapi.VerifyRefs, host.VerifyRefs)
	registerMethod(mux, runCall, actorapi.Fetch, host.Fetch)
	registerMethod(mux, runCall, actorapi.Prepare, host.Prepare)
	registerMethod(mux, runCall, actorapi.Ingest, host.Ingest)
	registerMethod(mux, runCall, actorapi.Compact, useExtraThread(threads, host.Compact))
	registerMethod(mux, runCall, actorapi.GetNextOrdinal, host.GetNextOrdinal)
	registerMethod(mux, runCall, actorapi.CheckFlattening, host.CheckFlattening)
	registerMethod(mux, runCall, actorapi.MeasureInherited, host.MeasureInherited)
	registerMethod(mux, runCall, actorapi.ResolveForkPoint, host.ResolveForkPoint)
	registerMethod(mux, runCall, actorapi.ExportLayer, host.ExportLayer)
	registerMethod(mux, runCall, actorapi.Checkpoint, useExtraThread(threads, host.Checkpoint))
	registerMethod(mux, runCall, actorapi.ReadEvents, host.ReadEvents)
	registerMethod(mux, runCall, actorapi.ListFormerTargets, host.ListFormerTargets)
	registerMethod(mux, runCall, actorapi.BuildDerived, useExtraThread(threads, host.BuildDerived))
	registerMethod(mux, runCall, actorapi.VerifyDatabase, host.VerifyDatabase)
}

func registerControlMethods(mux *transport.Mux, host *actor.Host) {
	evictMethod.Handle(mux, func(_ context.Context, request *evictRequest) (*actorapi.Empty, error) {
		if request.IsAll {
			host.EvictAll()
		}
		host.Evict(request.Repos)
		return nil, nil
	})
	statisticsMethod.Handle(mux, func(context.Context, *actorapi.Empty) (*actorStatistics, error) {
		return new(actorStatistics(host.GetStatistics())), nil
	})
	pingMethod.Handle(mux, answerPing)
	trimMethod.Handle(mux, func(context.Context, *actorapi.Empty) (*actorapi.Empty, error) {
		debug.FreeOSMemory()
		return nil, nil
	})
}

func registerMethod[Request, Response any](mux *transport.Mux, runCall callRunner, method transport.Method[Request, Response],
	handle func(context.Context, *Request) (*Response, error),
) {
	method.Handle(mux, func(ctx context.Context, request *Request) (response *Response, err error) {
		err = runCall(ctx, func(ctx context.Context) (err error) {
			response, err = handle(ctx, request)
			return err
		})
		return response, err
	})
}
