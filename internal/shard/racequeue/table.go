// Package racequeue turns a race for a branch into a queue.
//
// Writers that race all read the same tip, and all but one then lose. So the owner answers the ref listings of the
// losers in turn, each after the previous writer's push. That only delays reads. It decides no push and stores
// nothing, so a new owner starts without it. See journal/design/race-queue.md.
package racequeue

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
)

const (
	// A race ends after raceTimeout without a rejection or a wait. A lost attempt counts for as long.
	raceTimeout = 10 * time.Second
	// A former loser that has won stays in the race only if it lists the refs again within winnerTimeout.
	winnerTimeout = time.Second
	// A writer that was slower than the longest turn gets no other one within stallTimeout, unless it sends a push to the branch.
	stallTimeout = 5 * time.Minute
	// maxWriterCount and maxBranchCount bound the memory of one repository. Further writers do not wait.
	maxWriterCount, maxBranchCount = 8192, 64
)

// Table holds the races of the repositories of one owner. The zero value is empty, and a repository without a race costs one lookup.
type Table struct {
	repositories sync.Map // name -> *repository
}

// repository exists from the first push that was rejected as stale until its last race has ended.
type repository struct {
	mutex sync.Mutex
	// queues has the contended branches. latest is the one with the last rejection.
	queues  map[string]*queue
	latest  string
	writers map[model.TokenID]*writer
	// idleTurnStarts has the start of the last turn of each token that has not used it. It outlasts the token's writer.
	idleTurnStarts map[model.TokenID]time.Time
}

// writer describes the clients of one token.
//
// Git compares the advertisement with its tracking ref, and sends no push if the branch has moved. So most losses
// are advertisements that a listing follows instead of a push. Each attempt is followed by at most one wait, which
// bounds the delay of readers that share the token.
type writer struct {
	// attemptCount is the number of push advertisements without a push, plus that of the pushes to branch, minus that of the waits.
	attemptCount int
	expiresAt    time.Time
	hasLost      bool
	// isBystander is set once the token's advertisements have proved to be no sign of a loss: it has pushed to another
	// branch, or has let its turn pass and never pushed to this one. They count again after a rejection or the expiry.
	isBystander bool
	// wonAt is when the token last moved a contended branch.
	wonAt time.Time
	// branch is the last contended branch that the token has pushed to, or "".
	branch string
	// attemptDuration is the last time from the end of a wait, which is releasedAt, to the next push advertisement.
	releasedAt      time.Time
	attemptDuration time.Duration
}

// lockRepository returns nil if name has no race.
func (t *Table) lockRepository(name string) *repository {
	value, found := t.repositories.Load(name)
	if !found {
		return nil
	}
	r := value.(*repository)
	r.mutex.Lock()
	return r
}

// removeExpired runs every raceTimeout while r exists.
func (t *Table) removeExpired(name string, r *repository) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for token := range r.writers {
		r.findWriter(token)
	}
	maps.DeleteFunc(r.idleTurnStarts, func(_ model.TokenID, start time.Time) bool { return time.Since(start) >= stallTimeout })
	for branch := range r.queues {
		r.findQueue(branch)
	}
	if len(r.queues) == 0 {
		t.repositories.Delete(name)
	} else {
		time.AfterFunc(raceTimeout, func() { t.removeExpired(name, r) })
	}
}

// findQueue removes the queue of a race that has ended.
func (r *repository) findQueue(branch string) *queue {
	q := r.queues[branch]
	if q != nil && len(q.waiters) == 0 && time.Since(q.contendedAt) >= raceTimeout {
		delete(r.queues, branch)
		return nil
	}
	return q
}

// findWriter removes an expired writer.
func (r *repository) findWriter(token model.TokenID) *writer {
	w := r.writers[token]
	if w != nil && time.Until(w.expiresAt) <= 0 {
		delete(r.writers, token)
		return nil
	}
	return w
}

// getWriter returns a writer that is not recorded if there are too many.
func (r *repository) getWriter(token model.TokenID) *writer {
	w := r.findWriter(token)
	if w == nil {
		if w = new(writer); len(r.writers) < maxWriterCount {
			r.writers[token] = w
		}
	}
	return w
}

// findRace returns the queue of the branch for which w probably races, or nil.
func (r *repository) findRace(w *writer) *queue {
	if q := cmp.Or(r.findQueue(w.branch), r.findQueue(r.latest)); q != nil && !q.isSuspended {
		return q
	}
	return nil
}

// recordIdleTurn follows a turn of token that has ended without a push.
func (r *repository) recordIdleTurn(token model.TokenID, start time.Time) {
	if len(r.idleTurnStarts) < maxWriterCount {
		r.idleTurnStarts[token] = start
	}
	if w := r.findWriter(token); w != nil && w.branch == "" {
		w.isBystander, w.attemptCount = true, 0
	}
}

// RecordAdvertisement follows a push advertisement for token.
func (t *Table) RecordAdvertisement(name string, token model.TokenID) {
	if r := t.lockRepository(name); r != nil {
		defer r.mutex.Unlock()
		if w := r.findWriter(token); w != nil && !w.releasedAt.IsZero() {
			w.attemptDuration, w.releasedAt = time.Since(w.releasedAt), time.Time{}
		}
		if start, found := r.idleTurnStarts[token]; found && time.Since(start) > maxTurnTimeout {
			return
		}
		delete(r.idleTurnStarts, token)
		if w := r.getWriter(token); !w.isBystander {
			w.attemptCount, w.expiresAt = w.attemptCount+1, time.Now().Add(raceTimeout)
		}
	}
}

// RecordPush follows the decision of a push. rejections is model.PushResult.Rejections. isFromGit is set if the push followed an advertisement.
func (t *Table) RecordPush(name string, token model.TokenID, isFromGit bool, updates []model.RefUpdate, rejections []string) {
	staleIndex := slices.Index(rejections, protocol.StaleReason)
	hasLost := isFromGit && staleIndex >= 0
	if hasLost {
		t.addRepository(name)
	}
	r := t.lockRepository(name)
	if r == nil {
		return
	}
	defer r.mutex.Unlock()
	var wonBranch string
	for index, update := range updates {
		branch := update.Name
		if protocol.IsLanding(update) {
			branch = protocol.ResolveLandingBranch(update, "")
		}
		if q := r.findQueue(branch); q != nil && (rejections == nil || rejections[index] == "") {
			q.recordMove()
			wonBranch = update.Name
		}
	}
	if hasLost || wonBranch != "" {
		delete(r.idleTurnStarts, token)
	}
	switch w := r.findWriter(token); {
	case hasLost:
		r.recordLoss(r.getWriter(token), updates[staleIndex].Name)
	case w == nil || !isFromGit:
	case r.queues[wonBranch] == nil:
		w.attemptCount, w.isBystander, w.expiresAt = max(w.attemptCount-1, 0), true, time.Now().Add(raceTimeout)
	default:
		if w.branch, w.wonAt, w.expiresAt = wonBranch, time.Now(), time.Now().Add(winnerTimeout); !w.hasLost {
			w.attemptCount = max(w.attemptCount-1, 0)
		}
	}
}

func (t *Table) addRepository(name string) {
	r := &repository{queues: map[string]*queue{}, writers: map[model.TokenID]*writer{}, idleTurnStarts: map[model.TokenID]time.Time{}}
	if _, exists := t.repositories.LoadOrStore(name, r); !exists {
		time.AfterFunc(raceTimeout, func() { t.removeExpired(name, r) })
	}
}

func (r *repository) recordLoss(w *writer, branch string) {
	q := r.findQueue(branch)
	if q == nil {
		if len(r.queues) == maxBranchCount {
			return
		}
		q = newQueue(r)
		r.queues[branch] = q
	}
	q.contendedAt, q.isSuspended, r.latest = time.Now(), false, branch
	// The advertisement may have preceded the race.
	*w = writer{attemptCount: max(w.attemptCount, 1), expiresAt: time.Now().Add(raceTimeout), hasLost: true, branch: branch, attemptDuration: w.attemptDuration}
}

// MustWait precedes a listing of the refs for a fetch or, with isPush, an advertisement for a push.
// If it returns true, the caller refuses the request, which is repeated after Wait.
func (t *Table) MustWait(name string, token model.TokenID, isPush bool) bool {
	r := t.lockRepository(name)
	if r == nil {
		return false
	}
	defer r.mutex.Unlock()
	w := r.findWriter(token)
	if w == nil {
		return false
	}
	q := r.findRace(w)
	if q != nil && isPush && q.hasTurn() && q.holder != token && time.Since(w.wonAt) < winnerTimeout {
		// A winner that pushes again at once needs no rebase, so it would overtake every turn, and never lose.
		w.attemptCount, w.wonAt = max(w.attemptCount-1, 0), time.Time{}
		return true
	}
	if q == nil || isPush || w.attemptCount == 0 {
		return false
	}
	w.attemptCount, w.hasLost, w.expiresAt = w.attemptCount-1, true, time.Now().Add(MaxWait+raceTimeout)
	if !q.hasTurn() {
		q.beginTurn(token)
		w.releasedAt = time.Now()
		return false
	}
	return true
}

// Wait returns when it is the turn of token, after timeout or MaxWait, or when ctx ends. With isPush it takes no turn, and
// returns at the end of the current one.
func (t *Table) Wait(ctx context.Context, name string, token model.TokenID, isPush bool, timeout time.Duration) {
	r := t.lockRepository(name)
	if r == nil {
		return
	}
	defer r.mutex.Unlock()
	if w := r.findWriter(token); w != nil {
		if q := r.findRace(w); q != nil {
			if q.waitForTurn(ctx, token, w.attemptDuration, isPush, min(timeout, MaxWait)); !isPush {
				w.releasedAt = time.Now()
			}
		}
	}
}
