package actor

import (
	"context"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

// An event with more updates or bytes is logged without its updates, which the catalog takes from the effect.
const (
	maxFeedEventUpdates = 256
	maxFeedEventBytes   = 64 << 10
)

// attributeChanges records that pusher made the effect's changes from firstIndex.
func (d *effectBuilder) attributeChanges(ctx context.Context, firstIndex int, pusher *model.Pusher) error {
	changes := d.effect.Changes[firstIndex:]
	if pusher == nil || len(changes) == 0 {
		return nil
	}
	attribution := model.Attribution{Pusher: *pusher, UpdateCount: len(changes)}
	for index := range changes {
		isForced, err := d.isForced(ctx, &changes[index])
		if err != nil {
			return err
		}
		if isForced {
			attribution.ForcedIndexes = append(attribution.ForcedIndexes, index)
		}
	}
	d.effect.Attributions = append(d.effect.Attributions, attribution)
	return nil
}

// isForced reports whether git would need --force for change.
func (d *effectBuilder) isForced(ctx context.Context, change *layer.RefChange) (bool, error) {
	ref := &change.Entry.Ref
	if change.Old.IsZero() || ref.ID.IsZero() {
		return false, nil
	}
	tip, err := d.store.Locate(ref.ID)
	if err != nil {
		return false, err
	}
	old, err := d.store.Locate(change.Old)
	if err != nil {
		return false, err
	}
	if strings.HasPrefix(ref.Name, protocol.TagPrefix) || d.store.GetType(tip) != object.TypeCommit || d.store.GetType(old) != object.TypeCommit {
		return true, nil
	}
	isFastForward, err := revwalk.NewWalker(d.store, revwalk.NewContextMonitor(ctx)).HasAncestor(tip, old)
	return !isFastForward, err
}

// encodeFeedEvent returns model.FeedEvent.Data, or nil if no push of the effect is attributed.
func (d *effectBuilder) encodeFeedEvent() []byte {
	if len(d.effect.Attributions) == 0 {
		return nil
	}
	event := model.RefEvent{Seq: d.state.Seq + 1, Time: d.effect.Time}
	if len(d.effect.Changes) <= maxFeedEventUpdates {
		if complete := d.effect.GetEvent(event.Seq); complete.Msgsize() <= maxFeedEventBytes {
			event = complete
		}
	}
	encoded, _ := event.MarshalMsg(nil) // Only interface and extension fields can fail.
	return encoded
}
