package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestFindListBound_neverFollowsTheFirstResult(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := New(MemoryStore{}, 0, nullObserver{})
		pickName := func() string { return fmt.Sprintf("%c/%d", 'a'+random.IntN(2), random.IntN(4)) }
		pickLabels := func() model.Labels { return []model.Labels{nil, {"k=1"}, {"k=1", "l=2"}, {"l=2"}}[random.IntN(4)] }
		for range 300 {
			switch name := pickName(); {
			case random.IntN(20) == 0:
				c = New(writeCheckpoint(c, c.BeginCheckpoint()), c.GetAppliedIndex(), nullObserver{})
			case c.FindRepository(name) == nil:
				applyNext(t, c, Command{Create: &model.Repository{Name: name, Labels: pickLabels(), State: model.RepoState{ID: model.NewRepoID(1)}}})
			case random.IntN(2) == 0:
				applyNext(t, c, Command{Delete: &c.FindRepository(name).State.ID})
			default:
				applyNext(t, c, Command{Update: &Update{Repo: c.FindRepository(name).State.ID, Settings: model.RepoSettings{Labels: new(pickLabels())}}})
			}
			labels, prefix, afterName := pickLabels(), []string{"", "a/", "b/"}[random.IntN(3)], []string{"", pickName()}[random.IntN(2)]
			bound, firstName := c.FindListBound(labels, prefix, afterName), ""
			for repository := range c.ListByLabels(labels, prefix, afterName) {
				firstName = repository.Name
				break
			}
			require.True(t, firstName == "" || bound != "" && bound <= firstName, "seed %d: bound %q, first name %q", seed, bound, firstName)
			if len(labels) < 2 && afterName == "" {
				require.Equal(t, firstName, bound, "seed %d", seed)
			}
		}
	}
}
