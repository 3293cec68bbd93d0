package httpserver

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

func TestScannedHead_scanBytes_findsFieldsOfHeadInAnyFragments(t *testing.T) {
	const length, encoding, folded, bare = "content-LENGTH: 1\r\n", "Transfer-Encoding:x\r\n", " Content-Length: 1\r\n", "A: b\n"
	lines := rapid.SliceOfN(rapid.SampledFrom([]string{length, encoding, folded, bare, "X-Content-Length: 1\r\n", "A: Transfer-Encoding: x\r\n"}), 0, 5)
	propertytest.Check(t, func(t *rapid.T) {
		fields := lines.Draw(t, "fields")
		request := "\n\r\nPOST / HTTP/1.1\r\n" + strings.Join(fields, "") + "\r\n" + strings.Join(lines.Draw(t, "body"), "")
		var head scannedHead
		for fragment := range slices.Chunk([]byte(request), rapid.IntRange(1, 200).Draw(t, "fragmentBytes")) {
			head.scanBytes(fragment)
		}
		require.True(t, head.isComplete)
		for line, isFound := range map[string]bool{length: head.hasContentLength, encoding: head.hasTransferEncoding, folded: head.hasFoldedLine, bare: head.hasBareLineFeed} {
			require.Equal(t, slices.Contains(fields, line), isFound, line)
		}
	})
}

func TestServer_servesNoRequestAfterAmbiguousBody(t *testing.T) {
	const head = "POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n"
	runOnPlainAndTLS(t, Config{}, func(t *testing.T, server testServer) {
		for _, rest := range []string{
			"A: " + strings.Repeat("b", 2*inputBufferBytes) + "\r\nContent-Length: 0\r\n\r\n0\r\n\r\n",
			"Transfer-Encoding: identity\r\n\r\n0\r\n\r\n",
			"\r\n1\nx\r\n0\r\n\r\n", "\r\n1;a\nx\r\n0\r\n\r\n", "\r\n1\r\nxyz0\r\n\r\n", "\r\n0x0\r\n\r\n", "\r\n0\r\n",
		} {
			client := server.connectClient(formatRequest("/", "1") + head + rest + formatRequest("/", "2"))
			require.Equal(t, "200 1 <nil>", client.readResponse())
			require.NotContains(t, client.readResponse(), fmt.Sprint(nil), "%.80q", rest)
			client.requireClosed(t)
		}
	})
}
