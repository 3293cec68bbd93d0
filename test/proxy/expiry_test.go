package proxy

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/pktline"
	"gitfleet/test/testcluster"
)

func TestProxy_finishesAnUploadThatBeganBeforeItsTokenExpired(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	proxy := cluster.StartProxy(t, cluster.ListURLs())
	a := startAgent(t, proxy, repositoryName)
	a.RunGit("push", "origin", "main:refs/heads/topic")
	var token api.Token
	proxy.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Repo: repositoryName, Access: api.AccessPush, TTLSeconds: 8}, &token)

	const content = "content"
	deletion := pktline.AppendFlush(pktline.AppendLine(nil, a.firstCommit, " ", strings.Repeat("0", 40), " refs/heads/topic\x00report-status"))
	uploads := []struct{ method, path, body string }{
		{http.MethodPost, "git-receive-pack", string(deletion)},
		{http.MethodPut, fmt.Sprintf("info/lfs/objects/%x?size=%d", sha256.Sum256([]byte(content)), len(content)), content},
	}
	sendUpload := func(method, path string, body io.Reader) (statusCode int) {
		request, _ := http.NewRequestWithContext(t.Context(), method, proxy.URL+"/"+repositoryName+".git/"+path, body) // The URL is valid.
		request.Header.Set("Authorization", "Bearer "+token.Token)
		response, err := http.DefaultClient.Do(request)
		if !assert.NoError(t, err) {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	var running sync.WaitGroup
	pause, resume := io.Pipe()
	for _, upload := range uploads {
		body := io.MultiReader(strings.NewReader(upload.body[:4]), pause, strings.NewReader(upload.body[4:]))
		running.Go(func() { assert.Equal(t, http.StatusOK, sendUpload(upload.method, upload.path, body), upload.path) })
	}
	testcluster.WaitUntil(t, func() error {
		if response := proxy.WithToken(token.Token).Send(http.MethodGet, "/v1/repos/"+repositoryName, nil); response.StatusCode != http.StatusUnauthorized {
			return response
		}
		return nil
	})
	resume.Close()
	running.Wait()
	require.Empty(t, a.RunGit("ls-remote", "origin", "topic"))
	for _, upload := range uploads {
		require.Equal(t, http.StatusUnauthorized, sendUpload(upload.method, upload.path, strings.NewReader(upload.body)), "%s after the expiry", upload.path)
	}
}
