// Command feed measures one namespace's feed at a rate of events that one machine cannot push. It stands in for the
// owners of a large cluster: it sends their calls to a local cluster, follows the feed over HTTP, and checks that
// each repository's events arrive once and in order.
//
//	gitfleet cluster --data-dir DIR &
//	go run ./bench/feed -data-dir DIR
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/bench/deployment"
	"gitfleet/client"
	"gitfleet/internal/model"
)

type benchmark struct {
	dataDirectory                       string
	eventRate, senderCount, readerCount int
	duration                            time.Duration

	namespace     string
	start         time.Time
	callCount     atomic.Int64
	receivedCount atomic.Int64
}

func main() {
	b := &benchmark{namespace: fmt.Sprint("feed-", time.Now().Unix())}
	flag.StringVar(&b.dataDirectory, "data-dir", "gitfleet-data", "directory of a running local cluster")
	flag.IntVar(&b.eventRate, "rate", 60_000, "events a second")
	flag.IntVar(&b.senderCount, "senders", 1000, "simulated owner nodes, each with one call at a time")
	flag.IntVar(&b.readerCount, "readers", 1, "readers, of which each follows a partition if there are several")
	flag.DurationVar(&b.duration, "duration", 30*time.Second, "how long events are generated")
	flag.Parse()
	if err := b.run(); err != nil {
		fmt.Fprintln(os.Stderr, "feed:", err)
		os.Exit(1)
	}
}

func (b *benchmark) run() error {
	if min(b.senderCount, b.readerCount) < 1 || b.countSenderEvents() < 1 {
		return errors.New("expected a positive -senders and -readers, and at least one event for each sender")
	}
	cluster, err := deployment.ReadClusterFile(filepath.Join(b.dataDirectory, "cluster.json"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*b.duration+time.Minute)
	defer cancel()
	target, err := connectToFeedShard(ctx, b.dataDirectory, b.namespace)
	if err != nil {
		return err
	}
	defer target.network.Close()
	meter := cluster.NewCPUMeter()
	group, ctx := errgroup.WithContext(ctx)
	readContext, stopReaders := context.WithCancel(ctx)
	defer stopReaders()
	b.start = time.Now().Add(time.Second)
	lags := make([][]time.Duration, b.readerCount)
	for index := range lags {
		group.Go(func() (err error) {
			lags[index], err = b.followFeed(readContext, cluster, index, stopReaders)
			return err
		})
	}
	for index := range b.senderCount {
		group.Go(func() error { return b.sendEvents(ctx, target, index) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("after %d events: %w", b.receivedCount.Load(), err)
	}
	meter.Update()
	sorted, seconds := slices.Sorted(slices.Values(slices.Concat(lags...))), time.Since(b.start).Seconds()
	fmt.Printf("%.0f events/s, %.0f calls/s, %.1f µs of server CPU per event, lag in ms: p50 %d, p99 %d, max %d\n",
		float64(len(sorted))/seconds, float64(b.callCount.Load())/seconds, float64(meter.Sum().Microseconds())/float64(len(sorted)),
		sorted[len(sorted)/2].Milliseconds(), sorted[len(sorted)*99/100].Milliseconds(), sorted[len(sorted)-1].Milliseconds())
	return nil
}

func (b *benchmark) countSenderEvents() int {
	return int(b.duration.Seconds() * float64(b.eventRate) / float64(b.senderCount))
}

// followFeed returns the time from the scheduled push of each event to its arrival. The reader of the last event calls stopReaders.
func (b *benchmark) followFeed(ctx context.Context, cluster *deployment.Deployment, index int, stopReaders func()) (lags []time.Duration, err error) {
	reader, err := client.New(client.Config{URLs: []string{cluster.Nodes[index%len(cluster.Nodes)].URL}, Token: cluster.AdminToken})
	if err != nil {
		return nil, err
	}
	var options client.FeedOptions
	if b.readerCount > 1 {
		options.Partition = fmt.Sprintf("%d/%d", index, b.readerCount)
	}
	totalCount, eventCounts := int64(b.senderCount*b.countSenderEvents()), map[string]uint64{}
	for event, err := range reader.WatchNamespaceWithOptions(ctx, b.namespace, api.FirstEventCursor, options) {
		if b.receivedCount.Load() == totalCount {
			break
		} else if err != nil {
			return nil, err
		}
		eventCounts[event.Repo]++
		if number, _ := strconv.ParseUint(string(event.Updates[0].New[:16]), 16, 64); number != eventCounts[event.Repo] || model.GetNamespace(event.Repo) != b.namespace {
			return nil, fmt.Errorf("repository %s has event %d, expected %d", event.Repo, number, eventCounts[event.Repo])
		}
		if lags = append(lags, time.Since(event.Time)); b.receivedCount.Add(1) == totalCount {
			stopReaders()
		}
	}
	return lags, nil
}
