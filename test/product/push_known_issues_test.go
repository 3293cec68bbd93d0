package product

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/support/knownbug"
)

// The mirror push of dulwich sends its HEAD, and deletes each advertised name that it lacks.
func TestKnownIssue_mirrorPushOfDulwichIsPartlyRejected(t *testing.T) {
	f := startFixture(t)
	_, tip := f.createWithReadme("team/app")
	zero := strings.Repeat("0", len(tip))
	body := pktline.AppendLine(nil, zero, " ", tip, " refs/heads/mirrored\x00report-status")
	body = pktline.AppendLine(body, zero, " ", tip, " HEAD")
	body = pktline.AppendFlush(pktline.AppendLine(body, tip, " ", zero, " .have"))
	body = append(body, new(gittest.PackBuilder).Encode()...)
	response, err := f.Nodes[0].TrySend(http.MethodPost, "/team/app.git/git-receive-pack", string(body), http.Header{"Content-Type": {"application/x-git-receive-pack-request"}})
	require.NoError(t, err)
	require.Contains(t, string(response.Body), "ok refs/heads/mirrored")
	for _, name := range []string{"HEAD", ".have"} {
		knownbug.ExpectFailure(t, "the mirror push of dulwich fails for "+name, func(t require.TestingT) { require.NotContains(t, string(response.Body), "ng "+name) })
	}
}
