package pushdedup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
)

var (
	pusher, other = model.TokenID{1}, model.TokenID{2}
	takeLock      = model.RefUpdate{Name: "refs/locks/a", New: commitIDs[1]}
	releaseLock   = model.RefUpdate{Name: takeLock.Name, Old: takeLock.New}
)

func (r *modelRepository) requireOutcome(t *testing.T, expected outcome, push Push) {
	t.Helper()
	actual, _ := r.decidePush(t, pusher, push)
	require.Equal(t, expected, actual)
}

// addEffects commits unrelated updates, and retains the events that a database would.
func (r *modelRepository) addEffects(count int) {
	for range count {
		r.commitChanges(other, model.RefUpdate{Name: fmt.Sprint("refs/tags/", len(r.events)), New: commitIDs[1]})
	}
	r.expiredSeq = uint64(max(0, len(r.events)-maxHistoryEffects))
}

func TestState_CheckPush_refusesAPushOlderThanTheRetainedEvents(t *testing.T) {
	t.Parallel()
	r := newModelRepository()
	var originals []Push // The first has no stamp.
	for range 2 {
		originals = append(originals, r.beginCommand(t, pusher, false, takeLock))
		r.requireOutcome(t, accepted, originals[len(originals)-1])
		r.commitChanges(other, releaseLock)
	}
	r.addEffects(3 * maxHistoryEffects)
	for _, original := range originals {
		r.requireOutcome(t, unknown, original)
		r.requireOutcome(t, unknown, resend(original))
	}
	r.records = map[model.TokenID]map[uint64]Record{}
	r.requireOutcome(t, accepted, r.beginCommand(t, pusher, true, takeLock))
}

func TestState_NeedsStamp_isTrueBeforeTheFirstEventExpires(t *testing.T) {
	t.Parallel()
	r := newModelRepository()
	r.commitChanges(other, takeLock)
	r.commitChanges(other, releaseLock)
	r.addEffects(maxUnstampedSeq - len(r.events))
	push := r.beginCommand(t, pusher, true, takeLock)
	require.Zero(t, push.Stamp)
	r.addEffects(maxHistoryEffects - maxUnstampedSeq)
	require.NotZero(t, r.beginCommand(t, pusher, true).Stamp)
	r.requireOutcome(t, accepted, push)
}

func TestState_readsNoEventBeforeTheFirstRewind(t *testing.T) {
	t.Parallel()
	r := newModelRepository()
	r.addEffects(2 * maxHistoryEffects)
	push := r.beginCommand(t, pusher, true, takeLock)
	r.requireOutcome(t, accepted, push)
	require.Zero(t, push.Stamp)
	require.Zero(t, r.readCount)
	require.Empty(t, r.records)
}

func TestState_NeedsStamp_isFalseAfterAForcedUpdateToANewValue(t *testing.T) {
	t.Parallel()
	r := newModelRepository()
	r.commitChanges(pusher, model.RefUpdate{Name: "refs/heads/a", New: commitIDs[2]})
	r.commitChanges(pusher, model.RefUpdate{Name: "refs/heads/a", Old: commitIDs[2], New: commitIDs[1]})
	require.Zero(t, r.beginCommand(t, pusher, false).Stamp)
}

// Release 06eae7c stored no record for a landing without a forwarding header.
func TestState_CheckPush_findsALandingThatHasOnlyAnEvent(t *testing.T) {
	t.Parallel()
	r, landing := newModelRepository(), model.RefUpdate{Name: "refs/land/a", New: commitIDs[2]}
	r.commitChanges(pusher, model.RefUpdate{Name: "refs/heads/a", New: landing.New})
	r.commitChanges(other, model.RefUpdate{Name: "refs/heads/a", Old: landing.New, New: commitIDs[1]})
	r.requireOutcome(t, unknown, Push{Updates: []model.RefUpdate{landing}, MayBeResent: true})
	r.requireOutcome(t, accepted, resend(r.beginCommand(t, pusher, false, landing)))
}

func TestHistory_staysBoundedAndReadsEachEventOnce(t *testing.T) {
	t.Parallel()
	r := newModelRepository()
	readCount := 0
	for range 2 * maxHistoryUpdates / 1000 {
		r.addEffects(1000)
		require.NoError(t, r.getState(pusher).viewCachedHistory(func(index *updateIndex) {
			require.Len(t, index.applied, len(r.events)-int(index.afterSeq))
			require.LessOrEqual(t, index.afterSeq, r.expiredSeq)
		}))
		require.LessOrEqual(t, r.history.EstimateBytes(), int64(historyBytes+maxHistoryUpdates*pastUpdateBytes))
		require.LessOrEqual(t, r.readCount-readCount, 1000/64+1)
		readCount = r.readCount
	}
}

// Stored records, and owners of release 06eae7c, depend on these values.
func TestPush_ListKeys_neverChanges(t *testing.T) {
	push := Push{Updates: []model.RefUpdate{{Name: "refs/land/main", New: commitIDs[1]}}, Stamp: model.PushStamp{Repo: model.RepoID{1}, Seq: 2, Nonce: 3}}
	require.Equal(t, []uint64{0xd37e3f9f177d, 2, 0x23d4a68b203e44d4, 0x7fe35078e706eeb0, ^uint64(0x7fe35078e706eeb0)}, push.ListKeys())
}

func TestState_CheckPush_servesAClientWithACredentialHelper(t *testing.T) {
	t.Parallel()
	r := newModelRepository()
	r.pending = map[model.TokenID]*PendingStamps{}
	var originals []Push
	for range 3 {
		originals = append(originals, r.beginCommand(t, pusher, false, takeLock))
		r.requireOutcome(t, accepted, originals[len(originals)-1])
		r.commitChanges(other, releaseLock)
		for _, original := range originals {
			r.beginCommand(t, pusher, true) // This dry run leaves a pending stamp.
			r.requireOutcome(t, unknown, original)
			r.requireOutcome(t, unknown, resend(original))
		}
	}

	update := model.RefUpdate{Name: "refs/heads/a", New: commitIDs[1]}
	delayed := r.beginCommand(t, pusher, false, update)
	r.beginCommand(t, pusher, true)
	r.isOverQuota = true
	r.requireOutcome(t, rejected, resend(delayed))
	r.isOverQuota = false
	r.requireOutcome(t, unknown, delayed)

	r.addEffects(2 * maxHistoryEffects)
	r.requireOutcome(t, unknown, resend(originals[1]))
	push := r.beginCommand(t, pusher, true, update)
	r.requireOutcome(t, unknown, resend(originals[0]))
	r.requireOutcome(t, accepted, push)
}

func newHelperRepository() *modelRepository {
	r := newModelRepository()
	r.pending = map[model.TokenID]*PendingStamps{}
	return r
}

// Each tag distinguishes one repetition from the duplicates of all earlier pushes.
func TestState_CheckPush_appliesForwardedRepetitionsWithACredentialHelper(t *testing.T) {
	t.Parallel()
	r := newHelperRepository()
	var originals []Push
	for range 3 {
		push := r.beginCommand(t, pusher, true, takeLock)
		r.beginCommand(t, pusher, true)
		for _, original := range originals {
			r.requireOutcome(t, unknown, original)
		}
		r.requireOutcome(t, accepted, push)
		r.commitChanges(other, releaseLock)
		originals = append(originals, push)
	}
	actual, _ := r.decidePush(t, pusher, r.beginCommand(t, pusher, true, takeLock))
	knownbug.ExpectFailure(t, "behind a proxy, git with a credential helper can repeat an update only twice a day", func(t require.TestingT) {
		require.Equal(t, accepted, actual)
	})
}

func TestState_CheckPush_refusesAnExpiredCopyBesideADryRunWithACredentialHelper(t *testing.T) {
	t.Parallel()
	for _, echoesTag := range []bool{false, true} {
		r := newHelperRepository()
		r.echoesTag = echoesTag
		r.putRecords(pusher, NewRedirectRecord())
		original := r.beginCommand(t, pusher, true, takeLock)
		r.requireOutcome(t, accepted, original)
		r.commitChanges(other, releaseLock)
		r.addEffects(3 * maxHistoryEffects)
		for range 2 {
			r.beginCommand(t, pusher, true)
			r.requireOutcome(t, unknown, original)
		}
		r.tagStates = map[model.TokenID]TagState{pusher: {original.Tag, uint64(len(r.events))}}
		r.beginCommand(t, pusher, true)
		r.requireOutcome(t, unknown, original)
	}
}

func TestState_CheckPush_appliesAPushThatOverlapsARejectionOfItsToken(t *testing.T) {
	t.Parallel()
	r := newHelperRepository()
	r.commitChanges(other, takeLock)
	r.commitChanges(other, releaseLock)
	r.addEffects(2 * maxHistoryEffects)
	push := r.beginCommand(t, pusher, true, takeLock)
	r.requireOutcome(t, rejected, r.beginCommand(t, pusher, true, model.RefUpdate{Name: "refs/tags/15000", New: commitIDs[2]}))
	r.requireOutcome(t, accepted, push)
}

// A proxy without a forwarding header resends original on the connection of a dry run.
func TestState_CheckPush_refusesACopyOnASharedConnection(t *testing.T) {
	t.Parallel()
	r := newHelperRepository()
	r.putRecords(pusher, NewRedirectRecord())
	original := r.beginCommand(t, pusher, false, takeLock)
	r.requireOutcome(t, accepted, original)
	original.ConnectionStamp = r.beginCommand(t, pusher, false).ConnectionStamp
	r.requireOutcome(t, unknown, original)
	r.commitChanges(other, releaseLock)
	r.requireOutcome(t, unknown, original)
	require.False(t, r.beginCommand(t, pusher, false).ConnectionStamp.MatchesTag(original.Tag))

	update := model.RefUpdate{Name: "refs/locks/b", New: commitIDs[1]}
	r.requireOutcome(t, accepted, r.beginCommand(t, pusher, false, update))
	r.commitChanges(other, model.RefUpdate{Name: update.Name, Old: update.New})
	matchesTag := r.beginCommand(t, pusher, false).ConnectionStamp.MatchesTag(original.Tag)
	knownbug.ExpectFailure(t, "on a shared connection, a copy passes after another undone push of its token", func(t require.TestingT) {
		require.False(t, matchesTag)
	})
}

// The events have more updates than the cached history holds.
func TestState_CheckPush_readsNoEventAgainForAClientWithACredentialHelper(t *testing.T) {
	t.Parallel()
	r := newHelperRepository()
	r.commitChanges(other, takeLock)
	r.commitChanges(other, releaseLock)
	for range maxHistoryUpdates/2 + 1 {
		name := fmt.Sprint("refs/tags/", len(r.events))
		r.commitChanges(other, model.RefUpdate{Name: name, New: commitIDs[1]}, model.RefUpdate{Name: name + "a", New: commitIDs[1]}, model.RefUpdate{Name: name + "b", New: commitIDs[1]})
	}
	for _, isForwarded := range []bool{false, true} {
		push := r.beginCommand(t, pusher, isForwarded, model.RefUpdate{Name: fmt.Sprint("refs/heads/", isForwarded), New: commitIDs[1]})
		r.addEffects(1)
		r.readCount = 0
		r.requireOutcome(t, accepted, push)
		require.LessOrEqual(t, r.readCount, 1)
	}
}
