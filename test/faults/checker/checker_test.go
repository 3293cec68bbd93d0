package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/test/faults/history"
)

type operation = history.Operation

// In these histories a repository's id equals its name, and all updates are on the first ref.

func newPush(repo string, outcome history.Outcome, old, next string) operation {
	update := history.Update{Old: old, New: next, Parent: old, IsRejected: outcome == history.Stale}
	return operation{Kind: history.Push, Outcome: outcome, Name: repo, Repo: repo, Updates: []history.Update{update}}
}

func newRead(repo string, commits ...string) operation {
	read := operation{Kind: history.Read, Outcome: history.OK, Name: repo, Repo: repo}
	copy(read.Refs[:], commits)
	return read
}

func newSnapshot(commit string) operation {
	return operation{Kind: history.Snapshot, Outcome: history.OK, Name: "fork", Repo: "fork", Refs: history.Refs{commit}}
}

func newProbe(repo, commit string) operation {
	return operation{Kind: history.Probe, Outcome: history.OK, Name: repo, Repo: repo, Commit: commit}
}

func newFailedFetch(commit string) operation {
	return operation{Kind: history.Read, Outcome: history.Failed, Name: "base", Repo: "base", Commit: commit, Defect: history.MissingObjectsDefect}
}

func newFailedProbe(advertised string) operation {
	return operation{Kind: history.Probe, Outcome: history.MissingObject, Name: "base", Repo: "base", Commit: advertised, Refs: history.Refs{advertised}}
}

func newLostVersionRead(seq string) operation {
	read := brokenFork
	read.Error = "version " + seq + " of repository base no longer exists"
	return read
}

func newFeed(updates ...history.Update) operation {
	return operation{Kind: history.Feed, Outcome: history.OK, Name: "base", Repo: "base", Events: slices.Collect(slices.Chunk(updates, 1))}
}

// assignTimes returns a sequential history that first creates "base" and pushes the commit "a".
func assignTimes(operations []operation) (timed []*history.Operation) {
	creation := operation{Kind: history.Create, Outcome: history.OK, Name: "base", Repo: "base", Key: "create"}
	for index, current := range append([]operation{creation, newPush("base", history.OK, "", "a")}, operations...) {
		current.Start = time.Duration(2*index) * time.Second
		current.End = current.Start + time.Second
		if current.Kind == history.Rollback { // Its period begins after the push of "a".
			current.Start = timed[1].End + 1
		}
		timed = append(timed, &current)
	}
	return timed
}

func listFailedChecks(operations []operation) (checks []string) {
	for _, violation := range CheckHistory(assignTimes(operations)) {
		checks = append(checks, violation.Check)
	}
	return checks
}

var (
	fork           = operation{Kind: history.Fork, Outcome: history.OK, Name: "fork", Repo: "fork", Key: "fork", ParentName: "base", ParentRepo: "base"}
	restrictedFork = operation{Kind: history.Fork, Outcome: history.OK, Name: "fork", Repo: "fork", Key: "fork", ParentName: "base", ParentRepo: "base", Ref: new(0), Commit: "a"}
	keylessFork    = operation{Kind: history.Fork, Outcome: history.OK, Name: "shared", Repo: "shared", ParentName: "base", ParentRepo: "base"}
	unansweredFork = operation{Kind: history.Fork, Outcome: history.Unknown, Name: "shared", ParentName: "base"}
	forkOfShared   = operation{Kind: history.Fork, Outcome: history.OK, Name: "fork", Repo: "fork", Key: "fork", ParentName: "shared", ParentRepo: "shared"}
	pushB          = newPush("base", history.OK, "a", "b")
	unansweredPush = newPush("base", history.Unknown, "a", "b")
	deletion       = operation{Kind: history.Delete, Outcome: history.OK, Name: "base", Key: "delete"}
	tokenDeletion  = operation{Kind: history.Delete, Outcome: history.OK, Name: "base", Repo: "base"}
	restoration    = operation{Kind: history.Restore, Outcome: history.OK, Name: "base", Repo: "base"}
	recreation     = operation{Kind: history.Create, Outcome: history.OK, Name: "base", Repo: "second", Key: "second", TTL: 5 * time.Second}
	repeatedProbe  = operation{Kind: history.Probe, Outcome: history.Unknown, Name: "base", Repo: "base", Commit: "a", Error: "this push may have arrived twice"}
	failedLookup   = operation{Kind: history.Lookup, Outcome: history.NotFound, Name: "base"}
	revocation     = operation{Kind: history.Revoke, Outcome: history.OK, TokenID: "token"}
	rollback       = operation{Kind: history.Rollback, Outcome: history.OK, Names: []string{"base"}, Versions: map[string]uint64{"base": 1}}
	brokenFork     = operation{Kind: history.Read, Outcome: history.AncestorLost, Name: "fork", Repo: "fork"}
	tokenUse       = operation{Kind: history.UseToken, Outcome: history.OK, TokenID: "token"}
)

func TestCheckHistory_acceptsValidHistories(t *testing.T) {
	for name, operations := range map[string][]operation{
		"unanswered push is lost":          {unansweredPush, newPush("base", history.OK, "a", "c")},
		"unanswered push is applied late":  {unansweredPush, newRead("base", "a"), newPush("base", history.Stale, "a", "c"), newRead("base", "b")},
		"fork outlives its parent":         {fork, newSnapshot("a"), pushB, deletion, newRead("fork", "a"), newProbe("fork", "a")},
		"fork without a key":               {keylessFork, pushB, forkOfShared, newSnapshot("a")},
		"unanswered fork is applied early": {unansweredFork, pushB, forkOfShared, newSnapshot("a")},
		"unanswered fork is applied late":  {unansweredFork, pushB, forkOfShared, newSnapshot("b"), newProbe("fork", "a")},
		"repository is restored":           {pushB, tokenDeletion, failedLookup, restoration, newRead("base", "b")},
		"probe is repeated":                {newProbe("base", "a"), repeatedProbe},
		"repository expires":               {deletion, recreation, deletion, deletion, failedLookup},
		"complete feed":                    {pushB, newFeed(history.Update{New: "a"}, history.Update{Old: "a", New: "b"})},
		"recovery drops a push":            {pushB, newRead("base", "b"), rollback, newRead("base", "a"), newPush("base", history.OK, "a", "c")},
		"recovery drops a deletion":        {deletion, failedLookup, rollback, newRead("base", "a")},
		"fork of a dropped push":           {pushB, fork, newSnapshot("b"), rollback, newRead("fork", "b"), brokenFork},
		"fork of a dropped collection":     {fork, newSnapshot("a"), rollback, newLostVersionRead("2")},
		"fetch of a dropped commit":        {pushB, rollback, newFailedFetch("b")},
		"token is used before revocation":  {tokenUse, revocation},
	} {
		require.Empty(t, listFailedChecks(operations), name)
	}
}

func TestCheckHistory_findsARestoredRepositoryUntilAnotherHasItsName(t *testing.T) {
	failedRead := operation{Kind: history.Read, Outcome: history.NotFound, Name: "base", Repo: "base"}
	require.NotEmpty(t, listFailedChecks([]operation{tokenDeletion, restoration, failedRead}))
	require.Empty(t, listFailedChecks([]operation{tokenDeletion, restoration, tokenDeletion, recreation, failedRead}))
}

func TestCheckHistory_checksDefectOfWriteThatSpansRollback(t *testing.T) {
	listViolations := func(parent, defect string) []Violation {
		spanning := newPush("base", history.MissingObject, parent, "c")
		spanning.Defect = defect
		operations := assignTimes([]operation{pushB, spanning, rollback})
		operations[3].End = operations[4].End + time.Second
		return CheckHistory(operations)
	}
	require.Empty(t, listViolations("b", history.MissingObjectsDefect))
	require.NotEmpty(t, listViolations("a", history.MissingObjectsDefect), "the parent survives")
	require.NotEmpty(t, listViolations("b", "the response is malformed"))
}

func TestCheckHistory_findsViolations(t *testing.T) {
	atomicPush := operation{Kind: history.Push, Outcome: history.Unknown, Name: "base", Repo: "base", IsAtomic: true,
		Updates: []history.Update{{Old: "a", New: "b"}, {Ref: 1, New: "c"}}}
	for _, test := range []struct {
		name, expectedCheck string
		operations          []operation
	}{
		{"lost push", Linearizability, []operation{pushB, newRead("base", "a")}},
		{"read goes back", Linearizability, []operation{unansweredPush, newRead("base", "a"), newRead("base", "b"), newRead("base", "a"), newRead("base", "b")}},
		{"race without a winner", Linearizability, []operation{newPush("base", history.Stale, "a", "b")}},
		{"partial atomic push", Linearizability, []operation{atomicPush, newRead("base", "a", "c")}},
		{"stale fork", Linearizability, []operation{pushB, fork, newSnapshot("a")}},
		{"stale fork without a key", Linearizability, []operation{pushB, keylessFork, forkOfShared, newSnapshot("a")}},
		{"empty fork without a key", Linearizability, []operation{keylessFork, forkOfShared, newSnapshot("")}},
		{"stale unanswered fork", Linearizability, []operation{pushB, unansweredFork, forkOfShared, newSnapshot("a")}},
		{"empty unanswered fork", Linearizability, []operation{unansweredFork, forkOfShared, newSnapshot("")}},
		{"lost repository", Linearizability, []operation{failedLookup}},
		{"deleted repository returns", Linearizability, []operation{deletion, newRead("base", "a")}},
		{"restore loses a push", Linearizability, []operation{pushB, tokenDeletion, restoration, newRead("base", "a")}},
		{"restored repository is absent", Linearizability, []operation{tokenDeletion, restoration, failedLookup}},
		{"early expiry", Linearizability, []operation{deletion, recreation, failedLookup}},
		{"replay takes effect", Linearizability, []operation{deletion, {Kind: history.Create, Outcome: history.OK, Name: "base", Repo: "second"}, deletion, failedLookup}},
		{"first probe is taken for a copy", AtMostOnce, []operation{repeatedProbe}},
		{"two winners", SingleWinner, []operation{pushB, newPush("base", history.OK, "a", "c")}},
		{"refused push is applied", NeverApplied, []operation{newPush("base", history.Failed, "a", "b"), newRead("base", "b")}},
		{"rejected push leaves objects", NeverApplied, []operation{pushB, newPush("base", history.Stale, "a", "c"), newProbe("base", "c")}},
		{"parent leaks into fork", ForkIsolation, []operation{fork, newSnapshot("a"), pushB, newProbe("fork", "b")}},
		{"parent leaks into a fork without a key", ForkIsolation, []operation{keylessFork, pushB, forkOfShared, newSnapshot("a"), newProbe("fork", "b")}},
		{"parent leaks into an unanswered fork", ForkIsolation, []operation{unansweredFork, pushB, forkOfShared, newSnapshot("a"), newProbe("fork", "b")}},
		{"fork leaks into parent", ForkIsolation, []operation{fork, newSnapshot("a"), newPush("fork", history.OK, "a", "b"), newProbe("base", "b")}},
		{"restricted fork has later history", ForkIsolation, []operation{pushB, newPush("base", history.OK, "b", "c"), restrictedFork, newSnapshot("a"), newProbe("fork", "c")}},
		{"missing commit", Content, []operation{{Kind: history.Probe, Outcome: history.MissingObject, Repo: "base", Commit: "a", Refs: history.Refs{"a"}}}},
		{"replay fails", Idempotency, []operation{{Kind: history.Create, Outcome: history.NameExists, Name: "base", Key: "create"}}},
		{"revoked token works", Revocation, []operation{revocation, tokenUse}},
		{"recovery drops an earlier push", Linearizability, []operation{rollback, newRead("base", "")}},
		{"push is lost before the recovery", Linearizability, []operation{pushB, newRead("base", "a"), rollback}},
		{"push is lost after the recovery", Linearizability, []operation{rollback, pushB, newRead("base", "a")}},
		{"recovery drops a push of another shard", Linearizability, []operation{fork, newSnapshot("a"), newPush("fork", history.OK, "a", "b"), rollback, newRead("fork", "a")}},
		{"dropped commit is visible", ForkIsolation, []operation{pushB, rollback, newProbe("base", "b")}},
		{"fork loses only its pin", Content, []operation{fork, newSnapshot("a"), pushB, rollback, brokenFork}},
		{"fork loses a surviving version", Content, []operation{fork, newSnapshot("a"), rollback, newLostVersionRead("1")}},
		{"fork after the recovery loses a version", Content, []operation{rollback, fork, newSnapshot("a"), newLostVersionRead("2")}},
		{"recovery drops a namespace revocation", Revocation, []operation{revocation, rollback, tokenUse}},
		{"commit is missing before the recovery", Content, []operation{pushB, newFailedFetch("b"), rollback}},
		{"dropped commit is advertised to a later probe", ForkIsolation, []operation{pushB, rollback, newFailedProbe("b")}},
		{"surviving commit is missing", Content, []operation{pushB, rollback, newFailedFetch("a")}},
		{"feed has a gap", EventFeed, []operation{pushB, newFeed(history.Update{Old: "a", New: "b"})}},
		{"feed repeats an event", EventFeed, []operation{newFeed(history.Update{New: "a"}, history.Update{New: "a"})}},
	} {
		t.Run(test.name, func(t *testing.T) { require.Contains(t, listFailedChecks(test.operations), test.expectedCheck) })
	}
}
