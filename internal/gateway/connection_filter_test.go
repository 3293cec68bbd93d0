package gateway

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/gateway/admission"
)

func TestConnectionFilter_FilterRequest_decidesOnlyACompleteFirstGitRequest(t *testing.T) {
	const advertise = "GET /a/b.git/info/refs?service=git-upload-pack HTTP/1.1\r\nHost: h\r\n"
	for start, expected := range map[string]bool{
		advertise + "\r\n": true,
		advertise + "Authorization: Bearer x\r\n\r\n":   true,
		advertise + "Authorization: Basic eDp5\r\n\r\n": false,
		advertise:                                  false,
		advertise + "\r\n" + advertise + "\r\n":    false,
		"GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n": false,
		"GET abc": false,
		"":        false,
	} {
		refusal, isAdmitted := connectionFilter{admission.NewController("")}.FilterRequest([]byte(start))
		require.Nil(t, refusal)
		require.Equal(t, expected, isAdmitted, start)
	}
}

func TestEncodedRefusal_isTheResponseOfTheHandler(t *testing.T) {
	response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(encodedRefusal)), nil)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, []any{http.StatusTooManyRequests, retryAfterSeconds, true, refusalBody},
		[]any{response.StatusCode, response.Header.Get("Retry-After"), response.Close, body})
}
