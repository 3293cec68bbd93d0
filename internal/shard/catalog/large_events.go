package catalog

import (
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

// A log entry has no room for a second copy of many ref updates. So the event of a large push arrives without
// them, and takes them from the effect of the same entry. See journal/bugs/truncated-feed-event.md.

const (
	// maxOmittingEventBytes exceeds the size of every encoded event without updates, and of none with an attributed update.
	maxOmittingEventBytes = 48
	// maxEventPartBytes lets each part fit in a log entry of the feed's shard. Changing it changes how entries are applied.
	maxEventPartBytes = 4 << 20
	// refUpdateOverheadBytes covers the ids of an update, its attribution's share and its framing.
	refUpdateOverheadBytes = 80
)

// listEventParts returns the model.FeedEvent.Data of each part of the event of command.Commit.
func listEventParts(command *Command) (parts [][]byte) {
	encoded := command.Commit.Event
	if len(encoded) > maxOmittingEventBytes || command.Version < model.ClusterVersion6 {
		return [][]byte{encoded}
	}
	var omitting model.RefEvent
	var effect layer.Effect
	if _, err := omitting.UnmarshalMsg(encoded); err != nil || layer.Decode(command.Commit.Effect.Data, &effect) != nil || len(effect.Changes) == 0 {
		return [][]byte{encoded} // Every replica has the same bytes, so all decide alike.
	}
	for _, part := range splitEvent(effect.GetEvent(omitting.Seq), maxEventPartBytes) {
		parts = append(parts, appendValue(nil, &part))
	}
	return parts
}

// splitEvent returns events of about maxBytes each, whose updates and attributions are those of event, in order.
func splitEvent(event model.RefEvent, maxBytes int) (parts []model.RefEvent) {
	for start, end := 0, 0; start < len(event.Updates); start = end {
		for byteCount := 0; end < len(event.Updates) && byteCount < maxBytes; end++ {
			byteCount += len(event.Updates[end].Name) + refUpdateOverheadBytes
		}
		parts = append(parts, model.RefEvent{Seq: event.Seq, Time: event.Time, Updates: event.Updates[start:end], Attributions: sliceAttributions(event.Attributions, start, end)})
	}
	return parts
}

// sliceAttributions returns the attributions of the updates from the index start to end.
func sliceAttributions(attributions model.Attributions, start, end int) (sliced model.Attributions) {
	for _, push := range attributions {
		first, last := max(start, 0), min(end, push.UpdateCount)
		if first < last {
			part := model.Attribution{Pusher: push.Pusher, UpdateCount: last - first}
			firstForced, _ := slices.BinarySearch(push.ForcedIndexes, first)
			lastForced, _ := slices.BinarySearch(push.ForcedIndexes, last)
			for _, index := range push.ForcedIndexes[firstForced:lastForced] {
				part.ForcedIndexes = append(part.ForcedIndexes, index-first)
			}
			sliced = append(sliced, part)
		}
		start, end = start-push.UpdateCount, end-push.UpdateCount
	}
	return sliced
}
