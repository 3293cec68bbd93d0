package test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/lossyproxy"
	"gitfleet/test/testcluster"
)

// jgitClassPath has the files of Debian's libjgit-java.
const jgitClassPath = "/usr/share/java/org.eclipse.jgit.jar:/usr/share/java/slf4j-api.jar:/usr/share/java/slf4j-nop.jar:" +
	"/usr/share/java/jsch.jar:/usr/share/java/javaewah.jar"

func (c gitClient) tryPush(t *testing.T, remote string) (output string, err error) {
	arguments := c.buildCommand("push", remote)
	if c.name == "jgit" {
		if _, err := os.Stat("/usr/share/java/org.eclipse.jgit.jar"); err != nil {
			prerequisite.ReportMissing(t, "%v; test/run installs it", err)
		}
		arguments = []string{prerequisite.RequireProgram(t, "java"), "-XX:TieredStopAtLevel=1", "-cp", jgitClassPath, "clients/JGitClient.java", "push", remote, c.Directory}
	}
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = gittest.BuildEnvironment("NODE_PATH=" + c.installation + "/node_modules")
	combined, err := command.CombinedOutput()
	return string(combined), err
}

// Each client pushes a commit twice. The response to each push is lost after another token has undone it.
func TestClients_repeatAnUndonePushButNeverApplyItsCopy(t *testing.T) {
	t.Parallel()
	repeatUndonePushes(t, testcluster.Start(t, testcluster.Options{NodeCount: 1}).Nodes[0])
}

func TestClients_repeatAnUndonePushThroughAProxyButNeverApplyItsCopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	repeatUndonePushes(t, cluster.StartProxy(t, cluster.ListURLs()).Node)
}

func repeatUndonePushes(t *testing.T, node *testcluster.Node) {
	installation := findClientInstallation(t)
	for _, name := range append([]string{"jgit"}, clientNames...) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			created, source := node.CreateRepository("stamps/"+name), testcluster.NewWorkTree(t)
			base, direct := source.CommitFile("base", nil), node.GetRemote(created.Name)
			source.RunGit("push", direct, "main")
			lossy, err := lossyproxy.Start(strings.TrimPrefix(node.URL, "http://"))
			require.NoError(t, err)
			defer lossy.Close()
			remote := testcluster.NewClient(t, "http://"+lossy.Address, created.Token).GetRemote(created.Name)
			client := gitClient{testcluster.CloneWorkTree(t, remote), name, installation}
			pushed := client.CommitFile("pushed", nil)
			getTip := func() string { return strings.Fields(source.RunGit("ls-remote", direct, "main"))[0] }

			for range 2 {
				wasApplied := make(chan bool, 1)
				lossy.LoseNextReport(func() {
					wasApplied <- getTip() == pushed
					_, err := source.TryGit("push", "--force", direct, base+":refs/heads/main")
					assert.NoError(t, err)
				})
				output, err := client.tryPush(t, remote)
				require.Error(t, err, output)
				require.Len(t, wasApplied, 1, output)
				require.True(t, <-wasApplied, output)
				require.Equal(t, base, getTip(), output)
			}
			output, err := client.tryPush(t, remote)
			require.NoError(t, err, output)
			require.Equal(t, pushed, getTip())
		})
	}
}
