package uploadpack_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/protocol"
)

func TestServe_answersForAHiddenCommitAsForAnAbsentOne(t *testing.T) {
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(6, 1, 50)
	hidden, root := s.pushMain(), s.source.ResolveID("main~3").String()
	s.restrictTo("main~3")
	for _, deepenLines := range [][]string{
		nil, {"deepen 2"}, {"deepen 1", "deepen-relative"}, {fmt.Sprint("deepen ", protocol.InfiniteDepth)}, {"deepen-since 1"},
	} {
		for _, keyword := range []string{"want", "have", "shallow", "deepen-not"} {
			describeResponse := func(id string) string {
				lines := append([]string{"want " + root, keyword + " " + id}, deepenLines...)
				response, err := s.serve(encodeFetch(append(lines, "done")...), true)
				require.NoError(t, err)
				description := strings.ReplaceAll(string(response.Prefix), id, "ID")
				if response.Plan != nil {
					description += fmt.Sprint(response.Plan.ObjectCount, " objects")
				}
				return description
			}
			require.Equal(t, describeResponse(strings.Repeat("1", len(hidden))), describeResponse(hidden), "%s with %q", keyword, deepenLines)
		}
	}
}
