package gateway

import (
	"bytes"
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
	request, err := parseFeedCursor(c.Subject, c.getEventCursor())
	if err != nil {
		return err
	}
	request.Token, request.TokenFamily = c.Claims.ID, c.Claims.Family
	page, err := s.backend.ReadFeed(c.ctx, request)
	if err != nil {
		return err
	}
	firstCursor := formatFeedCursor(c.Subject, page.Next)
	if count := len(page.Positions); count > 0 {
		page.Next.Position = page.Positions[count-1]
	}
	isFirstPage := true
	return s.relayEvents(c, firstCursor, func(ctx context.Context, output *bytes.Buffer) (err error) {
		if isFirstPage {
			isFirstPage = false
			return nil // The cursor has been checked, and a large event could wait for its repository.
		}
		if len(page.Events) == 0 {
			request.Start, request.Cursor = 0, page.Next
			if page, err = s.backend.ReadFeed(ctx, request); err != nil {
				return err
			}
		}
		return s.writeFeedPage(ctx, c, page, output)
	})
}

// writeFeedPage moves events from the start of page to output.
func (s *Server) writeFeedPage(ctx context.Context, c *call, page *shardapi.FeedPage, output *bytes.Buffer) error {
	for len(page.Events) > 0 {
		stored, cursor := page.Events[0], model.FeedCursor{Epoch: page.Next.Epoch, Position: page.Positions[0]}
		page.Events, page.Positions = page.Events[1:], page.Positions[1:]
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
		described := describeEvent(formatFeedCursor(c.Subject, cursor), &event)
		described.Repo, described.RepoID = stored.Name, stored.Repo.String()
		writeRefEvent(output, api.EventRefUpdate, described)
		if isLarge {
			return nil // This bounds output.
		}
	}
	return nil
}

// completeLargeEvent reads the updates of event from its repository's own feed, if that still has them.
func (s *Server) completeLargeEvent(ctx context.Context, c *call, stored *model.FeedEvent, event *model.RefEvent) error {
	target := c.Claims.NewTarget(stored.Name)
	target.ID = stored.Repo
	response, err := s.backend.ReadEvents(ctx, shardapi.EventsCall{Target: target, AfterSeq: event.Seq - 1, SkipsWait: true})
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
