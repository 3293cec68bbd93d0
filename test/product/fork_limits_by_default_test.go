package product

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestMaxForks_limitsEveryWriteTokenOfARepositoryWithMaxBytesByDefault(t *testing.T) {
	const maxBytes, attemptCount = 1 << 20, api.DefaultMaxForks + 2
	f := startFixture(t)
	created := decodeJSON[api.Repository](t, f.requireStatus(201, f.AdminToken, "POST", "/v1/repos", api.CreateRequest{Name: "team/app", MaxBytes: maxBytes}))
	mintToken := func(maxForks *int64) string {
		request := api.TokenRequest{Repo: created.Name, Access: api.AccessWrite, MaxForks: maxForks}
		return decodeJSON[api.Token](t, f.requireStatus(201, f.AdminToken, "POST", "/v1/tokens", request)).Token
	}
	for name, test := range map[string]struct {
		token         string
		expectedCount int
	}{
		"created": {created.Token, api.DefaultMaxForks}, "minted": {mintToken(nil), api.DefaultMaxForks}, "raised": {mintToken(new(int64(api.MaxMaxForks))), attemptCount},
	} {
		forkCount, parent := 0, &api.Repository{Name: created.Name, Token: test.token}
		for index := range attemptCount {
			if f.tryFork(parent, api.ForkRequest{Name: fmt.Sprint("team/", name, index)}) != nil {
				forkCount++
			}
		}
		require.Equal(t, test.expectedCount, forkCount, name)
	}
	f.requireStatus(http.StatusCreated, f.AdminToken, "POST", "/v1/tokens", api.TokenRequest{Repo: created.Name, Access: api.AccessPush})
}

func TestMintToken_reportsTheMaxForksOfTheToken(t *testing.T) {
	f := startFixture(t)
	f.requireStatus(http.StatusCreated, f.AdminToken, "POST", "/v1/repos", api.CreateRequest{Name: "team/limited", MaxBytes: 1 << 20})
	f.requireStatus(http.StatusCreated, f.AdminToken, "POST", "/v1/repos", api.CreateRequest{Name: "team/unlimited"})
	for _, test := range []struct {
		request  api.TokenRequest
		expected *int64
	}{
		{api.TokenRequest{Repo: "team/limited", Access: api.AccessWrite}, new(int64(api.DefaultMaxForks))},
		{api.TokenRequest{Repo: "team/limited", Access: api.AccessWrite, MaxForks: new(int64(0))}, new(int64(0))},
		{api.TokenRequest{Repo: "team/limited", Access: api.AccessWrite, MaxForks: new(int64(100))}, new(int64(100))},
		{api.TokenRequest{Repo: "team/limited", Access: api.AccessPush}, nil},
		{api.TokenRequest{Repo: "team/unlimited", Access: api.AccessWrite}, nil},
	} {
		minted := decodeJSON[api.Token](t, f.requireStatus(http.StatusCreated, f.AdminToken, "POST", "/v1/tokens", test.request))
		require.Equal(t, test.expected, minted.MaxForks, "%+v", test.request)
	}
}
