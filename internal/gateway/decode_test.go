package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestDecodeJSON_surrogateEscapes(t *testing.T) {
	for text, expected := range map[string]string{`\ud83d\uDE00\u00e9`: "😀é", `\\udce9`: `\udce9`, `\ufffd`: "\ufffd"} {
		var change api.FileChange
		require.NoError(t, decodeJSON([]byte(`{"path": "`+text+`"}`), &change), text)
		require.Equal(t, expected, change.Path)
	}
	for _, text := range []string{`caf\udce9"}`, `\\\ud83d"}`, `\ud83d\u0041"}`, `\ude00\ud83d"}`, `\ud83d\ude00\ude00"}`, `\ud83d`} {
		require.ErrorContains(t, decodeJSON([]byte(`{"path": "`+text), new(api.FileChange)), "surrogate pair", text)
	}
}
