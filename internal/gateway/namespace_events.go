package gateway

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// feedEventNames has the name of each model.FeedEventType.
var feedEventNames = []string{api.EventRefUpdate, api.EventRepoCreated, api.EventRepoDeleted, api.EventRepoExpired}

// namespaceStream is one response of the feed of a namespace.
type namespaceStream struct {
	*Server
	call      *call
	request   *shardapi.FeedCall
	refPrefix string
	// page has the events that remain of the last read. sentCursor is the last cursor that the client has.
	page       *shardapi.FeedPage
	sentCursor model.FeedCursor
}

// streamNamespaceEvents serves the feed of a namespace, which one shard stores, as server-sent events.
func (s *Server) streamNamespaceEvents(c *call) error {
	filter, err := parseFeedFilter(c)
	if err != nil {
		return err
	}
	request := &shardapi.FeedCall{Namespace: c.Subject, Token: c.Claims.ID, TokenFamily: c.Claims.Family, Filter: filter}
	if err := parseFeedCursor(request, c.getEventCursor()); err != nil {
		return err
	}
	page, err := s.backend.ReadFeed(c.ctx, request)
	if err != nil {
		return err
	}
	stream := &namespaceStream{Server: s, call: c, request: request, refPrefix: c.query.Get("ref_prefix"), page: page, sentCursor: page.Next}
	page.Next.Position = max(page.Next.Position, page.FirstPageEnd)
	if count := len(page.Positions); count > 0 {
		page.Next.Position = max(page.Next.Position, page.Positions[count-1])
	}
	isFirstPage := true
	return s.relayEvents(c, formatFeedCursor(request, stream.sentCursor), func(ctx context.Context, output *bytes.Buffer) error {
		if isFirstPage {
			isFirstPage = false
			return nil // The cursor has been checked, and a large event could wait for its repository.
		}
		return stream.writeNextEvents(ctx, output)
	})
}

func (s *namespaceStream) writeNextEvents(ctx context.Context, output *bytes.Buffer) (err error) {
	if len(s.page.Events) == 0 {
		s.request.Start, s.request.Cursor = 0, s.page.Next
		if s.page, err = s.backend.ReadFeed(ctx, s.request); err != nil {
			return err
		}
	}
	omittedBytes := 0
	for isLarge := false; len(s.page.Events) > 0 && !isLarge; { // Ending at a large event bounds output.
		stored, cursor := s.page.Events[0], model.FeedCursor{Epoch: s.page.Next.Epoch, Position: s.page.Positions[0]}
		s.page.Events, s.page.Positions = s.page.Events[1:], s.page.Positions[1:]
		described := api.RefEvent{Time: time.UnixMilli(stored.Time).UTC()}
		if stored.Type == model.RefUpdateEvent {
			if described, isLarge, err = s.describeRefUpdate(ctx, stored); err != nil {
				return err
			}
			updateCount := len(described.Updates)
			described.Updates = slices.DeleteFunc(described.Updates, func(update api.RefUpdate) bool { return !strings.HasPrefix(update.Ref, s.refPrefix) })
			omittedBytes += (updateCount - len(described.Updates)) * omittedUpdateBytes
			if len(described.Updates) == 0 && !described.Truncated {
				continue
			}
		}
		described.Cursor, described.Type, described.Labels = formatFeedCursor(s.request, cursor), feedEventNames[stored.Type], stored.Labels.ConvertToMap()
		described.Repo, described.RepoID, s.sentCursor = stored.Name, stored.Repo.String(), cursor
		writeRefEvent(output, described.Type, described)
	}
	// Without this, the last cursor of a stream that omits most events would expire although it has missed none.
	hasFilter := s.request.Filter != (model.FeedFilter{}) || s.refPrefix != ""
	if hasFilter && output.Len() == 0 && len(s.page.Events) == 0 && s.sentCursor != s.page.Next {
		s.sentCursor = s.page.Next
		writeRefEvent(output, api.EventProgress, api.RefEvent{Cursor: formatFeedCursor(s.request, s.sentCursor), Type: api.EventProgress})
	}
	if omittedBytes > 0 {
		_ = limiter.Get().AdmitRequest(ctx, s.call.GetFeedKey(), limiter.EstimateMessageCost(omittedBytes)) // A stream that has begun is not refused.
	}
	return nil
}

// omittedUpdateBytes is the size of a message that costs as much as an update which is read and not sent.
const omittedUpdateBytes = 128

func (s *namespaceStream) describeRefUpdate(ctx context.Context, stored *model.FeedEvent) (described api.RefEvent, isLarge bool, err error) {
	var event model.RefEvent
	if _, err := event.UnmarshalMsg(stored.Data); err != nil {
		return described, false, err
	}
	if isLarge = len(event.Updates) == 0; isLarge {
		err = s.completeLargeEvent(ctx, s.call, stored, &event)
	}
	return describeEvent("", &event), isLarge, err
}

// completeLargeEvent reads the updates of event from its repository's own feed, if that still has them.
func (s *Server) completeLargeEvent(ctx context.Context, c *call, stored *model.FeedEvent, event *model.RefEvent) error {
	target := c.Claims.NewTargetFor(auth.Read, stored.Name)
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

func parseFeedFilter(c *call) (filter model.FeedFilter, err error) {
	if text := c.query.Get("partition"); c.query.Has("partition") {
		indexText, countText, _ := strings.Cut(text, "/")
		index, indexErr := strconv.ParseUint(indexText, 10, 32)
		count, countErr := strconv.ParseUint(countText, 10, 32)
		if indexErr != nil || countErr != nil || index >= count || count > api.MaxPartitionCount {
			return filter, status.Errorf(status.Invalid, "partition %.40q is invalid: expected I/N with 0 <= I < N <= %d", text, api.MaxPartitionCount)
		}
		filter.PartitionIndex, filter.PartitionCount = uint32(index), uint32(count)
	}
	if c.query.Has("types") {
		var types []model.FeedEventType
		for name := range strings.SplitSeq(c.query.Get("types"), ",") {
			index := slices.Index(feedEventNames, name)
			if index < 0 {
				return filter, status.Errorf(status.Invalid, "types has %.40q: expected any of %s, separated by commas", name, strings.Join(feedEventNames, ", "))
			}
			types = append(types, model.FeedEventType(index))
		}
		filter.SelectTypes(types...)
	}
	return filter, nil
}

func formatFeedCursor(request *shardapi.FeedCall, cursor model.FeedCursor) string {
	if filter := request.Filter; filter.PartitionCount > 0 {
		return fmt.Sprintf("%s%s~%dof%d~%d-%d", api.CursorPrefix, request.Namespace, filter.PartitionIndex, filter.PartitionCount, cursor.Epoch, cursor.Position)
	}
	return fmt.Sprintf("%s%s~%d-%d", api.CursorPrefix, request.Namespace, cursor.Epoch, cursor.Position)
}

// parseFeedCursor makes request start a stream at text. Without a cursor that is now.
func parseFeedCursor(request *shardapi.FeedCall, text string) error {
	switch text {
	case "":
		request.Start = shardapi.StartNow
	case api.FirstEventCursor:
		request.Start = shardapi.StartAtOldest
	default:
		request.Start = shardapi.StartAtCursor
		_, err := fmt.Sscanf(text[strings.LastIndexByte(text, '~')+1:], "%d-%d", &request.Cursor.Epoch, &request.Cursor.Position)
		if err != nil || text != formatFeedCursor(request, request.Cursor) {
			return status.Errorf(status.Invalid, "cursor %.160q is neither %q nor a cursor of the feed of namespace %s with the same partition", text, api.FirstEventCursor, request.Namespace)
		}
	}
	return nil
}
