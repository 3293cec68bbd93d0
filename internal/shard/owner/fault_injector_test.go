package owner

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/feed"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// faultMode is one way in which a call fails.
type faultMode struct {
	name string
	code status.Code
	// runsCall loses the response instead of the request.
	runsCall bool
	// refusesLaterCalls makes the operation report what it knows, without a wait for the router's timeout.
	refusesLaterCalls bool
}

var faultModes = []faultMode{
	{name: "overloaded", code: status.Overloaded},
	{name: "unavailable", code: status.Unavailable},
	{name: "request lost", code: status.OutcomeUnknown},
	{name: "response lost", code: status.OutcomeUnknown, runsCall: true},
	{name: "response lost and later calls refused", code: status.OutcomeUnknown, runsCall: true, refusesLaterCalls: true},
}

// callID identifies a call by its name and by the number of earlier calls with that name in one operation.
type callID struct {
	name  string
	index int
}

// faultPlan has the calls that fail in one run of an operation.
type faultPlan map[callID]faultMode

// isTransient reports whether the router must hide every fault of p.
func (p faultPlan) isTransient() bool {
	for _, mode := range p {
		if mode.code == status.Overloaded || mode.refusesLaterCalls {
			return false
		}
	}
	return true
}

// faultRun is the record of one run of an operation.
type faultRun struct {
	plan          faultPlan
	calls         []callID
	callCounts    map[string]int
	injectedCount int
	refusesCalls  bool
	// lostAttempts deliver the lost requests that carry a model.Attempt.
	lostAttempts []func(context.Context) error
}

// faultInjector sees the calls between nodes, those of workers to their node, and the steps of the owners.
type faultInjector struct {
	mutex sync.Mutex
	// run is nil between operations.
	run *faultRun
	// attemptHook, if set, replaces the handler of the next call with a model.Attempt, whose outcome is then unknown.
	attemptHook atomic.Pointer[func(ctx context.Context, runHandler func(context.Context) error)]
}

func (f *faultInjector) runWithFaults(plan faultPlan, operation func() error) (*faultRun, error) {
	run := &faultRun{plan: plan, callCounts: map[string]int{}}
	f.setRun(run)
	defer f.setRun(nil)
	return run, operation()
}

func (f *faultInjector) setRun(run *faultRun) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.run = run
}

// chooseFault records a call. deliverAttempt is nil unless its request carries a model.Attempt.
func (f *faultInjector) chooseFault(name string, deliverAttempt func(context.Context) error) (runsCall bool, fault error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	run := f.run
	if run == nil {
		return true, nil
	}
	if run.refusesCalls {
		return false, status.Errorf(status.Overloaded, "injected refusal of %s", name)
	}
	call := callID{name, run.callCounts[name]}
	run.callCounts[name]++
	run.calls = append(run.calls, call)
	mode, isPlanned := run.plan[call]
	if !isPlanned {
		return true, nil
	}
	run.injectedCount++
	run.refusesCalls = mode.refusesLaterCalls
	if deliverAttempt != nil && mode.code == status.OutcomeUnknown && !mode.runsCall {
		run.lostAttempts = append(run.lostAttempts, deliverAttempt)
	}
	return mode.runsCall, status.Errorf(mode.code, "injected fault of %s: %s", name, mode.name)
}

var attemptMethodIDs = []uint8{shardapi.Create.GetID(), shardapi.Update.GetID(), shardapi.Delete.GetID(), shardapi.Restore.GetID(), shardapi.Push.GetID()}

// interceptCall is a transport.Interceptor.
func (f *faultInjector) interceptCall(ctx context.Context, methodID uint8, request any, runHandler func(context.Context) error) error {
	if methodID == feed.AppendEventsMethod.GetID() { // No write waits for the feed.
		return runHandler(ctx)
	}
	var deliverAttempt func(context.Context) error
	if slices.Contains(attemptMethodIDs, methodID) {
		deliverAttempt = runHandler
		hook := f.attemptHook.Swap(nil)
		if hook != nil {
			(*hook)(ctx, runHandler)
			return status.Errorf(status.OutcomeUnknown, "injected loss of an attempt")
		}
	}
	runsCall, fault := f.chooseFault(fmt.Sprintf("method %d (%T)", methodID, request), deliverAttempt)
	if fault == nil {
		return runHandler(ctx)
	}
	if runsCall {
		_ = runHandler(ctx) // The fault is the loss of this result.
	}
	return fault
}

// interceptStep is a StepHook.
func (f *faultInjector) interceptStep(kind kernel.StepKind, entry []byte) (runsStep bool, fault error) {
	if kind == kernel.ProposalStep {
		return f.chooseFault(describeProposal(entry), nil)
	}
	runsStep, fault = f.chooseFault(string(kind), nil)
	if kind == kernel.WorkerStep && status.GetCode(fault) == status.OutcomeUnknown {
		fault = status.Errorf(status.Unavailable, "%v", fault) // worker.Call converts the code likewise.
	}
	return runsStep, fault
}

// describeProposal lists the fields that are set in an encoded catalog.Command.
func describeProposal(entry []byte) string {
	command, err := catalog.DecodeCommand(entry)
	if err != nil {
		panic(err)
	}
	description := string(kernel.ProposalStep)
	for field, value := range reflect.ValueOf(*command).Fields() {
		if !value.IsZero() {
			description += " " + field.Name
		}
	}
	return description
}
