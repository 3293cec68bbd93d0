package gateway

import (
	"strings"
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

func TestDecodeJSON_refusesMoreElementsThanValidChangesFit(t *testing.T) {
	const count = 50_000
	for element, isRefused := range map[string]bool{`{}`: true, `null`: true, `0`: true, `{"path":"a","content":""}`: false, `{"path":"\\\"[,,,,,,,,,,,","delete":true}`: false} {
		var input api.CommitRequest
		err := decodeJSON([]byte(`{"changes":[`+strings.Repeat(element+",", count-1)+element+`]}`), &input)
		if isRefused {
			require.ErrorContains(t, err, "50000 array elements", element)
			require.Nil(t, input.Changes)
		} else {
			require.NoError(t, err, element)
			require.Len(t, input.Changes, count)
		}
	}
}
