package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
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
	return c.watchFeed(ctx, buildRepositoryPath(name)+"/events", cursor)
}

// WatchNamespace is WatchRefs for the pushes to every repository of namespace. The events of each
// repository are in order. api.FirstEventCursor means the oldest retained event.
func (c *Client) WatchNamespace(ctx context.Context, namespace, cursor string) iter.Seq2[api.RefEvent, error] {
	return c.watchFeed(ctx, buildNamespacePath(namespace)+"/events", cursor)
}

func (c *Client) watchFeed(ctx context.Context, path, cursor string) iter.Seq2[api.RefEvent, error] {
	return func(yield func(api.RefEvent, error) bool) {
		feed := refFeed{client: new(*c), path: path, cursor: cursor, yield: yield}
		feed.client.idleTimeout = feedIdleTimeout
		var err error
		for err == nil {
			if err = feed.readConnection(ctx); err == nil {
				c.urlIndex.Add(1)
				err = sleepFor(ctx, initialBackoff)
			}
		}
		if !errors.Is(err, errWatchStopped) {
			yield(api.RefEvent{}, err)
		}
	}
}

type refFeed struct {
	client       *Client
	path, cursor string
	yield        func(api.RefEvent, error) bool
}

// readConnection returns nil if the feed should continue on a new connection.
func (f *refFeed) readConnection(ctx context.Context) error {
	body, err := f.client.openStream(ctx, f.path, buildQuery("cursor", f.cursor), "text/event-stream")
	if err != nil {
		return err
	}
	defer body.Close()
	reader := bufio.NewReader(body)
	var eventType string
	for err == nil {
		line, readErr := reader.ReadString('\n')
		if readErr != nil {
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
	case api.EventReady:
		f.cursor = event.Cursor
	case api.EventRefUpdate:
		if f.cursor = event.Cursor; !f.yield(event.RefEvent, nil) {
			return errWatchStopped
		}
	}
	return nil
}
