package scenario

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/bench/report"
	"gitfleet/internal/support/wait"
)

const (
	// retryDelay is the pause of a closed-loop client after an unsuccessful request.
	retryDelay = 50 * time.Millisecond
	// retryTimeout is how long a step that a scenario depends on is retried.
	retryTimeout = time.Minute
	// unboundedDuration is the length of a load that ends by cancellation.
	unboundedDuration = 24 * time.Hour
)

// maxArrivalDelay is how long an open-loop request may wait for a client before it counts as failed. Only tests change it.
var maxArrivalDelay = 10 * time.Second

// Load describes traffic of a fixed duration.
type Load struct {
	Warmup, Duration time.Duration
	// ClientCount is the number of concurrent requests; in an open loop, their limit.
	ClientCount int
	// Rate is the mean of Poisson arrivals per second, or 0 for a closed loop.
	Rate float64
}

// stepFunc sends one client's next request, whose latency counts from start.
type stepFunc func(clientIndex int, start time.Time) error

// applyLoad runs step without interruption through the warm-up and the measured window. The
// window ends when the last request has finished, so that no slow request goes unrecorded.
func (r *Run) applyLoad(ctx context.Context, load Load, step stepFunc) error {
	if err := r.waitForStart(ctx); err != nil {
		return err
	}
	var clients sync.WaitGroup
	// Without a warm-up the clients start within the window, whose first CPU reading can take longer than Duration.
	startClients := sync.OnceFunc(func() {
		end := time.Now().Add(load.Warmup + load.Duration)
		arrivals := &schedule{next: time.Now(), rate: load.Rate, random: rand.New(rand.NewPCG(r.Seed, 0))}
		for clientIndex := range load.ClientCount {
			clientStep := func(start time.Time) error { return step(clientIndex, start) }
			if load.Rate > 0 {
				clients.Go(func() { r.runOpenLoop(ctx, arrivals, end, clientStep) })
			} else {
				clients.Go(func() { runClosedLoop(ctx, end, clientStep) })
			}
		}
	})
	if load.Warmup > 0 {
		startClients()
		wait.Sleep(ctx, load.Warmup) // Cancellation also ends the clients, and is reported below.
	}
	return r.measureWindow(func() error {
		startClients()
		clients.Wait()
		return ctx.Err()
	})
}

// applyLoadDuring is applyLoad for as long as task runs. task starts with the warm-up.
func (r *Run) applyLoadDuring(ctx context.Context, load Load, step stepFunc, task func(context.Context) error) error {
	ctx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	windowOpened, openWindow := context.WithCancel(ctx)
	defer openWindow()
	r = new(*r)
	r.Background = append(slices.Clip(r.Background), func(context.Context) { openWindow() })
	var tasks errgroup.Group
	hasWarmup := load.Warmup > 0
	tasks.Go(func() error {
		defer stopLoad()
		if !hasWarmup {
			<-windowOpened.Done() // The report would omit the task's earlier requests.
		}
		start, err := r.Start.getTime(ctx)
		if err != nil {
			return err
		}
		if err := sleepUntil(ctx, start); err != nil {
			return err
		}
		return task(ctx)
	})
	load.Duration = unboundedDuration
	if err := r.applyLoad(ctx, load, step); ctx.Err() == nil {
		return err
	}
	return tasks.Wait()
}

func runClosedLoop(ctx context.Context, end time.Time, step func(start time.Time) error) {
	for now := time.Now(); now.Before(end) && ctx.Err() == nil; now = time.Now() {
		if step(now) != nil {
			time.Sleep(retryDelay)
		}
	}
}

// schedule is a Poisson process. Its times do not depend on when they are taken, so time
// spent waiting for a free client counts as latency: there is no coordinated omission.
type schedule struct {
	mutex  sync.Mutex
	next   time.Time
	rate   float64
	random *rand.Rand
}

func (s *schedule) takeArrival() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.next = s.next.Add(time.Duration(s.random.ExpFloat64() / s.rate * float64(time.Second)))
	return s.next
}

func (r *Run) runOpenLoop(ctx context.Context, arrivals *schedule, end time.Time, step func(start time.Time) error) {
	for {
		arrival := arrivals.takeArrival()
		if arrival.After(end) || sleepUntil(ctx, arrival) != nil {
			return
		}
		// Errors are recorded, and do not change the schedule.
		if time.Since(arrival) <= maxArrivalDelay {
			_ = step(arrival)
		} else {
			unsent := r.beginAttempt("unsent", "", arrival)
			_ = unsent.recordResult(errors.New("every client was busy"))
		}
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	if duration := time.Until(deadline); duration > 0 {
		wait.Sleep(ctx, duration)
	}
	return ctx.Err()
}

// retryStep repeats step until it succeeds, gets a wrong answer or has failed for retryTimeout.
func retryStep(ctx context.Context, step func() error) error {
	deadline := time.Now().Add(retryTimeout)
	for {
		err := step()
		if err == nil || classifyError(err) == report.Wrong || time.Now().After(deadline) || ctx.Err() != nil {
			return err
		}
		time.Sleep(retryDelay)
	}
}

// runTasks runs task for each index below taskCount on clientCount goroutines, up to the first error.
func runTasks(ctx context.Context, taskCount, clientCount int, task func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range clientCount {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := int(taken.Add(1)) - 1
				if index >= taskCount {
					return nil
				}
				if err := task(ctx, index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
