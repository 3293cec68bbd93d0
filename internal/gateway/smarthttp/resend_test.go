package smarthttp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/status"
)

func TestRequest_DetectProxy_hidesOnlyTheFailureOfAPossibleCopy(t *testing.T) {
	for name, test := range map[string]struct {
		push            Request
		isRefusalHidden bool
	}{
		"direct":             {push: Request{UserAgent: "git/2.39.5"}},
		"libgit2":            {push: Request{UserAgent: "git/2.0 (libgit2 1.9.0)", ClosesConnection: true}},
		"forwarded":          {push: Request{IsForwarded: true}, isRefusalHidden: true},
		"JGit":               {push: Request{UserAgent: "JGit/4.11.9"}, isRefusalHidden: true},
		"unconfigured nginx": {push: Request{UserAgent: "git/2.39.5", ClosesConnection: true}, isRefusalHidden: true},
	} {
		push := test.push
		push.Operation, push.Authorization = Push, "token"
		push.DetectProxy()
		for _, code := range []status.Code{status.Overloaded, status.Unavailable, status.NotFound, status.Forbidden, status.Unauthenticated} {
			require.Equal(t, test.isRefusalHidden, status.GetCode(push.ConvertRefusal(status.Errorf(code, "reason"))) == status.OutcomeUnknown, "%s, %s", name, code)
		}
		require.NoError(t, push.checkReport(new(model.PushResult)), name)
		for _, result := range []model.PushResult{{UnpackError: "reason"}, {Rejections: []string{"", "reason"}}} {
			require.NoError(t, push.checkReport(&result), name)
		}
		push.ContentLength = model.MaxSmallPushBytes + 1
		spoolErr := push.checkReport(&model.PushResult{UnpackError: "reason"})
		require.Equal(t, test.isRefusalHidden, status.GetCode(spoolErr) == status.OutcomeUnknown, name)
	}
}

func TestRequest_checkReport_keepsTheRejectionOfTheFirstTransmissionOfJGit(t *testing.T) {
	push := Request{Operation: Push, UserAgent: "JGit/4.11.9", Authorization: "Basic Z2l0OnRva2Vu", ContentLength: model.MaxSmallPushBytes + 1}
	push.DetectProxy()
	require.True(t, push.IsForwarded, "JGit resends an additional Authorization header with the scheme Basic too")
	knownbug.ExpectFailure(t, "JGit gets an unknown outcome for an exceeded quota", func(t require.TestingT) {
		require.NoError(t, push.checkReport(&model.PushResult{UnpackError: "quota exceeded"}))
	})
}
