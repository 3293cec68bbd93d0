package auth

import (
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/api"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
)

var (
	testSecret = []byte("the secret of the test cluster")
	testTime   = time.UnixMilli(1_800_000_000_000)
)

func drawClaims(t *rapid.T) Claims {
	claims := Claims{
		Scope:     rapid.SampledFrom([]Scope{RepositoryScope, NamespaceScope}).Draw(t, "scope"),
		Access:    rapid.SampledFrom([]Access{ReadAccess, PushAccess, WriteAccess}).Draw(t, "access"),
		ID:        model.TokenID(rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "id")),
		Repo:      model.RepoID(rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "repo")),
		Subject:   strings.Repeat("n", rapid.IntRange(1, maxSubjectSize).Draw(t, "subject length")),
		ExpiresAt: testTime.UnixMilli() + rapid.Int64Range(1, MaxLifetime.Milliseconds()).Draw(t, "lifetime"),
	}
	if claims.Scope == NamespaceScope {
		claims.Repo = model.RepoID{}
	}
	if rapid.Bool().Draw(t, "is extended") {
		claims.Family = claims.ID.FamilyID()
		claims.Label = strings.Repeat("l", rapid.IntRange(0, api.MaxTokenLabelBytes).Draw(t, "label length"))
		for index := range rapid.IntRange(0, api.MaxReadRepoCount).Draw(t, "grant count") {
			claims.Grants = append(claims.Grants, NewGrant(strconv.Itoa(index), model.RepoID{byte(index)}))
		}
	}
	if rapid.Bool().Draw(t, "has push_refs") {
		claims.PushRefs = protocol.RefPatterns{}
		for range rapid.IntRange(0, api.MaxPushRefCount).Draw(t, "pattern count") {
			claims.PushRefs = append(claims.PushRefs, strings.Repeat("\u00a0", api.MaxPushRefsBytes/api.MaxPushRefCount/2))
		}
	}
	if rapid.Bool().Draw(t, "has further restrictions") {
		claims.PushGrants = claims.Grants
		for index := range rapid.IntRange(0, maxForkLimitCount).Draw(t, "fork limit count") {
			claims.addForkLimit(model.ForkCountLimit{Token: model.TokenID{1, byte(index)}, MaxForks: uint32(api.MaxMaxForks - index)})
		}
		for range rapid.IntRange(0, api.MaxReadNamespaceCount).Draw(t, "namespace count") {
			claims.ReadNamespaces = append(claims.ReadNamespaces, strings.Repeat("n", api.MaxReadNamespacesBytes/api.MaxReadNamespaceCount))
		}
	}
	return claims
}

func TestAuthority_Verify_returnsSignedClaimsUntilExpiry(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		expected := drawClaims(t)
		token := NewAuthority(testSecret).Sign(expected)
		require.Equal(t, token, url.QueryEscape(token))
		require.Equal(t, "/a/"+token[:len(tokenPrefixes[0])]+"REDACTED/b", RedactTokens("/a/"+token+"/b"))

		claims, err := NewAuthority(testSecret).Verify(token, time.UnixMilli(expected.ExpiresAt-1))
		require.NoError(t, err)
		require.Equal(t, expected, claims)
		_, err = NewAuthority(testSecret).Verify(token, time.UnixMilli(expected.ExpiresAt))
		require.ErrorContains(t, err, "expired")
		_, err = NewAuthority([]byte("another secret")).Verify(token, testTime)
		require.Equal(t, status.Unauthenticated, status.GetCode(err))
	})
}

func TestAuthority_Verify_bindsANamespaceTokenToItsCluster(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		authority, clusterID, expected := NewAuthority(testSecret), "issuer", drawClaims(t)
		authority.GetClusterID = func() string { return clusterID }
		expected.Scope, expected.Repo, expected.ClusterHash = NamespaceScope, model.RepoID{}, authority.GetClusterHash()
		token := authority.Sign(expected)
		claims, err := authority.Verify(token, testTime)
		require.NoError(t, err)
		require.Equal(t, expected, claims)
		for otherID, expectedCode := range map[string]status.Code{"other": status.Unauthenticated, "": status.Unavailable} {
			clusterID = otherID
			_, err = authority.Verify(token, testTime)
			require.Equal(t, expectedCode, status.GetCode(err))
		}
	})
}

func TestAuthority_Verify_rejectsEditedToken(t *testing.T) {
	authority := NewAuthority(testSecret)
	authority.GetClusterID = func() string { return "issuer" }
	propertytest.Check(t, func(t *rapid.T) {
		claims := drawClaims(t)
		if claims.Scope == NamespaceScope && rapid.Bool().Draw(t, "is bound") {
			claims.ClusterHash = authority.GetClusterHash()
		}
		token := rapid.SampledFrom([]string{authority.Sign(claims), DeriveAdminToken(testSecret)}).Draw(t, "token")
		start := rapid.IntRange(0, len(token)).Draw(t, "start")
		end := rapid.IntRange(start, len(token)).Draw(t, "end")
		edited := token[:start] + rapid.StringMatching(`[ -~]{0,4}`).Draw(t, "replacement") + token[end:]
		_, err := authority.Verify(edited, testTime)
		require.Equal(t, edited == token, err == nil)
	})
}

func TestAuthority_Verify_rejectsPayloadOfOtherFormat(t *testing.T) {
	authority := NewAuthority(testSecret)
	propertytest.Check(t, func(t *rapid.T) {
		token := authority.Sign(drawClaims(t))
		for _, prefix := range tokenPrefixes {
			if edited := prefix + token[len(prefix):]; edited != token {
				_, err := authority.Verify(edited, testTime)
				require.ErrorIs(t, err, ErrInvalidToken)
			}
		}
	})
}

func TestClaims_DeriveInitialClaims_expiresWithCaller(t *testing.T) {
	repository := &model.Repository{Name: "team/fork", CreatedAt: testTime.UnixMilli(), State: model.RepoState{ID: model.NewRepoID(7)}}
	admin := Claims{Scope: AdminScope, Access: WriteAccess}
	agent := Claims{Scope: RepositoryScope, Access: WriteAccess, ExpiresAt: repository.CreatedAt + 5}
	require.Equal(t, testTime.Add(DefaultLifetime).UnixMilli(), admin.DeriveInitialClaims(repository).ExpiresAt)
	require.Equal(t, agent.ExpiresAt, agent.DeriveInitialClaims(repository).ExpiresAt)
	require.Equal(t, model.ShardID(7), agent.DeriveInitialClaims(repository).ID.Shard())
}

func TestParseAuthorization(t *testing.T) {
	for header, expected := range map[string]string{
		"Bearer abc":         "abc",
		"bearer  abc ":       "abc",
		"Basic Z2l0OmFiYw==": "abc", // git:abc
		"Basic YWJjOg==":     "abc", // abc:
		"Basic !":            "",
		"Digest abc":         "",
		"":                   "",
	} {
		token, _ := ParseAuthorization(header)
		require.Equal(t, expected, token, header)
	}
}

func BenchmarkAuthority_Verify(b *testing.B) {
	authority := NewAuthority(testSecret)
	for name, limit := range map[string]model.ForkCountLimit{"unlimited": {}, "max_forks": {Token: model.TokenID{1}, MaxForks: api.DefaultMaxForks}} {
		claims := Claims{Scope: RepositoryScope, Access: WriteAccess, Subject: "evaluation/agent-12345", ExpiresAt: testTime.UnixMilli() + 1, Family: model.TokenID{2}}
		claims.ForkLimit = limit
		token := authority.Sign(claims)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				claims, err := authority.Verify(token, testTime)
				if err != nil || claims.Authorize(Push, claims.Subject) != nil || claims.NewTarget(claims.Subject).TokenFamily.IsZero() {
					b.Fatal(err)
				}
			}
		})
	}
}
