package product

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// newProxy returns a reverse proxy of the first node that replaces Host and sets no forwarding header.
func (f *fixture) newProxy() http.Handler {
	target, err := url.Parse(f.Nodes[0].URL)
	require.NoError(f.t, err)
	return &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }}
}

// startTLSServer returns the URL of handler and a command line that uses and trusts it.
func (f *fixture) startTLSServer(handler http.Handler) (string, commandLine) {
	server := httptest.NewTLSServer(handler)
	f.t.Cleanup(server.Close)
	path := filepath.Join(f.t.TempDir(), "certificate.pem")
	require.NoError(f.t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return server.URL, commandLine{f.t, []string{"GITFLEET_URL=" + server.URL, "GITFLEET_TOKEN=" + f.AdminToken, "SSL_CERT_FILE=" + path, "GIT_SSL_CAINFO=" + path}}
}

func TestCommandLine_failsOnResponseOfAnotherServer(t *testing.T) {
	f := startFixture(t)
	f.Nodes[0].CreateRepository("team/app")
	respond := func(statusCode int, body string, header ...string) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) {
			for index := 0; index < len(header); index += 2 {
				writer.Header().Set(header[index], header[index+1])
			}
			writer.WriteHeader(statusCode)
			_, _ = io.WriteString(writer, body)
		}
	}
	handlers := map[string]http.HandlerFunc{
		"page":                 respond(200, "<html>Sign in</html>", "Content-Type", "text/html"),
		"page with request id": respond(200, "<html>Sign in</html>", "Content-Type", "text/html", api.RequestIDHeader, "1"),
		"empty body":           respond(200, ""),
		"no content":           respond(204, ""),
		"other JSON":           respond(200, "{}", "Content-Type", "application/json"),
		"truncated JSON":       respond(200, `{"repos": [`, "Content-Type", "application/json", api.RequestIDHeader, "1"),
		"not modified":         respond(304, ""),
	}
	for _, statusCode := range []int{300, 301, 302, 303, 307, 308} {
		handlers[strconv.Itoa(statusCode)] = func(writer http.ResponseWriter, request *http.Request) {
			http.Redirect(writer, request, f.Nodes[0].URL+request.URL.RequestURI(), statusCode)
		}
	}
	for name, handler := range handlers {
		t.Run(name, func(t *testing.T) {
			serverURL, cli := f.startTLSServer(handler)
			cli.t = t
			for _, command := range []string{
				"repo create team/new", "repo fork team/app team/new", "repo list", "repo show team/app", "repo update team/app --read-only",
				"repo delete team/app", "repo delete --namespace=team", "token create --repo=team/app", "token revoke 00",
				"status", "drain n9 --no-wait", "remove n9", "force-recover --lost=n9 --survivors=1 --accept-data-loss",
			} {
				expectedMessage := strings.TrimPrefix(serverURL, "https://") + " answered"
				if name == "truncated JSON" {
					expectedMessage = "exit status 1"
				}
				cli.requireFailure(expectedMessage, append(strings.Fields(command), "--retry-timeout=1ms")...)
			}
		})
	}
	f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app", nil)
}

func TestCommandLine_usesOnlyHTTPSBehindProxyWithoutForwardingHeaders(t *testing.T) {
	f := startFixture(t)
	serverURL, cli := f.startTLSServer(http.StripPrefix("/git", f.newProxy()))
	baseURL := serverURL + "/git"
	cli.environment = append(cli.environment, "GITFLEET_URL="+baseURL)
	source := testcluster.NewWorkTree(t)
	commit := source.CommitFile("a", []byte("a"))
	imported := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app")
	require.Equal(t, baseURL+"/team/app.git", imported.Remote)
	require.Equal(t, imported.Remote, runJSON[[]api.Repository](cli, "repo", "list")[0].Remote)
	require.NotContains(t, cli.runCommand("repo", "fork", imported.Remote, "team/fork"), "http://")
	refs, err := cli.tryProgram("", "git", "-c", "credential.helper=!'"+testcluster.GetExecutable(t)+"' credential", "ls-remote", imported.Remote)
	require.NoError(t, err)
	require.Contains(t, refs, commit)
}

func TestImport_doesNotFollowRedirectOfPush(t *testing.T) {
	f := startFixture(t)
	mux := http.NewServeMux()
	mux.Handle("/v1/", f.newProxy())
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, f.Nodes[0].URL+request.URL.RequestURI(), http.StatusTemporaryRedirect)
	})
	_, cli := f.startTLSServer(mux)
	source := testcluster.NewWorkTree(t)
	source.CommitFile("a", []byte("a"))
	cli.requireFailure("307", "repo", "import", source.Directory, "team/app")
	f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/team/app", nil)
}

func TestCredential_matchesSchemeHostAndPort(t *testing.T) {
	cli := commandLine{t, []string{"GITFLEET_URL=https://git.test:443/prefix", "GITFLEET_TOKEN=secret"}}
	for attributes, isAnswered := range map[string]bool{
		"protocol=https\nhost=GIT.test": true, "protocol=https\nhost=git.test:443": true,
		"protocol=http\nhost=git.test": false, "protocol=http\nhost=git.test:443": false, "protocol=https\nhost=git.test:8443": false,
	} {
		answer, err := cli.tryProgram(attributes+"\n", testcluster.GetExecutable(t), "credential", "get")
		require.NoError(t, err)
		require.Equal(t, isAnswered, strings.Contains(answer, "secret"), attributes)
	}
}

func TestRemote_followsForwardingHeaders(t *testing.T) {
	node := startFixture(t).Nodes[0]
	host := strings.TrimPrefix(node.URL, "http://")
	for _, test := range []struct{ header, expectedBase string }{
		{"", "http://" + host},
		{"X-Forwarded-Proto: https", "https://" + host},
		{"X-Forwarded-Proto: HTTPS, http|X-Forwarded-Host: git.test, inner.test|X-Forwarded-Port: 80", "https://git.test"},
		{"X-Forwarded-Proto: http|X-Forwarded-Proto: https", "https://" + host},
		{"X-Forwarded-Host: git.test|X-Forwarded-Port: 443", "https://git.test"},
		{"X-Forwarded-Host: git.test:443", "https://git.test:443"},
		{"X-Forwarded-Host: git.test:81|X-Forwarded-Port: 82", "http://git.test:81"},
		{"X-Forwarded-Proto: https|X-Forwarded-Host: [::1]|X-Forwarded-Port: 8443|X-Forwarded-Prefix: /a/b/", "https://[::1]:8443/a/b"},
		{`Forwarded: for=192.0.2.1;Proto=https;host="git.test:8443", proto=http;host=inner.test`, "https://git.test:8443"},
		{"Forwarded: for=192.0.2.1|X-Forwarded-Proto: https", "https://" + host},
		{"Forwarded: host=git.test;proto=https|X-Forwarded-Port: 8080", "https://git.test"},
		{"Forwarded: host=client.test;proto=https|X-Forwarded-Host: git.test|X-Forwarded-Proto: http", "http://git.test"},
		{"Forwarded: host=client.test|X-Forwarded-Proto: https", "https://" + host},
		{`Forwarded: by="a,host=client.test;";host=git.test`, "http://git.test"},
		{"X-Forwarded-Host: git.test|X-Forwarded-Port: 0", "http://git.test"},
		{"X-Forwarded-Proto: ftp|X-Forwarded-Host: a@b/c|X-Forwarded-Port: x|X-Forwarded-Prefix: /../a b", "http://" + host},
	} {
		// Every request but the first replays the stored result.
		header := http.Header{api.IdempotencyKeyHeader: {"key"}}
		for line := range strings.SplitSeq(test.header, "|") {
			if name, value, found := strings.Cut(line, ": "); found {
				header.Add(name, value)
			}
		}
		response, err := node.TrySend("POST", "/v1/repos", api.CreateRequest{Name: "team/app"}, header)
		require.NoError(t, err)
		require.Equal(t, test.expectedBase+"/team/app.git", decodeJSON[api.Repository](t, response.Body).Remote, test.header)
	}
}

func TestLocation_keepsPathPrefixOfProxy(t *testing.T) {
	f := startFixture(t)
	response := f.sendRequest(f.AdminToken, "POST", "/v1/repos", api.CreateRequest{Name: "team/app"}, "X-Forwarded-Prefix", "/git")
	require.Equal(t, "/git/v1/repos/team/app", response.Header.Get("Location"))
	server := httptest.NewServer(http.StripPrefix("/git", f.newProxy()))
	defer server.Close()
	for _, path := range []string{"/git/", "/git/status"} {
		require.Equal(t, 200, testcluster.NewClient(t, server.URL, "").Send("GET", path, nil).StatusCode, path)
	}
}
