package pushdedup

import (
	"cmp"
	"fmt"
	"hash/fnv"

	"gitfleet/internal/model"
)

// Git that asks a credential helper follows the redirect, but posts to the first URL. Such a push borrows a stamp: that of
// the preceding request on its connection, or else a pending one of its token. It may belong to another command, so a
// duplicate must not be able to use it. The push carries one bit of its own stamp, the tag, which makes three rules possible:
//
//  1. A push borrows only a stamp with its tag. New stamps get the other tag once a push of the token has been undone.
//  2. A borrowed stamp excuses an earlier update only if the ref had returned to its old id when the stamp was issued.
//  3. A push borrows no pending stamp if a record shows that its updates were accepted with its tag.
//
// Rule 3 is exact, at the price of one repetition for each tag while the records last. Rules 1 and 2 are all that
// guards a connection which a proxy shares between clients without a forwarding header.

// TagState says that the pushes of a token have had Tag since the advertisement at Seq. The zero value is the first state.
type TagState struct {
	Tag model.AdvertisementTag
	Seq uint64
}

// GetTag returns Tag, or the first tag.
func (t TagState) GetTag() model.AdvertisementTag { return cmp.Or(t.Tag, model.TagOffered) }

// SelectTag returns the tag of a new stamp, by rule 1.
func (s *State) SelectTag() (tag model.AdvertisementTag, err error) {
	tag = s.TagState.GetTag()
	if !s.HasRewind {
		return tag, nil
	}
	err = s.viewCachedHistory(func(index *updateIndex) {
		if index.undoneSeqs[s.Token] > s.TagState.Seq || index.afterSeq > s.TagState.Seq {
			tag = tag.Invert()
		}
	})
	return tag, err
}

// AdvanceTag returns the state that must be committed when push is accepted, or the zero value if it does not change.
func (s *State) AdvanceTag(push *Push) TagState {
	stamp := cmp.Or(push.ConnectionStamp, push.PendingStamp)
	if !push.IgnoresRedirect || push.Tag == model.NoTag || push.Tag == s.TagState.Tag || stamp.IsZero() {
		return TagState{}
	}
	return TagState{push.Tag, stamp.Seq}
}

// SkipTag returns the state that may let the client's next command pass rule 3 after push was refused, or the zero value.
func (s *State) SkipTag(push *Push) TagState {
	if !s.hasUsedTag(push) || push.Tag == model.NoTag {
		return TagState{}
	}
	return TagState{push.Tag.Invert(), s.Seq}
}

// ComputeTagKey returns the key of the record for rule 3. It belongs to name, because a duplicate can reach the next
// repository of that name.
func (p *Push) ComputeTagKey(name string) uint64 {
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, p.ComputeUpdatesKey(), p.Tag, " ", name)
	return hash.Sum64() | IdentityKeyStart
}

// NeedsTagRecord reports whether that record must be committed with result, unless the token is at its limit.
func (p *Push) NeedsTagRecord(result *model.PushResult) bool {
	return p.IgnoresRedirect && len(ListRejected(p.Updates, result)) < len(p.Updates)
}

// hasUsedTag reports whether rule 3 applies to push.
func (s *State) hasUsedTag(push *Push) bool {
	return push.IgnoresRedirect && push.ConnectionStamp.IsZero() && s.HasTagRecord
}

// borrowStamp returns the stamp of a push with IgnoresRedirect, or none.
func (s *State) borrowStamp(push *Push) model.PushStamp {
	_, hasOverflow := s.Records[overflowKey]
	switch {
	case !push.ConnectionStamp.IsZero():
		return push.ConnectionStamp
	case s.HasTagRecord:
		return model.PushStamp{}
	case push.Tag == model.NoTag || hasOverflow:
		// The original may lack its record, also because its client names an agent unasked. The stamp excuses no update.
		return model.PushStamp{Repo: push.PendingStamp.Repo}
	}
	return push.PendingStamp
}
