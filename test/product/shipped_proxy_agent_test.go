package product

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// Git resends a POST by itself on the connection that a proxy keeps open, and a node does not recognize git with http.userAgent.
func TestShippedProxies_useOneConnectionAndNeverApplyTheCopyOfAPush(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	for _, program := range []string{"haproxy", "nginx"} {
		lossy := startLossyProxy(t, testcluster.StartShippedProxy(t, program, "", getAddress(f.Nodes[0])).Address)
		for index, userAgent := range []string{"git/2.39.5", "agent-runner/1.0"} {
			for _, hasHelper := range []bool{false, true} {
				workTree, name := testcluster.NewWorkTree(t), f.Nodes[0].CreateRepository(fmt.Sprint(program, "/", index, "-", hasHelper)).Name
				workTree.RunGit("config", "http.userAgent", userAgent)
				workTree.CommitFile("file", []byte("content"))
				direct, remote := f.Nodes[0].GetRemote(name), testcluster.NewClient(t, "http://"+lossy.Address, f.AdminToken).GetRemote(name)
				if hasHelper {
					remote = "http://" + lossy.Address + "/" + name + ".git"
					workTree.RunGit("config", "credential.helper", "!echo username=git; echo password="+f.AdminToken+"; :")
				}
				require.Equal(t, 1, strings.Count(workTree.TraceGit("push", remote, "main"), "Trying "), name)
				for _, branch := range []string{"first", "second"} { // The second push is redirected.
					requireUnknownOutcome(t, workTree, lossy, remote, "main:"+branch, func() {
						for _, arguments := range [][]string{{direct, ":" + branch}, {"--dry-run", remote, "main:idle"}} {
							_, err := workTree.TryGit(append([]string{"push"}, arguments...)...)
							assert.NoError(t, err)
						}
					})
					require.Empty(t, workTree.RunGit("ls-remote", direct, branch), name)
				}
			}
		}
	}
}
