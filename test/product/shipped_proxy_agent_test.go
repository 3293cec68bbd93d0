package product

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// Git resends a POST only on a reused connection, and a node does not recognize git with http.userAgent.
func TestShippedProxies_endTheConnectionOfAPushAdvertisementForAnyUserAgent(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	workTree := testcluster.NewWorkTree(t)
	workTree.RunGit("config", "http.userAgent", "agent-runner/1.0")
	workTree.CommitFile("file", []byte("content"))
	for _, program := range []string{"haproxy", "nginx"} {
		proxy := testcluster.StartShippedProxy(t, program, "", getAddress(f.Nodes[0]))
		remote := testcluster.NewClient(t, "http://"+proxy.Address, f.AdminToken).GetRemote(f.Nodes[0].CreateRepository("team/" + program).Name)
		beforePush, _, _ := strings.Cut(workTree.TraceGit("push", remote, "main"), "Send header: POST")
		require.Contains(t, beforePush[strings.LastIndex(beforePush, "Send header: GET"):], "Trying 127.0.0.1", "the push through %s must open a connection", program)
	}
}
