package product

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/test/testcluster"
)

func TestAdvertisementSelectsProtocolVersion(t *testing.T) {
	node := startFixture(t).Nodes[0]
	node.Call("POST", "/v1/repos", api.CreateRequest{Name: "team/app", DefaultBranch: "trunk"}, nil)
	isVersion2 := func(gitProtocol string) bool {
		response, err := node.TrySend("GET", "/team/app.git/info/refs?service=git-upload-pack", nil, http.Header{"Git-Protocol": {gitProtocol}, "User-Agent": {"git/2.39.5"}})
		require.NoError(t, err)
		return strings.Contains(string(response.Body), "version 2")
	}
	workTree := testcluster.CloneWorkTree(t, node.GetRemote("team/app"))
	require.Equal(t, "trunk", workTree.RunGit("branch", "--show-current"), "only v2 names an unborn HEAD")
	workTree.CommitFile("a", []byte("a"))
	workTree.RunGit("push", "origin", "trunk")
	for gitProtocol, expected := range map[string]bool{"version=2": true, "version=1:version=2:key": true, "": false, "version=1": false, "version=20": false} {
		require.Equal(t, expected, isVersion2(gitProtocol), gitProtocol)
	}
}

func TestPushKeepsItsConnectionAndSendsAnonymousProbe(t *testing.T) {
	node := startFixture(t).Nodes[0]
	node.CreateRepository("team/app")
	advertisement, err := http.Get(node.GetRemote("team/app") + "/info/refs?service=git-receive-pack")
	require.NoError(t, err)
	defer advertisement.Body.Close()
	require.False(t, advertisement.Close)
	for _, service := range []string{"git-receive-pack", "git-upload-pack"} {
		require.Equal(t, 200, node.WithToken("").Send("POST", "/team/app.git/"+service, "0000").StatusCode)
		require.Equal(t, 401, node.WithToken("").Send("POST", "/team/app.git/"+service, "0001").StatusCode)
	}
}

func TestBadPackGetsClearErrorAndChangesNothing(t *testing.T) {
	node := startFixture(t).Nodes[0]
	node.CreateRepository("team/app")
	before := node.Send("GET", "/v1/repos/team/app", nil).Body
	const path = "/team/app.git/git-receive-pack"
	require.Equal(t, 400, node.Send("POST", path, "not a pkt-line").StatusCode)
	for _, size := range []int{100, 3 << 20} {
		var builder gittest.PackBuilder
		id := builder.AddObject(object.TypeBlob, testcluster.GenerateBytes(1, size))
		commands := string(pktline.AppendFlush(pktline.AppendLine(nil, fmt.Sprintf("%040d %s refs/tags/blob\x00report-status", 0, id))))
		valid := string(builder.Encode())
		for damage, pack := range map[string]string{
			"missing":        "",
			"wrong magic":    "JUNK" + valid[4:],
			"truncated":      valid[:len(valid)-30],
			"wrong checksum": valid[:len(valid)-4] + "XXXX",
		} {
			response := node.Send("POST", path, commands+pack)
			require.Contains(t, string(response.Body), "ng refs/tags/blob", "%s pack of %d bytes", damage, size)
			require.NotContains(t, string(response.Body), "unpack ok")
		}
	}
	require.Equal(t, before, node.Send("GET", "/v1/repos/team/app", nil).Body)
	workTree := testcluster.NewWorkTree(t)
	require.Empty(t, workTree.RunGit("ls-remote", node.GetRemote("team/app")))
	for remote, expectedMessage := range map[string]string{
		node.WithToken("wrong").GetRemote("team/app"): "remote: the token is malformed",
		node.GetRemote("team/-app"):                   `remote: repository name "team/-app" is invalid`,
		node.GetRemote("team/absent"):                 "remote: repository ",
	} {
		_, err := workTree.TryGit("fetch", remote)
		require.ErrorContains(t, err, expectedMessage)
	}
}

// writeTestCertificate returns a stopped server whose client trusts a certificate for 127.0.0.1, and
// a file with that certificate and its key.
func writeTestCertificate(t *testing.T) (issuer *httptest.Server, pemPath string) {
	issuer = httptest.NewTLSServer(nil)
	issuer.Close()
	certificate := issuer.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	pemPath = filepath.Join(t.TempDir(), "certificate.pem")
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
	require.NoError(t, os.WriteFile(pemPath, append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	return issuer, pemPath
}

// startTLSCluster returns a cluster that serves HTTPS, and the results of writeTestCertificate.
func startTLSCluster(t *testing.T) (*testcluster.Cluster, *httptest.Server, string) {
	issuer, pemPath := writeTestCertificate(t)
	return testcluster.Start(t, testcluster.Options{NodeFlags: []string{"--tls-certificate=" + pemPath, "--tls-key=" + pemPath}}), issuer, pemPath
}

func TestClientTLS(t *testing.T) {
	t.Parallel()
	cluster, issuer, certificatePath := startTLSCluster(t)
	admin, err := client.New(client.Config{URLs: []string{cluster.Nodes[0].URL}, Token: cluster.AdminToken, HTTPClient: issuer.Client()})
	require.NoError(t, err)
	repository, err := admin.CreateRepository(t.Context(), api.CreateRequest{Name: "team/app"})
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(repository.Remote, "https://"), repository.Remote)
	workTree := testcluster.NewWorkTree(t)
	workTree.RunGit("config", "http.sslCAInfo", certificatePath)
	commit := workTree.CommitFile("large", testcluster.GenerateBytes(1, 3<<20))
	workTree.RunGit("push", repository.GetAuthenticatedRemote(), "main")
	require.Equal(t, commit, testcluster.CloneWorkTree(t, repository.GetAuthenticatedRemote(), "--config=http.sslCAInfo="+certificatePath).RunGit("rev-parse", "HEAD"))
}

func TestClientTLS_negotiatesHTTPVersion(t *testing.T) {
	t.Parallel()
	cluster, issuer, _ := startTLSCluster(t)
	for expected, offered := range map[string][]string{"http/1.0": {"http/1.0"}, "http/1.1": {"h2", "http/1.0", "http/1.1"}} {
		config := issuer.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		config.NextProtos = offered
		conn, err := tls.Dial("tcp", strings.TrimPrefix(cluster.Nodes[0].URL, "https://"), config)
		require.NoError(t, err)
		require.Equal(t, expected, conn.ConnectionState().NegotiatedProtocol)
		_, err = fmt.Fprint(conn, "GET /healthz HTTP/1.0\r\n\r\n")
		require.NoError(t, err)
		response, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Contains(t, string(response), " 200 OK\r\n")
		conn.Close()
	}
}

func TestGit_acceptsTokenAsUserName(t *testing.T) {
	f := startFixture(t)
	repository, commit := f.createWithReadme("team/app")
	workTree := testcluster.NewWorkTree(t)
	for _, credentials := range []string{repository.Token + ":x-oauth-basic", f.AdminToken + ":x-oauth-basic", repository.Token + ":", "gf1_user:" + repository.Token} {
		require.Contains(t, workTree.RunGit("ls-remote", strings.Replace(repository.Remote, "://", "://"+credentials+"@", 1)), commit)
	}
}
