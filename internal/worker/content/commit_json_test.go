package content

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

type writeRecorder struct {
	bytes.Buffer
	maxWriteBytes int
}

func (w *writeRecorder) Write(data []byte) (int, error) {
	w.maxWriteBytes = max(w.maxWriteBytes, len(data))
	return w.Buffer.Write(data)
}

func TestWriteCommitsJSON_equalsTheEncoderInBoundedWrites(t *testing.T) {
	text := strings.Repeat("\x01€\xff\"😀<", 100_000)
	page := api.CommitList{Commits: []api.Commit{
		{Message: "short"}, {Author: api.Signature{Name: "a" + text}, Message: text}, {Committer: api.Signature{Email: "bc" + text}},
	}}
	var expected bytes.Buffer
	require.NoError(t, json.NewEncoder(&expected).Encode(page))
	var actual writeRecorder
	require.NoError(t, writeCommitsJSON(&actual, page, page.Commits))
	require.True(t, bytes.Equal(expected.Bytes(), actual.Bytes()))
	require.Less(t, actual.maxWriteBytes, 7*maxEncodedPartBytes)
}
