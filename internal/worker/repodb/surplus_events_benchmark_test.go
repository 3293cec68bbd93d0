package repodb

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// BenchmarkCheckpoint_surplusEvents stores 5 s of 7,680 pushes/s in each iteration, so the events expire from the 120th.
func BenchmarkCheckpoint_surplusEvents(b *testing.B) {
	const effectsPerSecond, pushesPerEffect, refCount = 30, 256, 5000
	directory, repo, seq := b.TempDir(), model.NewRepoID(1), uint64(0)
	for iteration := 1; b.Loop(); iteration++ {
		request := &actorapi.CheckpointRequest{Repo: repo, FirstSeq: seq + 1, SizeBytes: 1 << 30}
		for ; len(request.Effects) < 5*effectsPerSecond; seq++ {
			effect := layer.Effect{ID: seq + 1, ParentID: seq, Time: int64(seq) * 1000 / effectsPerSecond}
			for index := range uint64(pushesPerEffect) {
				ref := model.Ref{Name: fmt.Sprint("refs/heads/agent-", (seq*pushesPerEffect+index)%refCount), ID: object.NewID(fmt.Appendf(nil, "%020d", seq))}
				effect.Changes = append(effect.Changes, layer.RefChange{Entry: layer.RefEntry{Ref: ref}, Old: ref.ID})
				effect.Attributions = append(effect.Attributions, model.Attribution{UpdateCount: 1})
			}
			request.Effects = append(request.Effects, layer.Encode(&effect))
		}
		start := time.Now()
		require.NoError(b, Checkpoint(directory, request, nil))
		if iteration%30 == 0 {
			duration, start := time.Since(start), time.Now()
			require.NoError(b, withReader(directory, repo, seq, func(r *reader) error {
				b.Logf("checkpoint %d took %v; opening the image of %d bytes takes %v", iteration, duration, r.image.GetSize(), time.Since(start))
				return nil
			}))
		}
	}
}
