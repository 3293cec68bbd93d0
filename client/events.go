package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"gitfleet/api"
)

// feedIdleTimeout detects a paused or unreachable node. A healthy one sends a keepalive every few seconds.
const feedIdleTimeout = 30 * time.Second

var errWatchStopped = errors.New("the caller stopped the ref feed")

// WatchRefs yields every ref event after cursor, once and in order, and reconnects when a node
// fails. The empty cursor means now, and api.FirstEventCursor the repository's creation.
// It runs until the caller stops; an error, such as the end of ctx, is the last element.
func (c *Client) WatchRefs(ctx context.Context, name, cursor string) iter.Seq2[api.RefEvent, error] {
	return c.watchFeed(ctx, buildRepositoryPath(name)+"/events", buildQuery("cursor", cursor), false)
}

// WatchNamespace is WatchRefs for the pushes to every repository of namespace. The events of each
// repository are in order. api.FirstEventCursor means the oldest retained event.
func (c *Client) WatchNamespace(ctx context.Context, namespace, cursor string) iter.Seq2[api.RefEvent, error] {
	return c.WatchNamespaceWithOptions(ctx, namespace, cursor, FeedOptions{})
}

// FeedOptions selects events of a namespace. The zero value selects every ref update.
type FeedOptions struct {
	// Partition is "I/N", which selects the I-th of N disjoint sets of repositories, counted from 0.
	Partition string
	// RefPrefix selects the updates of the refs that start with it.
	RefPrefix string
	// Types lists any of api.EventRefUpdate, api.EventRepoCreated, api.EventRepoDeleted and api.EventRepoExpired.
	Types []string
	// YieldsProgress adds events of type api.EventProgress. A caller that stores its cursor needs them
	// if a filter can omit every event for as long as the feed retains them.
	YieldsProgress bool
}

// WatchNamespaceWithOptions is WatchNamespace for the events that options selects. A cursor is valid only for its own partition.
func (c *Client) WatchNamespaceWithOptions(ctx context.Context, namespace, cursor string, options FeedOptions) iter.Seq2[api.RefEvent, error] {
	query := buildQuery("cursor", cursor, "partition", options.Partition, "ref_prefix", options.RefPrefix, "types", strings.Join(options.Types, ","))
	return c.watchFeed(ctx, buildNamespacePath(namespace)+"/events", query, options.YieldsProgress)
}

func (c *Client) watchFeed(ctx context.Context, path string, query url.Values, yieldsProgress bool) iter.Seq2[api.RefEvent, error] {
	return func(yield func(api.RefEvent, error) bool) {
		feed := refFeed{client: new(*c), path: path, query: maps.Clone(query), yieldsProgress: yieldsProgress, yield: yield}
		feed.client.idleTimeout = feedIdleTimeout
		var err error
		for err == nil {
			if err = feed.readConnection(ctx); err == nil {
				err = sleepFor(ctx, initialBackoff)
			}
		}
		if !errors.Is(err, errWatchStopped) {
			yield(api.RefEvent{}, err)
		}
	}
}

type refFeed struct {
	client         *Client
	path           string
	query          url.Values
	yieldsProgress bool
	yield          func(api.RefEvent, error) bool
}

// readConnection returns nil if the feed should continue on a new connection.
func (f *refFeed) readConnection(ctx context.Context) error {
	var response *http.Response
	var feedURL string
	err := f.client.retryAttempts(ctx, false, func(baseURL string) (err error) {
		feedURL = baseURL
		response, err = f.client.sendOnce(ctx, baseURL, &request{method: http.MethodGet, path: f.path, query: f.query, mediaTypes: []string{"text/event-stream"}}) //nolint:bodyclose // It is closed below.
		return err
	})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reader := bufio.NewReader(response.Body)
	var eventType string
	for err == nil {
		line, readErr := reader.ReadString('\n')
		if readErr != nil {
			if ctx.Err() == nil {
				f.client.rotation.recordFailure(feedURL, os.IsTimeout(readErr))
			}
			return nil
		}
		// The server sends the type before the data, and the data as one line.
		switch field, value, _ := strings.Cut(strings.TrimSpace(line), ": "); field {
		case "event":
			eventType = value
		case "data":
			err = f.dispatchEvent(eventType, []byte(value))
		}
	}
	if failure, ok := errors.AsType[*Error](err); ok && failure.Retryable {
		f.client.rotation.recordFailure(feedURL, false)
		return nil
	}
	return err
}

func (f *refFeed) dispatchEvent(eventType string, data []byte) error {
	var event struct {
		api.RefEvent
		api.ErrorResponse
	}
	if err := json.Unmarshal(data, &event); err != nil {
		return fmt.Errorf("decode %s event: %w", eventType, err)
	}
	switch eventType {
	case api.EventFailure:
		return newError(event.Error)
	case api.EventReady, api.EventProgress, api.EventRefUpdate, api.EventRepoCreated, api.EventRepoDeleted, api.EventRepoExpired:
		f.query.Set("cursor", event.Cursor)
		isYielded := eventType != api.EventReady && (eventType != api.EventProgress || f.yieldsProgress)
		if isYielded && !f.yield(event.RefEvent, nil) {
			return errWatchStopped
		}
	}
	return nil
}
