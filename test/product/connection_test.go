package product

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/test/testcluster"
)

// rawClient sends HTTP/1.1 requests on sockets of its own.
type rawClient struct {
	*testcluster.Cluster
	t *testing.T
	// tlsConfig is nil for plain HTTP.
	tlsConfig *tls.Config
}

// runOnPlainAndTLS runs test on two clusters that have the empty repository team/app.
func runOnPlainAndTLS(t *testing.T, test func(*testing.T, rawClient)) {
	t.Parallel()
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			c := rawClient{t: t}
			if scheme == "https" {
				cluster, issuer, _ := startTLSCluster(t)
				c.Cluster, c.tlsConfig = cluster, &tls.Config{RootCAs: issuer.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1"}
			} else {
				c.Cluster = testcluster.Start(t, testcluster.Options{})
			}
			c.openConnection(0, c.formatRequest("POST /v1/repos", `{"name": "team/app"}`)).requireResponse(201, "team/app")
			test(t, c)
		})
	}
}

func (c rawClient) formatRequest(target, body string, headerLines ...string) string {
	headerLines = append(headerLines, "Host: git.test", "Authorization: Bearer "+c.AdminToken, fmt.Sprint("Content-Length: ", len(body)))
	return target + " HTTP/1.1\r\n" + strings.Join(headerLines, "\r\n") + "\r\n\r\n" + body
}

// formatPush returns a request that creates the tag name for a blob of the given size, and one that fetches it.
func (c rawClient) formatPush(name string, size int, fetchHeaderLines ...string) (push, fetch string) {
	var builder gittest.PackBuilder
	id := builder.AddObject(object.TypeBlob, append(testcluster.GenerateBytes(1, size), name...))
	commands := pktline.AppendFlush(pktline.AppendLine(nil, fmt.Sprintf("%040d %s refs/tags/%s\x00report-status", 0, id, name)))
	wants := pktline.AppendLine(pktline.AppendFlush(pktline.AppendLine(nil, fmt.Sprint("want ", id))), "done")
	return c.formatRequest("POST /team/app.git/git-receive-pack", string(commands)+string(builder.Encode())),
		c.formatRequest("POST /team/app.git/git-upload-pack", string(wants), fetchHeaderLines...)
}

type rawConnection struct {
	net.Conn
	t      *testing.T
	socket *net.TCPConn
	reader *bufio.Reader
}

// openConnection connects to a node and sends requests in one write.
func (c rawClient) openConnection(nodeIndex int, requests string) rawConnection {
	_, address, _ := strings.Cut(c.Nodes[nodeIndex].URL, "://")
	conn, err := net.Dial("tcp", address)
	require.NoError(c.t, err)
	socket := conn.(*net.TCPConn)
	c.t.Cleanup(func() { socket.Close() })
	require.NoError(c.t, conn.SetDeadline(time.Now().Add(testcluster.Timeout)))
	if c.tlsConfig != nil {
		conn = tls.Client(conn, c.tlsConfig)
	}
	_, err = io.WriteString(conn, requests)
	require.NoError(c.t, err)
	return rawConnection{conn, c.t, socket, bufio.NewReader(conn)}
}

func (c rawConnection) closeWrite() rawConnection {
	if secure, isSecure := c.Conn.(*tls.Conn); isSecure {
		require.NoError(c.t, secure.CloseWrite())
	}
	require.NoError(c.t, c.socket.CloseWrite())
	return c
}

func (c rawConnection) requireResponse(expectedStatus int, expectedText string) {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedStatus, response.StatusCode, "%.200q", body)
	require.True(c.t, strings.Contains(string(body), expectedText), "expected %q in %.200q", expectedText, body)
}

func (c rawConnection) requireEOF() {
	c.t.Helper()
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

func TestConnection_halfClosedGetsResponse(t *testing.T) {
	runOnPlainAndTLS(t, func(t *testing.T, c rawClient) {
		for index := range c.Nodes {
			exchange := func(request string, expectedStatus int, expectedText string) {
				t.Helper()
				conn := c.openConnection(index, request).closeWrite()
				conn.requireResponse(expectedStatus, expectedText)
				conn.requireEOF()
			}
			fork := fmt.Sprint("team/fork", index)
			exchange(c.formatRequest("POST /v1/repos/team/app/forks", `{"name": "`+fork+`"}`), 201, fork)
			exchange(c.formatRequest("POST /v1/repos/"+fork+"/commits",
				`{"message": "m", "author": {"name": "a", "email": "a@example.com"}, "changes": [{"path": "a", "content": "text"}]}`), 201, `"id"`)
			exchange(c.formatRequest("GET /v1/repos/"+fork+"/raw?path=a", ""), 200, "text")
			exchange(c.formatRequest("GET /v1/repos", ""), 200, fork)
			exchange(c.formatRequest("GET /"+fork+".git/info/refs?service=git-upload-pack", "", "Connection: close"), 200, "refs/heads/main")
			exchange(c.formatRequest("DELETE /v1/repos/"+fork, ""), 204, "")
		}
		for index := range c.Nodes {
			for _, size := range []int{100, 3 << 20} {
				name := fmt.Sprint(index, "-", size)
				push, fetch := c.formatPush(name, size)
				c.openConnection(index, push).closeWrite().requireResponse(200, "ok refs/tags/"+name)
				c.openConnection(index, fetch).closeWrite().requireResponse(200, "PACK")
			}
		}
		feed := c.openConnection(0, c.formatRequest("GET /v1/repos/team/app/events?cursor=0", "")).closeWrite()
		for line := ""; !strings.HasPrefix(line, "event: ref_update"); {
			var err error
			line, err = feed.reader.ReadString('\n')
			require.NoError(t, err)
		}
	})
}

func TestConnection_pipelinedRequestLosesNoResponse(t *testing.T) {
	runOnPlainAndTLS(t, func(t *testing.T, c rawClient) {
		// The request exceeds every buffer of the server, so the kernel holds unread bytes.
		pipelined := c.formatRequest("POST /v1/repos", strings.Repeat(" ", 300<<10))
		for _, size := range []int{100, 20 << 10, 16 << 20} {
			name := fmt.Sprint(size)
			push, fetch := c.formatPush(name, size, "Connection: close")
			conn := c.openConnection(0, c.formatRequest("GET /team/app.git/info/refs?service=git-upload-pack", "")+push+pipelined)
			conn.requireResponse(200, "git-upload-pack")
			conn.requireResponse(200, "ok refs/tags/"+name)
			conn.requireEOF()

			conn = c.openConnection(0, fetch+pipelined)
			conn.requireResponse(200, "PACK")
			conn.requireEOF()
		}
		// The refusal precedes the end of the request's own body.
		c.openConnection(0, c.formatRequest("POST /v1/absent", strings.Repeat(" ", 16<<20))).requireResponse(404, "not_found")
	})
}
