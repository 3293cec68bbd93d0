package worker

import (
	"context"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/limiter"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/worker/actor"
	"gitfleet/internal/worker/actorapi"
)

// callRunner runs one call in a worker.
type callRunner func(ctx context.Context, run func(context.Context) error) error

// newMeteredRunner returns the runner of a shared worker, which tells node the cost of each call that
// is not cheap. The node measures an exclusive worker itself.
func newMeteredRunner(host *actor.Host, node *transport.Conn) callRunner {
	return func(ctx context.Context, run func(context.Context) error) error {
		var report costReport
		err := host.RunCall(ctx, func(ctx context.Context) error {
			account := budget.FromContext(ctx)
			account.StartCPUTime = threads.ReadCPUTime(0)
			err := run(ctx)
			if !limiter.IsWithinQuantum(account.EstimateMaxCost()) {
				report = takeCostReport(account)
			}
			return err
		})
		if !limiter.IsWithinQuantum(report.Cost) && report.Repository != 0 {
			_, _ = chargeMethod.Call(context.WithoutCancel(ctx), node, new(report)) // It fails only if the node has exited.
		}
		return err
	}
}

func takeCostReport(account *budget.Account) costReport {
	key, cost := account.Key, account.TakeCost(threads.ReadCPUTime(0))
	return costReport{Namespace: key.Namespace, Family: key.Family, Repository: key.Repository, Cost: cost}
}

func (r *costReport) getKey() scheduler.Key {
	return scheduler.Key{Namespace: r.Namespace, Family: r.Family, Repository: r.Repository}
}

// requestCostlyCall is the quota.Pool.AdmitCostlyCall of a shared worker. It reports the cost so far, so
// that a call cannot run for many times the credit of its family.
func requestCostlyCall(node *transport.Conn, account *budget.Account) error {
	_, err := costlyCallMethod.Call(context.Background(), node, new(takeCostReport(account)))
	return err
}

var errElastic = status.Errorf(status.NeedsExclusive, "small requests need the shared worker")

func registerCostMethods(mux *transport.Mux) {
	chargeMethod.Handle(mux, func(_ context.Context, report *costReport) (*actorapi.Empty, error) {
		limiter.Get().ChargeWork(report.getKey(), report.Cost)
		return nil, nil
	})
	// A call cannot wait in a shared worker, where it holds memory and locks that others need.
	costlyCallMethod.Handle(mux, func(_ context.Context, report *costReport) (*actorapi.Empty, error) {
		limiter.Get().ChargeWork(report.getKey(), report.Cost)
		if !limiter.Get().TryAdmitCostlyCall(report.getKey()) {
			return nil, errElastic
		}
		return nil, nil
	})
}
