package upgrade

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

// A TCP load balancer can send the two requests of a push to nodes of different releases.
func TestUpgrade_knownIssueStalePushAcrossReleasesGetsAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	d, owner := startSingleShardCluster(t, testcluster.Version3Release)
	upgraded := d.listOtherNodes(owner)[0]
	d.restartWithExecutable(testcluster.GetExecutable(t), upgraded)
	target := d.createRepository("team/raced", "sha1")
	staleID := target.CommitFile("file", []byte("first"))
	target.CommitFile("file", []byte("second"))
	target.RunGit("push", upgraded.GetRemote(target.Name), "main", "main:topic")

	command := staleID + " " + strings.Repeat("0", len(staleID)) + " refs/heads/topic\x00report-status"
	if strings.Contains(target.tracePushAdvertisement(upgraded), "agent=gitfleet") {
		command += " agent=git/2.39.5" // Git echoes the marker.
	}
	body := pktline.AppendFlush(pktline.AppendLine(nil, command))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, owner.GetRemote(target.Name)+"/git-receive-pack", bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
	request.Header.Set("User-Agent", "git/2.39.5")
	client := &http.Client{Transport: new(http.Transport)} // The POST starts a connection.
	defer client.CloseIdleConnections()
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	report, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(report), "fetch first")
	knownbug.ExpectFailure(t, "a gateway of 5c1499f reports an unknown outcome for a rejected push whose advertisement came from an upgraded one", func(t require.TestingT) {
		require.NotContains(t, string(report), protocol.PossibleCopyReason)
	})
}
