package pushdedup

import (
	"hash/fnv"
	"slices"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
)

// Record is a replicated note on the pushes of one token to one repository. Its Key says what it means:
//
//   - A landing key: a push with these landings was decided at FirstSeq, and with IsRejected it was never accepted.
//     No event names the source of a landing, and one that changes nothing has no event.
//   - A rejection key: no later transmission of this push may be applied.
//   - The key of a ref: the token can repeat a push with one of those records once the ref is rewound after FirstSeq.
//     Unless FirstSeq is 0, all its landings on the ref since then have a record.
//   - redirectKey: the token can repeat such a push at any time.
//   - overflowKey: landings since FirstSeq, or tags, have no record, because the token was at its limit.
type Record struct {
	Key, FirstSeq uint64
	IsRejected    bool
}

// IdentityKeyStart is above every key but those of landings and rejections. Keys are stored, so their hashes never change.
// A collision can only cause a redirect or an unknown outcome.
const IdentityKeyStart = 1 << 48

const (
	redirectKey = iota + 1
	overflowKey
	firstRefKey
)

func computeRefKey(name string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name))
	return max(hash.Sum64()%IdentityKeyStart, firstRefKey)
}

// computeUpdatedKey returns the key of the ref that update changes.
func computeUpdatedKey(update model.RefUpdate) uint64 {
	if protocol.IsLanding(update) {
		return computeRefKey(protocol.ResolveLandingBranch(update, ""))
	}
	return computeRefKey(update.Name)
}

// listBranchKeys returns the key of the branch of each landing.
func (p *Push) listBranchKeys() (keys []uint64) {
	for _, update := range p.Updates {
		if protocol.IsLanding(update) {
			keys = append(keys, computeUpdatedKey(update))
		}
	}
	return keys
}

// computeLandingKey returns the landing key that p would have with stamp.
func (p *Push) computeLandingKey(stamp model.PushStamp) uint64 {
	hash := fnv.New64a()
	var buffer []byte
	for index := range p.Updates {
		update := &p.Updates[index]
		buffer = append(append(append(buffer[:0], update.Old.Bytes()...), update.New.Bytes()...), update.Name...)
		if update.New.IsZero() { // A zero id has no bytes, so a deletion would equal the creation that it undoes.
			buffer = append(buffer, ' ')
		}
		_, _ = hash.Write(append(buffer, 0))
	}
	if !stamp.IsZero() {
		_, _ = hash.Write([]byte(stamp.String()))
	}
	return max(hash.Sum64(), 1)
}

func (p *Push) computeRejectionKey() uint64 { return ^p.computeLandingKey(p.Stamp) }

// ComputeUpdatesKey returns a hash of the updates of p, which is its landing key in release 06eae7c.
func (p *Push) ComputeUpdatesKey() uint64 { return p.computeLandingKey(model.PushStamp{}) }

// ListKeys returns the keys of the records that the decision of p depends on.
func (p *Push) ListKeys() []uint64 {
	keys := p.listBranchKeys()
	if len(keys) > 0 {
		keys = append(keys, overflowKey, p.ComputeUpdatesKey(), p.computeLandingKey(p.Stamp))
	}
	if p.IgnoresRedirect {
		keys = append(keys, overflowKey)
	}
	return append(keys, p.computeRejectionKey())
}

// ListRecords returns the records that must be committed before result is reported, and before the next push is checked.
func (s *State) ListRecords(push *Push, result *model.PushResult) []Record {
	records := append(s.listLandingRecords(push, result), s.listRejectionRecords(push, result)...)
	if s.IsAtRecordLimit && push.NeedsTagRecord(result) {
		records = append(records, Record{Key: overflowKey, FirstSeq: s.Seq})
	}
	return records
}

func (s *State) listLandingRecords(push *Push, result *model.PushResult) []Record {
	branchKeys := push.listBranchKeys()
	if len(branchKeys) == 0 {
		return nil
	}
	if s.IsAtRecordLimit {
		return []Record{{Key: overflowKey, FirstSeq: s.Seq}, NewRedirectRecord()}
	}
	landing := Record{Key: push.computeLandingKey(push.Stamp), FirstSeq: s.Seq, IsRejected: len(ListRejected(push.Updates, result)) == len(push.Updates)}
	records := []Record{landing}
	for _, key := range branchKeys {
		records = append(records, Record{Key: key, FirstSeq: s.Seq})
	}
	return records
}

// listRejectionRecords returns none for a first transmission, because a client awaits only its last one.
func (s *State) listRejectionRecords(push *Push, result *model.PushResult) []Record {
	if !push.MayBeResent || s.IsAtRecordLimit || len(ListRejected(push.Updates, result)) == 0 {
		return nil
	}
	repetition := NewRedirectRecord()
	if index := slices.Index(result.Rejections, protocol.StaleReason); index >= 0 { // It can be repeated only after a rewind.
		repetition = Record{Key: computeUpdatedKey(push.Updates[index]), IsRejected: true}
	}
	return []Record{{Key: push.computeRejectionKey(), IsRejected: true}, repetition}
}

// NewRedirectRecord returns the record that makes State.RequiresStamp true. After the refusal of a push without
// a stamp, it lets the client's next command succeed.
func NewRedirectRecord() Record { return Record{Key: redirectKey, IsRejected: true} }
