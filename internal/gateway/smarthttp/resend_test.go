package smarthttp

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func TestConnection_RecordRequest_hidesOnlyTheFailureOfAPossibleCopy(t *testing.T) {
	const git, marker = "git/2.39.5", " agent=git/2.39.5"
	own := Request{Operation: AdvertisePush, Name: "a/b", Authorization: "own"}
	otherToken := Request{Operation: AdvertisePush, Name: "a/b", Authorization: "other"}
	for name, test := range map[string]struct {
		previous                           []Request
		push                               Request
		capabilities                       string
		shallowCount                       int
		isRefusalHidden, isRejectionHidden bool
	}{
		"original":           {previous: []Request{own}, push: Request{UserAgent: git}, capabilities: marker},
		"without marker":     {push: Request{UserAgent: git}, shallowCount: 3},
		"libgit2":            {push: Request{UserAgent: "git/2.0 (libgit2 1.9.0)"}, capabilities: marker},
		"second connection":  {push: Request{UserAgent: git}, capabilities: marker, shallowCount: 3, isRefusalHidden: true, isRejectionHidden: true},
		"late marker":        {push: Request{UserAgent: git}, capabilities: marker, shallowCount: 100, isRefusalHidden: true, isRejectionHidden: true},
		"late command":       {push: Request{UserAgent: git}, shallowCount: 100, isRefusalHidden: true},
		"pooled connection":  {previous: []Request{own, otherToken}, push: Request{UserAgent: git}, capabilities: marker, isRefusalHidden: true},
		"forwarded":          {previous: []Request{own}, push: Request{IsForwarded: true}, isRefusalHidden: true},
		"unconfigured nginx": {push: Request{UserAgent: git, ClosesConnection: true}, capabilities: marker, isRefusalHidden: true},
	} {
		var connection Connection
		for _, request := range test.previous {
			connection.RecordRequest(&request)
		}
		id := strings.Repeat("1", 40)
		body := bytes.Repeat(pktline.AppendLine(nil, "shallow ", id), test.shallowCount)
		body = pktline.AppendFlush(pktline.AppendLine(body, id, " ", id, " refs/heads/a\x00 report-status", test.capabilities))
		push := test.push
		push.Operation, push.Name, push.Authorization, push.ContentLength, push.Body = Push, own.Name, own.Authorization, int64(len(body)), bytes.NewReader(body)
		connection.RecordRequest(&push)
		received, err := io.ReadAll(push.Body)
		require.NoError(t, err)
		require.Equal(t, body, received, name)

		for _, code := range []status.Code{status.Overloaded, status.Unavailable, status.NotFound, status.Forbidden, status.Unauthenticated} {
			require.Equal(t, test.isRefusalHidden, status.GetCode(push.ConvertRefusal(status.Errorf(code, "reason"))) == status.OutcomeUnknown, "%s, %s", name, code)
		}
		commands, _, err := parsePush(body)
		require.NoError(t, err)
		require.NoError(t, push.checkReport(commands, new(model.PushResult)), name)
		for _, result := range []model.PushResult{{UnpackError: "reason"}, {Rejections: []string{"", "reason"}}} {
			require.Equal(t, test.isRejectionHidden, status.GetCode(push.checkReport(commands, &result)) == status.OutcomeUnknown, name)
		}
		push.ContentLength = model.MaxSmallPushBytes + 1
		spoolErr := push.checkReport(commands, &model.PushResult{UnpackError: "reason"})
		require.Equal(t, test.isRefusalHidden, status.GetCode(spoolErr) == status.OutcomeUnknown, name)
	}
}
