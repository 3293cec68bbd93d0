package product

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

func TestPreparedPush_completesJustAfterTheExpiryOfItsToken(t *testing.T) {
	holdPath := filepath.Join(t.TempDir(), string(failpoint.Prepared))
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(holdPath))
	}})
	f.Nodes[0].CreateRepository("team/app")
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	var node *testcluster.Client
	var ttlSeconds int64
	// A request whose token expired before it began is sent again with a longer TTL.
	var finished chan error
	testcluster.WaitUntil(t, func() error {
		if finished == nil || len(finished) > 0 {
			ttlSeconds++
			node = f.Nodes[0].WithToken(f.mintToken(api.TokenRequest{Repo: "team/app", Access: api.AccessPush, TTLSeconds: ttlSeconds}).Token)
			finished = make(chan error, 1)
			go func() {
				_, err := node.TrySend(http.MethodPost, "/v1/repos/team/app/commits", newCommitRequest("main", "", "a", "a"), nil)
				finished <- err
			}()
		}
		_, err := os.Stat(holdPath + failpoint.ReachedSuffix)
		return err
	})
	testcluster.WaitUntil(t, func() error {
		if statusCode := node.Send(http.MethodGet, "/v1/repos/team/app", nil).StatusCode; statusCode != http.StatusUnauthorized {
			return fmt.Errorf("the token gets status %d: expected 401", statusCode)
		}
		return nil
	})
	require.NoError(t, os.Remove(holdPath))
	require.NoError(t, <-finished)
	refs := decodeJSON[api.RefList](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app/refs", nil)).Refs
	require.Len(t, refs, 1)
}

func TestDelayedBody_isRefusedAfterTheExpiryOfItsTokenUnlessItIsAPush(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	node := f.Nodes[0]
	_, commit := f.createWithReadme("team/app")
	commitBody, err := json.Marshal(newOrphanRequest("topic", "a", "a"))
	require.NoError(t, err)
	for _, test := range []struct {
		method, path, body string
		expectedStatus     int
	}{
		{http.MethodPatch, "/v1/repos/team/app", `{"read_only": true}`, http.StatusUnauthorized},
		{http.MethodPost, "/team/app.git/git-upload-pack", "0032want " + commit + "\n00000009done\n", http.StatusUnauthorized},
		{http.MethodPost, "/v1/repos/team/app/commits", string(commitBody), http.StatusCreated},
	} {
		// The node asks for the body once it has accepted the token. If that has expired first, a longer one follows.
		for ttlSeconds, isAccepted := int64(1), false; !isAccepted; ttlSeconds *= 2 {
			token := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite, TTLSeconds: ttlSeconds}).Token
			conn, err := net.Dial("tcp", getAddress(node))
			require.NoError(t, err)
			t.Cleanup(func() { conn.Close() })
			_, err = fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Type: application/x-git-upload-pack-request\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", test.method, test.path, token, len(test.body))
			require.NoError(t, err)
			reader := bufio.NewReader(conn)
			readStatus := func() int {
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err)
				defer response.Body.Close()
				return response.StatusCode
			}
			if isAccepted = readStatus() == http.StatusContinue; !isAccepted {
				continue
			}
			testcluster.WaitUntil(t, func() error {
				if statusCode := node.WithToken(token).Send(http.MethodGet, "/v1/repos/team/app", nil).StatusCode; statusCode != http.StatusUnauthorized {
					return fmt.Errorf("the token gets status %d: expected 401", statusCode)
				}
				return nil
			})
			_, err = io.WriteString(conn, test.body)
			require.NoError(t, err)
			require.Equal(t, test.expectedStatus, readStatus(), test.path)
		}
	}
}
