package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// streamNamespaceEvents serves the feed of a namespace, which one shard stores, as server-sent events.
func (s *Server) streamNamespaceEvents(c *call) error {
	request, err := parseFeedCursor(c.subject, c.getEventCursor())
	if err := cmp.Or(err, s.checkClusterVersion3("the feed of a namespace")); err != nil {
		return err
	}
	request.Token = c.claims.ID
	first, err := s.backend.ReadFeed(c.ctx, request)
	if err != nil {
		return err
	}
	request.Start, request.Cursor = 0, first.Next
	return s.relayEvents(c, formatFeedCursor(c.subject, request.Cursor), func(ctx context.Context, output *bytes.Buffer) error {
		return s.readFeedPage(ctx, c, request, output)
	})
}

// readFeedPage writes the next events to output and advances request.Cursor.
func (s *Server) readFeedPage(ctx context.Context, c *call, request *shardapi.FeedCall, output *bytes.Buffer) error {
	page, err := s.backend.ReadFeed(ctx, request)
	if err != nil {
		return err
	}
	for index, stored := range page.Events {
		var event model.RefEvent
		if _, err := event.UnmarshalMsg(stored.Data); err != nil {
			return err
		}
		isLarge := len(event.Updates) == 0
		if isLarge {
			if err := s.completeLargeEvent(ctx, c, stored, &event); err != nil {
				return err
			}
		}
		request.Cursor.Position = page.Positions[index]
		described := describeEvent(formatFeedCursor(c.subject, request.Cursor), &event)
		described.Repo, described.RepoID, described.Truncated = stored.Name, stored.Repo.String(), len(event.Updates) == 0
		writeRefEvent(output, api.EventRefUpdate, described)
		if isLarge {
			return nil // This bounds output.
		}
	}
	request.Cursor = page.Next
	return nil
}

// completeLargeEvent reads the updates of event from its repository's own feed, if that still has them.
func (s *Server) completeLargeEvent(ctx context.Context, c *call, stored *model.FeedEvent, event *model.RefEvent) error {
	target := c.claims.NewTarget(stored.Name)
	target.ID = stored.Repo
	response, err := s.backend.ReadEvents(ctx, target, event.Seq-1)
	if code := status.GetCode(err); code == status.NotFound || code == status.Invalid {
		return nil
	}
	// After a forced recovery, another event can have the sequence number.
	if err == nil && len(response.Events) > 0 && response.Events[0].Seq == event.Seq && response.Events[0].Time == event.Time {
		*event = response.Events[0]
	}
	return err
}

func formatFeedCursor(namespace string, cursor model.FeedCursor) string {
	return fmt.Sprintf("%s%s~%d-%d", api.CursorPrefix, namespace, cursor.Epoch, cursor.Position)
}

// parseFeedCursor returns the call that starts a stream at text. Without a cursor that is now.
func parseFeedCursor(namespace, text string) (*shardapi.FeedCall, error) {
	switch text {
	case "":
		return &shardapi.FeedCall{Namespace: namespace, Start: shardapi.StartNow}, nil
	case api.FirstEventCursor:
		return &shardapi.FeedCall{Namespace: namespace, Start: shardapi.StartAtOldest}, nil
	}
	var cursor model.FeedCursor
	_, err := fmt.Sscanf(text[strings.LastIndexByte(text, '~')+1:], "%d-%d", &cursor.Epoch, &cursor.Position)
	if err != nil || text != formatFeedCursor(namespace, cursor) {
		return nil, status.Errorf(status.Invalid, "cursor %.160q is neither %q nor a cursor of the feed of namespace %s", text, api.FirstEventCursor, namespace)
	}
	return &shardapi.FeedCall{Namespace: namespace, Start: shardapi.StartAtCursor, Cursor: cursor}, nil
}
