package operations

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestFullOutage_namesTheCommandThatResumesTheShards(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		runningCount int
		command      string
	}{{4, "gitfleet remove n4 --accept-data-loss"}, {3, "gitfleet force-recover --lost n3,n4 --survivors COUNT --accept-data-loss"}} {
		t.Run(test.command, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{NodeCount: 5})
			gateway := c.Nodes[0]
			gateway.CreateRepository("outage/app")
			require.Nil(t, c.WaitUntilBalanced().WaitingShards)
			c.KillAll()
			for _, node := range c.Nodes[:test.runningCount] {
				node.Start()
			}
			c.WaitForStatus(func(status *api.Cluster) bool {
				hasPlacementLeader := status.PlacementLeader != "" // Four of its five voters suffice.
				return status.WaitingShards != nil && status.WaitingShards.ResumeCommand == test.command && hasPlacementLeader == (test.runningCount == 4)
			})
			testcluster.WaitUntil(t, func() error {
				log, err := os.ReadFile(gateway.LogPath)
				if quoted := `resume_command="` + test.command; !strings.Contains(string(log), quoted) ||
					!strings.Contains(string(gateway.Send(http.MethodGet, "/metrics", nil).Body), quoted) {
					return errors.Join(err, errors.New("the log or the metrics lack the command"))
				}
				return nil
			})
			runCommand := func(arguments ...string) (string, error) {
				arguments = append(arguments, "--url", gateway.URL, "--token", c.AdminToken)
				output, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), arguments...).CombinedOutput()
				return string(output), err
			}
			output, err := runCommand("status")
			require.NoError(t, err, output)
			require.Contains(t, output, test.command)

			command := strings.Replace(test.command, "COUNT", strconv.Itoa(test.runningCount), 1)
			if command != test.command {
				output, err = runCommand(strings.Fields(test.command)[1:]...)
				require.Error(t, err)
				require.Contains(t, output, "expected the number of nodes that are running")
			}
			testcluster.WaitUntil(t, func() error { // A command that has timed out asks to be repeated.
				output, err := runCommand(strings.Fields(command)[1:]...)
				t.Log(output)
				return err
			})
			c.WaitForStatus(func(status *api.Cluster) bool {
				return status.LeaderlessShards+status.UnknownShards == 0 && status.WaitingShards == nil
			})
			gateway.Call(http.MethodGet, "/v1/repos/outage/app", nil, nil)
		})
	}
}
