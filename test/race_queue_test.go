package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// The queue only delays reads, so real Git loops must lose no commit, also when its owner dies.
func TestRace_everyWriterWinsThroughAFailover(t *testing.T) {
	const name, writerCount, commitCount = "team/race", 6, 4
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.Nodes[0].CreateRepository(name)
	owner := cluster.GetOwner(name)
	gateway := cluster.Nodes[map[bool]int{true: 1}[owner == cluster.Nodes[0]]]
	first := testcluster.NewWorkTree(t)
	base := first.CommitFile("README", nil)
	first.RunGit("push", gateway.GetRemote(name), "main")

	var writers errgroup.Group
	for writer := range writerCount {
		var token api.Token
		gateway.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Repo: name, Access: api.AccessPush}, &token)
		workTree := testcluster.CloneWorkTree(t, gateway.WithToken(token.Token).GetRemote(name))
		// A rejected push starts the race, however the writers are scheduled.
		stale := newRawCommit(t, "stale", base)
		command := fmt.Sprintf("%040d %s refs/heads/main\x00report-status side-band-64k", 1, stale.id)
		report := gateway.WithToken(token.Token).Send(http.MethodPost, "/"+name+".git/git-receive-pack", fmt.Sprintf("%04x%s0000%s", 4+len(command), command, stale.pack))
		require.Contains(t, string(report.Body), "ng refs/heads/main fetch first")
		require.Contains(t, string(report.Body), "push to refs/land/main")
		writers.Go(func() error {
			for commit := range commitCount {
				if writer == 0 && commit == commitCount/2 {
					owner.Kill()
				}
				_, err := workTree.TryCommitFile(fmt.Sprint(writer, "-", commit), nil)
				if err != nil {
					return err
				}
				for attemptCount := 0; attemptCount == 0 || err != nil; attemptCount++ {
					if attemptCount == 20*writerCount*commitCount {
						return err
					}
					if _, err = workTree.TryGit("pull", "--rebase"); err == nil {
						_, err = workTree.TryGit("push")
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	clone := testcluster.CloneWorkTree(t, gateway.GetRemote(name))
	require.Len(t, strings.Fields(clone.RunGit("ls-files")), 1+writerCount*commitCount)
}
