package pushdedup

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
)

// commitIDs has no commit, and then a chain in which each commit is the parent of the next.
var commitIDs = func() (ids [4]object.ID) {
	for index := 1; index < len(ids); index++ {
		ids[index], _ = object.SHA1.ParseID(fmt.Appendf(nil, "%040d", index))
	}
	return ids
}()

func getDepth(id object.ID) int { return slices.Index(commitIDs[:], id) }

type outcome uint8

const (
	accepted outcome = iota
	rejected
	unknown
)

// modelRepository decides pushes as an owner and its actor do.
type modelRepository struct {
	id        model.RepoID
	refs      map[string]object.ID
	events    []model.RefEvent
	hasRewind bool
	// expiredSeq is the last effect whose event is gone.
	expiredSeq uint64
	// isOverQuota rejects every push that is not stale.
	isOverQuota bool
	// isAtRecordLimit applies to every token.
	isAtRecordLimit bool
	records         map[model.TokenID]map[uint64]Record
	history         *History
	readCount       int
	tagStates       map[model.TokenID]TagState
	// tagKeys has the tag records, which pass to the next repository of the name.
	tagKeys map[uint64]bool
	// echoesTag is set if the clients with a credential helper echo the tag.
	echoesTag bool
	// pending is nil unless the clients have a credential helper.
	pending map[model.TokenID]*PendingStamps
	// pushers has the tokens that pushed to this repository, and earlierPushers those that pushed to an earlier one of its name.
	pushers, earlierPushers map[model.TokenID]bool
}

func newModelRepository() *modelRepository {
	return &modelRepository{
		id: model.NewRepoID(1), refs: map[string]object.ID{}, records: map[model.TokenID]map[uint64]Record{}, history: new(History),
		pushers: map[model.TokenID]bool{}, earlierPushers: map[model.TokenID]bool{}, tagStates: map[model.TokenID]TagState{},
		tagKeys: map[uint64]bool{}, echoesTag: true,
	}
}

func (r *modelRepository) getState(token model.TokenID) *State {
	return &State{
		Repo: r.id, Seq: uint64(len(r.events)), Token: token, HasRewind: r.hasRewind, IsNameReused: r.earlierPushers[token], TagState: r.tagStates[token],
		IsAtRecordLimit: r.isAtRecordLimit, Records: maps.Clone(r.records[token]), GetHistory: func() *History { return r.history },
		ReadEvents: func(afterSeq, untilSeq uint64) ([]model.RefEvent, uint64, error) {
			if r.readCount++; afterSeq < r.expiredSeq {
				return nil, 0, ErrEventsExpired
			}
			lastSeq := min(untilSeq, afterSeq+64)
			return r.events[afterSeq:lastSeq], lastSeq, nil
		},
	}
}

// beginCommand returns the first transmission of a command that follows the redirect.
func (r *modelRepository) beginCommand(t *testing.T, token model.TokenID, isForwarded bool, updates ...model.RefUpdate) Push {
	needsStamp, err := r.getState(token).NeedsStamp(isForwarded)
	require.NoError(t, err)
	tag := model.TagOffered
	if needsStamp {
		tag, err = r.getState(token).SelectTag()
		require.NoError(t, err)
	}
	push, stamp := Push{Updates: updates, MayBeResent: isForwarded}, model.NewPushStamp(r.id, uint64(len(r.events)), tag)
	if needsStamp && r.pending != nil {
		if push.IgnoresRedirect = true; r.echoesTag {
			push.Tag = tag
		}
		r.getPending(token).AddStamp(stamp)
	} else if needsStamp {
		push.Stamp = stamp
	}
	if !isForwarded {
		push.ConnectionStamp = stamp
	}
	return push
}

func (r *modelRepository) getPending(token model.TokenID) *PendingStamps {
	if r.pending == nil {
		return new(PendingStamps)
	}
	r.pending[token] = cmp.Or(r.pending[token], new(PendingStamps))
	return r.pending[token]
}

func resend(push Push) Push {
	push.ConnectionStamp, push.MayBeResent = model.PushStamp{}, true
	return push
}

// evaluatePush accepts all updates or none. A landing fast-forwards its branch, or leaves one that has its commit.
func (r *modelRepository) evaluatePush(push *Push) (changes []model.RefUpdate, result model.PushResult) {
	for index, update := range push.Updates {
		if protocol.IsLanding(update) {
			update.Name = protocol.ResolveLandingBranch(update, "")
			if update.Old = r.refs[update.Name]; getDepth(update.Old) >= getDepth(update.New) {
				continue
			}
		}
		if r.refs[update.Name] != update.Old {
			result.Rejections = slices.Repeat([]string{protocol.AtomicReason}, len(push.Updates))
			result.Rejections[index] = protocol.StaleReason
			return nil, result
		}
		changes = append(changes, update)
	}
	if r.isOverQuota {
		return nil, model.PushResult{UnpackError: "quota exceeded"}
	}
	return changes, result
}

func (r *modelRepository) commitChanges(token model.TokenID, changes ...model.RefUpdate) {
	attribution := model.Attribution{Pusher: model.Pusher{Token: token}, UpdateCount: len(changes)}
	for index, change := range changes {
		r.refs[change.Name] = change.New
		if getDepth(change.New) < getDepth(change.Old) {
			r.hasRewind = true
			if !change.New.IsZero() {
				attribution.ForcedIndexes = append(attribution.ForcedIndexes, index)
			}
		}
	}
	r.events = append(r.events, model.RefEvent{Seq: uint64(len(r.events) + 1), Updates: changes, Attributions: model.Attributions{attribution}})
	if len(r.events)%3 != 0 {
		r.history.AddEvent(&r.events[len(r.events)-1])
	}
}

func (r *modelRepository) putRecords(token model.TokenID, records ...Record) {
	for _, record := range records {
		if previous, found := r.records[token][record.Key]; found {
			record.FirstSeq, record.IsRejected = min(record.FirstSeq, previous.FirstSeq), record.IsRejected && previous.IsRejected
		}
		putNested(r.records, token, record.Key, record)
	}
}

func (r *modelRepository) decidePush(t *testing.T, token model.TokenID, push Push) (_ outcome, hasChanges bool) {
	state := r.getState(token)
	r.getPending(token).TakeStamp(&push)
	tagKey := push.ComputeTagKey(fmt.Sprint(token))
	state.HasTagRecord = r.tagKeys[tagKey]
	verdict, err := state.CheckPush(&push)
	require.NoError(t, err)
	changes, result := r.evaluatePush(&push)
	isRejected := len(ListRejected(push.Updates, &result)) > 0
	if verdict == MayBeDuplicate || verdict == MayOnlyReject && !isRejected {
		if push.Stamp.IsZero() {
			r.putRecords(token, NewRedirectRecord())
			r.tagStates[token] = cmp.Or(state.SkipTag(&push), r.tagStates[token])
		}
		return unknown, false
	}
	r.pushers[token] = r.pushers[token] || !isRejected || push.MayBeResent
	r.putRecords(token, state.ListRecords(&push, &result)...)
	if push.NeedsTagRecord(&result) {
		r.tagKeys[tagKey] = r.tagKeys[tagKey] || !r.isAtRecordLimit
	}
	r.getPending(token).RecordResult(&push, &result)
	if len(changes) > 0 {
		r.commitChanges(token, changes...)
	}
	if !isRejected {
		r.tagStates[token] = cmp.Or(state.AdvanceTag(&push), r.tagStates[token])
		return accepted, len(changes) > 0
	}
	mayHaveApplied, err := state.MayHaveApplied(&push, &result)
	require.NoError(t, err)
	if mayHaveApplied {
		return unknown, false
	}
	return rejected, false
}

// modelCommand is one `git push`. Its transmissions arrive in any order, at any later time.
type modelCommand struct {
	token                   model.TokenID
	push                    Push
	isAccepted, wasRejected bool
	// isUndisturbed is set until another push is decided, or the repository loses state.
	isUndisturbed bool
}

func generateUpdates(random *rand.Rand, refs map[string]object.ID) (updates []model.RefUpdate) {
	for _, index := range random.Perm(3)[:1+random.IntN(2)] {
		name := fmt.Sprint("refs/heads/", index)
		update := model.RefUpdate{Name: name, Old: refs[name], New: commitIDs[(getDepth(refs[name])+1+random.IntN(3))%4]}
		if random.IntN(4) == 0 {
			update = model.RefUpdate{Name: fmt.Sprint(protocol.LandingPrefix, index), New: commitIDs[1+random.IntN(3)]}
		}
		updates = append(updates, update)
	}
	return updates
}

// Few refs, commits and tokens make most pushes repetitions of earlier ones.
func TestRule_randomTransmissionsAreAppliedAtMostOnce(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	counts := map[string]int{}
	for seed := range uint64(2400) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newModelRepository()
		tokens, ignoresRedirects := []model.TokenID{{1}, {2}, {3}}[:1+seed%3], seed%7 == 0
		// A credential helper needs the events, and a later command can admit a push that was rejected.
		hasHelper := seed%6 == 1 || seed%6 == 3
		var commands []*modelCommand
		for step := range 120 {
			description := fmt.Sprintf("seed %d, step %d", seed, step)
			if hasHelper && r.pending == nil {
				r.pending, r.echoesTag = map[model.TokenID]*PendingStamps{}, seed%5 != 1
			}
			var newest *modelCommand
			if len(commands) > 0 {
				newest = commands[len(commands)-1]
			}
			switch action := random.IntN(100); {
			case action < 35 || newest == nil:
				token := tokens[random.IntN(len(tokens))]
				push := r.beginCommand(t, token, random.IntN(2) == 0, generateUpdates(random, r.refs)...)
				if push.Atomic = true; ignoresRedirects {
					push.Stamp = model.PushStamp{}
				}
				commands = append(commands, &modelCommand{token: token, push: push, isUndisturbed: !ignoresRedirects && (!push.IgnoresRedirect || !push.MayBeResent)})
			case action < 92:
				command := newest
				if action >= 65 {
					command = commands[random.IntN(len(commands))]
				}
				push, isUndisturbed := command.push, command == newest && command.isUndisturbed
				if !isUndisturbed && random.IntN(2) == 0 {
					push = resend(push)
				}
				newest.isUndisturbed, command.isUndisturbed = false, false
				result, hasChanges := r.decidePush(t, command.token, push)
				counts[fmt.Sprint(result, command.isAccepted, push.Stamp.IsZero())]++
				require.False(t, hasChanges && command.isAccepted, "%s: applied twice", description)
				require.False(t, hasChanges && command.wasRejected && !push.IgnoresRedirect, "%s: applied after its rejection", description)
				require.False(t, result == rejected && push.MayBeResent && command.isAccepted, "%s: false rejection", description)
				require.False(t, result == unknown && isUndisturbed && !r.isOverQuota, "%s: a new command was refused", description)
				command.isAccepted = command.isAccepted || result == accepted
				command.wasRejected = command.wasRejected || result == rejected && push.MayBeResent
			case action < 95: // The owner changes.
				r.history = new(History)
			case action == 95 && seed%5 == 0:
				r.isAtRecordLimit, newest.isUndisturbed = !r.isAtRecordLimit, false
			case action < 98:
				r.isOverQuota = !r.isOverQuota && random.IntN(2) == 0
			case seed%2 == 0:
				r.expiredSeq, r.history, newest.isUndisturbed = max(r.expiredSeq, random.Uint64N(uint64(len(r.events)+1))), new(History), false
			default: // The name is deleted and created again.
				next := newModelRepository()
				for key := range r.tagKeys { // A token that reaches the next repository has no limit of records.
					next.tagKeys[key] = true
				}
				for _, token := range tokens {
					next.earlierPushers[token] = r.earlierPushers[token] || r.pushers[token]
				}
				r, newest.isUndisturbed = next, false
			}
		}
	}
	for _, result := range []outcome{accepted, rejected, unknown} {
		for _, lacksStamp := range []bool{false, true} {
			require.Greater(t, counts[fmt.Sprint(result, false, lacksStamp)], 100, counts)
			require.Greater(t, counts[fmt.Sprint(unknown, true, lacksStamp)], 100, counts)
		}
	}
}
