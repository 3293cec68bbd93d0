package catalog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
)

func newAttempt(c *Catalog) model.Attempt {
	return model.Attempt{Nonce: c.GetAppliedIndex(), BaseIndex: c.GetAppliedIndex()}
}

// applyPushWithResult returns the attempt of the push.
func applyPushWithResult(t *testing.T, c *Catalog, id model.RepoID, version model.ClusterVersion, result []byte) model.Attempt {
	attempt, commit := newAttempt(c), &Commit{Repo: id, ExpectedSeq: c.GetRepository(id).State.Seq, Pushes: []Push{{Result: result}}}
	require.NoError(t, applyNext(t, c, Command{Version: version, Attempts: []model.Attempt{attempt}, Commit: commit}).Err)
	return attempt
}

func applyResolve(t require.TestingT, c *Catalog, attempt model.Attempt) Outcome {
	return applyNext(t, c, Command{Version: model.ClusterVersion4, Resolve: &attempt})
}

func TestLargeResults_expireNoOtherAttemptFromVersion4(t *testing.T) {
	for _, resultSize := range []int{4 << 10, 600 << 10, 3 << 20} {
		for _, version := range []model.ClusterVersion{model.ClusterVersion3, model.ClusterVersion4} {
			c, id := newCatalogWithRepository(t)
			running := model.Attempt{Nonce: 1 << 60, BaseIndex: c.GetAppliedIndex()}
			unanswered := applyPushWithResult(t, c, id, version, []byte("result"))
			for range 8 * maxAttemptResultBytes / resultSize {
				applyPushWithResult(t, c, id, version, make([]byte, resultSize))
			}
			if version == model.ClusterVersion3 {
				require.Error(t, c.CheckAttempt(running), "replicas of release 5c1499f refuse the attempt")
				continue
			}
			require.NoError(t, c.CheckAttempt(running))
			require.Equal(t, "result", string(applyResolve(t, c, unanswered).Result))
		}
	}
}

func TestResolve_returnsTheExactResultOrAnError(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, id := newCatalogWithRepository(t)
		var attempts []model.Attempt
		var results [][]byte
		for index := range 100 {
			checkpoint := c.BeginCheckpoint()
			captured := appendValue(nil, &checkpoint.attempts)
			result := bytes.Repeat([]byte{byte(index)}, random.IntN(1<<random.IntN(22)))
			attempts, results = append(attempts, applyPushWithResult(t, c, id, model.ClusterVersion4, result)), append(results, result)
			require.LessOrEqual(t, len(c.attempts.Results), maxRetainedResultBytes)
			require.True(t, bytes.Equal(captured, appendValue(nil, &checkpoint.attempts)), "seed %d: push %d changed a running checkpoint", seed, index)
		}
		encoded := appendValue(nil, c.attempts)
		c.attempts = new(attemptLog)
		_, err := c.attempts.UnmarshalMsg(encoded)
		require.NoError(t, err)
		suffixBytes := 0
		for index, attempt := range slices.Backward(attempts) {
			suffixBytes += len(results[index])
			require.Error(t, c.CheckAttempt(attempt), "seed %d, push %d", seed, index)
			if outcome := applyResolve(t, c, attempt); outcome.Err == nil || suffixBytes <= maxAttemptResultBytes {
				require.True(t, outcome.Repeated && bytes.Equal(results[index], outcome.Result), "seed %d, push %d", seed, index)
			}
		}
	}
}

func TestResolve_findsTheLargestResultAfterManyOthers(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	unanswered := applyPushWithResult(t, c, id, model.ClusterVersion4, make([]byte, 8<<10))
	for range maxRetainedResultBytes / (4 << 10) {
		applyPushWithResult(t, c, id, model.ClusterVersion4, make([]byte, 4<<10))
	}
	outcome := applyResolve(t, c, unanswered)
	knownbug.ExpectFailure(t, "a shard drops its largest results before their attempts are resolved", func(t require.TestingT) {
		require.NoError(t, outcome.Err)
	})
}
