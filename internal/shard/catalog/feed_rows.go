package catalog

import (
	"encoding/binary"
	"fmt"
	"iter"

	"gitfleet/internal/model"
)

// In feedRow.Encoded, each event follows a header with its type, its partition key and its length. A reader
// skips the events of other partitions by their headers, and a replica keeps no decoded event in memory.
const feedHeaderBytes = 1 + 4 + 4

// maxFeedScanBytes bounds the rows that one ReadFeedPage visits.
const maxFeedScanBytes = 4 << 20

var allFeedEvents = model.FeedFilter{ToggledTypes: ^uint8(1 << model.RefUpdateEvent)}

func (r *feedRow) addEvent(event *model.FeedEvent, version model.ClusterVersion) {
	if version < model.ClusterVersion5 {
		const eventOverheadBytes = 40
		r.Events = append(r.Events, *event)
		r.SizeBytes += int64(eventOverheadBytes + len(event.Name) + len(event.Data))
		return
	}
	start := len(r.Encoded)
	r.Encoded = binary.LittleEndian.AppendUint32(append(r.Encoded, byte(event.Type)), model.ComputePartitionKey(event.Name))
	r.Encoded = appendValue(append(r.Encoded, 0, 0, 0, 0), event)
	binary.LittleEndian.PutUint32(r.Encoded[start+5:], uint32(len(r.Encoded)-start-feedHeaderBytes))
	r.EncodedCount, r.SizeBytes = r.EncodedCount+1, int64(len(r.Encoded))
	if r.TrailingLifecycleCount++; event.Type == model.RefUpdateEvent {
		r.TrailingLifecycleCount = 0
	}
}

func (r *feedRow) countEvents() uint64 { return uint64(len(r.Events)) + r.EncodedCount }

// listEvents yields the positions and events after afterPosition that filter selects.
func (r *feedRow) listEvents(lastPosition, afterPosition uint64, filter model.FeedFilter) iter.Seq2[uint64, *model.FeedEvent] {
	return func(yield func(uint64, *model.FeedEvent) bool) {
		position := lastPosition - r.countEvents()
		for index := range r.Events {
			event := &r.Events[index]
			if position++; position > afterPosition && filter.MatchesEvent(event.Type, model.ComputePartitionKey(event.Name)) && !yield(position, event) {
				return
			}
		}
		for rest := r.Encoded; len(rest) > 0; {
			header, end := rest[:feedHeaderBytes], feedHeaderBytes+binary.LittleEndian.Uint32(rest[5:])
			data := rest[feedHeaderBytes:end]
			rest = rest[end:]
			if position++; position <= afterPosition || !filter.MatchesEvent(model.FeedEventType(header[0]), binary.LittleEndian.Uint32(header[1:])) {
				continue
			}
			event := new(model.FeedEvent)
			if _, err := event.UnmarshalMsg(data); err != nil {
				panic(fmt.Sprintf("decode the feed event at position %d: %v", position, err))
			}
			if !yield(position, event) {
				return
			}
		}
	}
}

// listFeedRows yields the last positions and the rows that have an event of namespace after afterPosition.
func (c *Catalog) listFeedRows(namespace string, afterPosition uint64) iter.Seq2[uint64, *feedRow] {
	return func(yield func(uint64, *feedRow) bool) {
		for suffix, row := range scanRows[feedRow](&c.overlay, makeFeedPrefix(namespace), appendNumber("", afterPosition+1)) {
			if !yield(parseNumber(suffix), row) {
				return
			}
		}
	}
}

// ListFeed yields the positions and events of a namespace after afterPosition.
func (c *Catalog) ListFeed(namespace string, afterPosition uint64) iter.Seq2[uint64, *model.FeedEvent] {
	return func(yield func(uint64, *model.FeedEvent) bool) {
		for lastPosition, row := range c.listFeedRows(namespace, afterPosition) {
			for position, event := range row.listEvents(lastPosition, afterPosition, allFeedEvents) {
				if !yield(position, event) {
					return
				}
			}
		}
	}
}

// FeedPage has the selected events of a range of positions. Positions parallels Events.
type FeedPage struct {
	Events    []*model.FeedEvent
	Positions []uint64
	// End is the cursor after the range. It is the newest one unless HasMore.
	End     model.FeedCursor
	HasMore bool
	// ScannedBytes is the size of the rows that were read.
	ScannedBytes int64
}

// ReadFeedPage returns about maxBytes of the events after afterPosition that filter selects. A page with HasMore can be empty.
func (c *Catalog) ReadFeedPage(namespace string, afterPosition uint64, filter model.FeedFilter, maxBytes int) (page FeedPage) {
	_, page.End = c.GetFeedBounds(namespace)
	byteCount := 0
	for lastPosition, row := range c.listFeedRows(namespace, afterPosition) {
		page.ScannedBytes += row.SizeBytes
		for position, event := range row.listEvents(lastPosition, afterPosition, filter) {
			page.Events, page.Positions = append(page.Events, event), append(page.Positions, position)
			if byteCount += event.Msgsize(); byteCount >= maxBytes {
				page.End.Position, page.HasMore = position, true
				return page
			}
		}
		if page.ScannedBytes >= maxFeedScanBytes {
			page.End.Position, page.HasMore = lastPosition, true
			return page
		}
	}
	return page
}
