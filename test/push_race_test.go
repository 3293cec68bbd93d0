package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

// rawCommit is a commit of one file and the pack that pushes it.
type rawCommit struct {
	id   string
	pack []byte
}

func newRawCommit(t *testing.T, content, parent string) rawCommit {
	parentID, err := object.SHA1.ParseID([]byte(parent))
	require.NoError(t, err)
	var builder gittest.PackBuilder
	return rawCommit{id: builder.AddCommit([]byte(content), parentID).String(), pack: builder.Encode()}
}

// tryRawPush sends one command without the checks that the git client makes first, and returns the report.
func tryRawPush(node *testcluster.Node, name, oldID, newID, ref string, pack []byte) (string, error) {
	command := fmt.Sprintf("%s %s %s\x00report-status", oldID, newID, ref)
	body := fmt.Sprintf("%04x%s0000%s", 4+len(command), command, pack)
	header := http.Header{"Content-Type": {"application/x-git-receive-pack-request"}}
	response, err := node.TrySend(http.MethodPost, "/"+name+".git/git-receive-pack", body, header)
	if err != nil {
		return "", err
	}
	if response.StatusCode != http.StatusOK {
		return "", response
	}
	return string(response.Body), nil
}

func TestPush_exactlyOneOfSimultaneousPushesWins(t *testing.T) {
	const name, roundCount, writerCount = "team/race", 300, 32
	nodes := testcluster.Start(t, testcluster.Options{NodeCount: 5}).Nodes
	nodes[0].CreateRepository(name)
	tip := strings.Repeat("0", 40)
	for round := range roundCount {
		var commits [writerCount]rawCommit
		var reports [writerCount]string
		var pushes errgroup.Group
		start := make(chan struct{})
		for writer := range writerCount {
			commits[writer] = newRawCommit(t, fmt.Sprint(round, writer), tip)
			pushes.Go(func() (err error) {
				<-start
				reports[writer], err = tryRawPush(nodes[writer%len(nodes)], name, tip, commits[writer].id, "refs/heads/main", commits[writer].pack)
				return err
			})
		}
		close(start)
		require.NoError(t, pushes.Wait())
		var winners []string
		for writer, report := range reports {
			if strings.Contains(report, "ok refs/heads/main") {
				winners = append(winners, commits[writer].id)
			} else {
				require.Contains(t, report, "ng refs/heads/main fetch first")
			}
		}
		require.Len(t, winners, 1, "round %d", round)
		tip = winners[0]
	}
	clone := requireCompleteClone(t, nodes[1].GetRemote(name), tip)
	require.Equal(t, fmt.Sprint(roundCount), clone.RunGit("rev-list", "--count", "HEAD"))
}
