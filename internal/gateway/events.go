package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// streamEvents serves the ref feed as server-sent events. Events are read from the repository's
// committed history by sequence number, so a failover can neither drop nor repeat one.
func (s *Server) streamEvents(c *call) error {
	target := c.Target
	record, err := s.backend.Get(c.ctx, target)
	if err != nil {
		return err
	}
	target.ID = record.State.ID
	seq, err := parseEventCursor(c.getEventCursor(), &record.State)
	if err != nil {
		return err
	}
	if origin := record.Origin; origin != nil && origin.Restored.Repo == target.ID {
		seq = max(seq, origin.Restored.Seq) // The steps of a restore have no events, and need not be retained.
	}
	epochs, streamID, isFirstPage := record.State.Epochs, rand.Uint64(), true
	return s.relayEvents(c, epochs.FormatEventCursor(target.ID, seq), func(ctx context.Context, output *bytes.Buffer) error {
		call := shardapi.EventsCall{Target: target, AfterSeq: seq, StreamID: streamID, SkipsWait: isFirstPage}
		isFirstPage = false
		response, err := s.backend.ReadEvents(ctx, call)
		if err != nil {
			return err
		}
		if response.LastSeq < seq || response.Epochs.FindEpoch(seq) != epochs.FindEpoch(seq) {
			return newDroppedCursorError(epochs.FormatEventCursor(target.ID, seq))
		}
		seq, epochs = response.LastSeq, response.Epochs
		for _, event := range response.Events {
			writeRefEvent(output, api.EventRefUpdate, describeEvent(epochs.FormatEventCursor(target.ID, event.Seq), &event))
		}
		return nil
	})
}

// getEventCursor prefers the header, because a reconnecting EventSource repeats its original URL.
func (c *call) getEventCursor() string {
	return cmp.Or(c.request.Header.Get("Last-Event-ID"), c.query.Get("cursor"))
}

// relayEvents streams what each call of readEvents writes. It returns when the client leaves, the server
// stops, or a failure event has been written. The first call must not wait for an event: it precedes the
// response, so that its error is the HTTP status.
func (s *Server) relayEvents(c *call, firstCursor string, readEvents func(context.Context, *bytes.Buffer) error) error {
	if err := c.Reservation.BeginTransfer(c.ctx, 0); err != nil {
		return err
	}
	firstPage := new(bytes.Buffer)
	if err := readEvents(c.ctx, firstPage); err != nil {
		return err
	}
	c.writer.Header().Set("X-Accel-Buffering", "no")
	c.beginResponse(http.StatusOK, "text/event-stream")
	if c.request.Method == http.MethodHead {
		return nil
	}
	writeRefEvent(c.writer, api.EventReady, api.RefEvent{Cursor: firstCursor})
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	defer context.AfterFunc(s.stopping, cancel)()
	// Write errors are sticky, so Flush reports them.
	pageBytes := firstPage.Len()
	if pageBytes > 0 {
		if err := c.Reservation.SendBytes(ctx, c.writer, firstPage.Bytes(), true, func() {}); err != nil {
			writeEvent(c.writer, api.EventFailure, newErrorResponse(err))
			return nil
		}
	}
	for http.NewResponseController(c.writer).Flush() == nil {
		// The wait follows a page, and lets the next one grow. A stream that has begun is not refused.
		if pageBytes > 0 {
			_ = limiter.Get().AdmitRequest(ctx, c.GetFeedKey(), limiter.RequestCost+limiter.EstimateMessageCost(pageBytes))
		}
		var output bytes.Buffer
		err := readEvents(ctx, &output)
		if ctx.Err() != nil {
			break
		}
		pageBytes = output.Len()
		if pageBytes == 0 {
			output.WriteString(": keepalive\n\n")
		}
		// The owner checks revocation in every read, and this checks expiry.
		_, tokenErr := s.authority.AuthenticateToken(c.ctx, c.Token)
		if err = cmp.Or(err, tokenErr); err == nil {
			err = c.Reservation.SendBytes(ctx, c.writer, output.Bytes(), true, func() {})
		}
		if err != nil {
			writeEvent(c.writer, api.EventFailure, newErrorResponse(err))
			break
		}
	}
	return nil
}

func writeRefEvent(writer io.Writer, eventType string, event api.RefEvent) {
	_, _ = fmt.Fprintf(writer, "id: %s\n", event.Cursor)
	writeEvent(writer, eventType, event)
}

func writeEvent(writer io.Writer, eventType string, data any) {
	encoded, _ := json.Marshal(data) // The api types contain nothing that fails to encode.
	_, _ = fmt.Fprintf(writer, "event: %s\ndata: %s\n\n", eventType, encoded)
}

func describeEvent(cursor string, event *model.RefEvent) api.RefEvent {
	described := api.RefEvent{Cursor: cursor, Time: time.UnixMilli(event.Time).UTC(), Truncated: len(event.Updates) == 0}
	for _, update := range event.Updates {
		described.Updates = append(described.Updates, api.RefUpdate{
			Ref: update.Name, RefBase64: api.EncodeUnlessUTF8(update.Name),
			Old: api.NullString(update.Old.String()), New: api.NullString(update.New.String()),
		})
	}
	remaining := described.Updates
	for _, push := range event.Attributions {
		tokenID := formatTokenID(push.Pusher.Token)
		for index := range push.UpdateCount {
			remaining[index].TokenID, remaining[index].TokenLabel = tokenID, push.Pusher.Label
		}
		for _, index := range push.ForcedIndexes {
			remaining[index].Forced = true
		}
		remaining = remaining[push.UpdateCount:]
	}
	return described
}

// parseEventCursor returns the sequence number after which the feed starts. Without a cursor that is now.
func parseEventCursor(cursor string, state *model.RepoState) (uint64, error) {
	switch cursor {
	case "":
		return state.Seq, nil
	case api.FirstEventCursor:
		return 0, nil
	}
	position, isKnownVersion := strings.CutPrefix(cursor, api.CursorPrefix)
	id, position, _ := strings.Cut(position, "-")
	seqText, _, _ := strings.Cut(position, "-")
	seq, err := strconv.ParseUint(seqText, 10, 64)
	if isKnownVersion && err == nil && id != state.ID.String() {
		return 0, status.Errorf(status.Conflict, "cursor %.80q belongs to another repository than %s, which has this name now", cursor, state.ID)
	}
	if !isKnownVersion || err != nil {
		return 0, status.Errorf(status.Invalid, "cursor %.80q is neither %q nor the cursor of a retained event", cursor, api.FirstEventCursor)
	}
	// Reads are linearizable, so only a forced recovery leaves an issued cursor beyond the last write.
	if seq > state.Seq || cursor != state.Epochs.FormatEventCursor(state.ID, seq) {
		return 0, newDroppedCursorError(cursor)
	}
	return seq, nil
}

func newDroppedCursorError(cursor string) error {
	return status.Errorf(status.Conflict, "a forced recovery dropped the write at cursor %.80q; list the refs and follow from their event_cursor", cursor)
}
