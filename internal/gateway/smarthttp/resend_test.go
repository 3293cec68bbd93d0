package smarthttp

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func TestRequest_ClassifyPush_hidesOnlyTheFailureOfAPossibleCopy(t *testing.T) {
	newConnection := func(name, authorization string) *Connection {
		return &Connection{name: name, authorization: authorization, stamp: model.PushStamp{Repo: model.NewRepoID(1)}}
	}
	for name, test := range map[string]struct {
		push            Request
		isRefusalHidden bool
	}{
		"after its advertisement": {push: Request{AcceptsPushResult: true, Connection: newConnection("a/b", "token")}},
		"no Git client":           {push: Request{Connection: new(Connection)}},
		"new connection":          {push: Request{AcceptsPushResult: true, Connection: new(Connection)}, isRefusalHidden: true},
		"after another name":      {push: Request{AcceptsPushResult: true, Connection: newConnection("a/c", "token")}, isRefusalHidden: true},
		"after another token":     {push: Request{AcceptsPushResult: true, Connection: newConnection("a/b", "other")}, isRefusalHidden: true},
		"forwarded":               {push: Request{isForwarded: true, Connection: newConnection("a/b", "token")}, isRefusalHidden: true},
	} {
		push := test.push
		push.Operation, push.Name, push.authorization = Push, "a/b", "token"
		push.ClassifyPush()
		for _, code := range []status.Code{status.Overloaded, status.Unavailable, status.NotFound, status.Forbidden, status.Unauthenticated} {
			require.Equal(t, test.isRefusalHidden, status.GetCode(gitservice.ConvertRefusal(&push, status.Errorf(code, "reason"))) == status.OutcomeUnknown, "%s, %s", name, code)
		}
	}
}

func TestRequest_ClassifyPush_givesAnAdvertisementToOnePushAndItsProbe(t *testing.T) {
	connection := &Connection{name: "a/b", authorization: "token", stamp: model.PushStamp{Repo: model.NewRepoID(1)}}
	for index, contentLength := range []int64{4, -1, 100} {
		push := Request{Operation: Push, Name: "a/b", authorization: "token", AcceptsPushResult: true, Connection: connection, Input: gitservice.Input{Size: contentLength}}
		push.ClassifyPush()
		require.Equal(t, index == 2, push.mayBeResent)
	}
}

func TestMatchRoute_removesOnlyAValidStamp(t *testing.T) {
	stamp := model.PushStamp{Repo: model.NewRepoID(1), Seq: 12, Nonce: 0xab}
	text := stamp.String()
	for segment, isValid := range map[string]bool{
		text: true, "": false, text + "/x": false, text + "-1": false, text[2:]: false, "00" + text: false, model.PushStamp{}.String(): false,
		stamp.Repo.String() + "-012-ab": false, stamp.Repo.String() + "-18446744073709551616-ab": false,
	} {
		for method, suffix := range map[string]string{http.MethodGet: "/info/refs", http.MethodPost: "/git-receive-pack"} {
			path := "/a/b.git/~" + segment + suffix
			_, name, _ := MatchRoute(method, path, "service=git-receive-pack")
			require.Equal(t, isValid, name == "a/b", path)
			require.Equal(t, isValid, FindStamp(path) == stamp, path)
		}
	}
}
