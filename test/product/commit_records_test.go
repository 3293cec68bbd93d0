package product

import (
	"bytes"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestCreateCommit_recordsNeitherMessageNorAuthor(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	const path, secret = "/v1/repos/team/app", "q7ZkW3xT9vLm"
	_, root := f.createWithReadme("team/app")
	var replays []func()
	for index, message := range []string{"\n " + secret + "\r\n\n", strings.Repeat("&", 1<<20) + secret, secret + "\n"} {
		input := newCommitRequest("main", root, string(rune('a'+index)), "content")
		input.Message, input.Land = message, index == 2
		input.Author = api.Signature{Name: " é " + secret + "\t", Email: " " + secret}
		if index == 0 {
			input.Author.Time = time.Unix(1e9, 0).In(time.FixedZone("", -5400))
		}
		if index == 1 {
			input.Branch, input.CreateBranch = "topic", true
		}
		key := input.Changes[0].Path
		first := f.requireStatus(201, f.AdminToken, "POST", path+"/commits", input, api.IdempotencyKeyHeader, key)
		require.JSONEq(t, string(f.requireStatus(200, f.AdminToken, "GET", path+"/commits/"+input.Branch, nil)), string(first))
		replays = append(replays, func() {
			require.Equal(t, first, f.requireStatus(201, f.AdminToken, "POST", path+"/commits", input, api.IdempotencyKeyHeader, key))
		})
	}
	f.Nodes[0].DeleteRepository("team/app")
	for _, replay := range replays {
		replay()
	}
	// Packs are compressed, and the log has every record as it is.
	require.NoError(t, filepath.WalkDir(filepath.Join(f.Nodes[0].DataDirectory, "log"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		require.False(t, bytes.Contains(content, []byte(secret+`\n`)) || bytes.Contains(content, []byte(secret+`"`)), path)
		return err
	}))
}

func TestCreateCommit_acceptsAMessageThatJSONEscapesBeyondTheEntryLimit(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	f.Nodes[0].CreateRepository("team/app")
	for _, key := range []string{"", "key"} {
		body := `{"branch": "topic` + key + `", "orphan": true, "message": "` + strings.Repeat("<", 3<<20) +
			`", "author": {"name": "A", "email": "a@example.com"}, "changes": [{"path": "a", "content": "a"}]}`
		request, err := http.NewRequest(http.MethodPost, f.Nodes[0].URL+"/v1/repos/team/app/commits", strings.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + f.AdminToken}}
		if key != "" {
			request.Header.Set(api.IdempotencyKeyHeader, key)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusCreated, response.StatusCode)
	}
}
