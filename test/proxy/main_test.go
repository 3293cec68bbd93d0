// Package proxy tests `gitfleet proxy` between real git and real node processes.
package proxy

import (
	"fmt"
	"strings"
	"testing"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

const (
	repositoryName = "agents/session"

	directResponses    = `gitfleet_proxy_responses_total{route="direct"}`
	forwardedResponses = `gitfleet_proxy_responses_total{route="forwarded"}`
	appliedResolutions = `gitfleet_proxy_resolved_pushes_total{outcome="applied"}`
	abortedResolutions = `gitfleet_proxy_resolved_pushes_total{outcome="aborted"}`
)

func TestMain(m *testing.M) { testcluster.RunTests(m) }

// agent has a clone of a repository with one commit, whose origin is a proxy.
type agent struct {
	*testcluster.WorkTree
	repository  api.Repository
	firstCommit string
}

func startAgent(t *testing.T, proxy *testcluster.Proxy, name string) *agent {
	a := &agent{WorkTree: testcluster.NewWorkTree(t), repository: proxy.CreateRepository(name)}
	a.RunGit("remote", "add", "origin", proxy.WithToken(a.repository.Token).GetRemote(name))
	a.firstCommit = a.CommitFile("README", []byte(name))
	a.RunGit("push", "--set-upstream", "origin", "main")
	return a
}

// readTip returns the id of main in the cluster at remote.
func (a *agent) readTip(remote string) string {
	tip, _, _ := strings.Cut(a.RunGit("ls-remote", remote, "refs/heads/main"), "\t")
	return tip
}

// countResponses returns the number of responses from nodes for a repository, without those of repeated transmissions.
func countResponses(proxy *testcluster.Proxy) (count float64) {
	for _, cause := range []string{"unavailable", "overloaded", "interrupted"} {
		count -= proxy.ReadMetric(fmt.Sprintf("gitfleet_proxy_retries_total{cause=%q}", cause))
	}
	return count + proxy.ReadMetric(directResponses) + proxy.ReadMetric(forwardedResponses)
}

func getAddress(node *testcluster.Node) string { return strings.TrimPrefix(node.URL, "http://") }
