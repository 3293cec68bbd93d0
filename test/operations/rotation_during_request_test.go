package operations

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// beginRequest returns once the first node has accepted token. finishRequest sends the last byte of body, and returns the status code.
func (f *rotationFixture) beginRequest(token, methodAndPath, body string) (finishRequest func() int) {
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.Nodes[0].URL, "http://"))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	reader := bufio.NewReader(connection)
	sendText := func(text string) {
		require.NoError(f.t, connection.SetDeadline(time.Now().Add(testcluster.Timeout)))
		_, err := io.WriteString(connection, text)
		require.NoError(f.t, err, methodAndPath)
	}
	readStatusCode := func() int {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(f.t, err, methodAndPath)
		defer response.Body.Close()
		return response.StatusCode
	}
	sendText(fmt.Sprintf("%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", methodAndPath, token, len(body)))
	require.Equal(f.t, http.StatusContinue, readStatusCode(), methodAndPath)
	sendText(body[:len(body)-1])
	return func() int {
		sendText(body[len(body)-1:])
		return readStatusCode()
	}
}

// encodeBranchCreation returns the body of a push whose pack has about packBytes bytes.
func encodeBranchCreation(t *testing.T, packBytes int) string {
	w := testcluster.NewWorkTree(t)
	commit := w.CommitFile("file", testcluster.GenerateBytes(1, packBytes))
	w.RunGit("repack", "-a")
	paths, err := filepath.Glob(filepath.Join(w.Directory, ".git/objects/pack/*.pack"))
	require.NoError(t, err)
	pack, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	command := fmt.Sprintf("%040d %s refs/heads/late-%d\x00report-status", 0, commit, packBytes)
	return string(pktline.AppendFlush(pktline.AppendLine(nil, command))) + string(pack)
}

func TestSecretRotation_refusesRequestsWhoseBodyEndsAfterTheOverlap(t *testing.T) {
	t.Parallel()
	f := startRotationFixture(t, "30s")
	node, w := f.Nodes[0], testcluster.NewWorkTree(t)
	token := node.CreateRepository("team/base").Token
	tip := w.CommitFile("file", nil)
	w.RunGit("push", node.GetRemote("team/base"), "HEAD:refs/heads/main")
	expectedRefs := w.RunGit("ls-remote", node.GetRemote("team/base"))
	const pushRoute = "POST /team/base.git/git-receive-pack"
	requests := map[string]func() int{
		"spooled push": f.beginRequest(token, pushRoute, encodeBranchCreation(t, 2*model.MaxRowPackBytes)),
		"logged push":  f.beginRequest(token, pushRoute, encodeBranchCreation(t, model.MaxSmallPushBytes)),
		"small push":   f.beginRequest(f.AdminToken, pushRoute, encodeBranchCreation(t, 1)),
		"fetch":        f.beginRequest(token, "POST /team/base.git/git-upload-pack", "0032want "+tip+"\n00000009done\n"),
		"ref update":   f.beginRequest(token, "PUT /v1/repos/team/base/refs/heads/late", `{"target": "`+tip+`"}`),
		"setting":      f.beginRequest(f.AdminToken, "PATCH /v1/repos/team/base", `{"deny_force_push": true}`),
		"fork":         f.beginRequest(f.AdminToken, "POST /v1/repos/team/base/forks", `{"name": "team/late"}`),
		"backup":       f.beginRequest(f.AdminToken, "POST /v1/backup/list-records", "\x00\x00\x00\x08\x81\xa5Limit\x01"),
	}

	f.runCommand("secret", "rotate", "--overlap=0s")
	f.distributeFile(0, 1, 2)
	f.waitUntilRefused(token, f.AdminToken)
	for name, finishRequest := range requests {
		assert.Equal(t, http.StatusUnauthorized, finishRequest(), name)
	}
	admin := node.WithToken(f.runCommand("admin-token"))
	require.Equal(t, expectedRefs, w.RunGit("ls-remote", admin.GetRemote("team/base")))
	require.Equal(t, http.StatusNotFound, admin.Send(http.MethodGet, "/v1/repos/team/late", nil).StatusCode)
}
