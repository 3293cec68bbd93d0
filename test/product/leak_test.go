package product

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/pktline"
	"gitfleet/test/testcluster"
)

// A leak of one goroutine or descriptor by any kind of request adds abandonedRequestCount to its total.
const abandonedRequestCount = 90

func TestNode_releasesGoroutinesAndDescriptorsOfAbandonedRequests(t *testing.T) {
	f := startFixture(t)
	f.Nodes[0].CreateRepository("team/app")
	workTree := testcluster.NewWorkTree(t)
	tip := workTree.CommitFile("a", testcluster.GenerateBytes(1, 8<<20)) // It exceeds the socket buffers.
	workTree.RunGit("push", f.Nodes[0].GetRemote("team/app"), "main")

	formatLine := func(line string) string { return string(pktline.AppendLine(nil, line)) }
	formatHead := func(target, header string) string {
		return fmt.Sprintf("%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%s\r\n", target, f.AdminToken, header)
	}
	formatPost := func(service string, contentLength int, body string) string {
		return formatHead("POST /team/app.git/"+service, fmt.Sprintf("Content-Type: application/x-%s-request\r\nContent-Length: %d\r\n", service, contentLength)) + body
	}
	fetch := formatLine("want "+tip+" side-band-64k") + "0000" + formatLine("done")
	push := formatLine(strings.Repeat("0", len(tip))+" "+tip+" refs/heads/topic\x00 report-status") + "0000PACK\x00\x00\x00\x02\x00\x00\x00\x01"
	// The client disconnects after the status line of a download, and within the body of an upload.
	downloads := []string{
		formatHead("GET /v1/repos/team/app/events", ""),
		formatHead("GET /v1/repos/team/app/raw?path=a", ""),
		formatHead("GET /v1/repos/team/app/archive", ""),
		formatPost("git-upload-pack", len(fetch), fetch),
	}
	uploads := []string{formatPost("git-receive-pack", 1<<10, push), formatPost("git-receive-pack", 8<<20, push+strings.Repeat("\x00", 2<<20))}
	abandonRequests := func(count int) {
		for index := range count {
			for kind, request := range append(downloads, uploads...) {
				conn, err := net.Dial("tcp", strings.TrimPrefix(f.Nodes[index%len(f.Nodes)].URL, "http://"))
				require.NoError(t, err)
				require.NoError(t, conn.SetDeadline(time.Now().Add(testcluster.Timeout)))
				_, err = conn.Write([]byte(request))
				if kind < len(downloads) {
					require.NoError(t, err)
					var statusCode int
					_, err = fmt.Fscanf(conn, "HTTP/1.1 %d", &statusCode)
					require.NoError(t, err)
					require.Equal(t, 200, statusCode, request)
				}
				require.NoError(t, conn.Close())
			}
		}
	}

	abandonRequests(len(f.Nodes)) // This starts the workers and the connections between the nodes.
	initialCounts := map[string]float64{"go_goroutines": f.SumMetric("go_goroutines"), "process_open_fds": f.SumMetric("process_open_fds")}
	abandonRequests(abandonedRequestCount)
	for metric, initialCount := range initialCounts {
		testcluster.WaitUntil(t, func() error {
			count := f.SumMetric(metric)
			if count > initialCount+abandonedRequestCount/3 {
				return fmt.Errorf("%s rose from %.0f to %.0f", metric, initialCount, count)
			}
			return nil
		})
	}
}
