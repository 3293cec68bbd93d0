package auth

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

func TestClaims_Authorize_grantsExactlyThePermissionsOfItsScopeAndAccess(t *testing.T) {
	permissions := map[string]Permission{"read": Read, "push": Push, "fork": Fork, "write": Write, "list": List, "manage": Manage, "administer": Administer}
	const managing, all = "fork list manage push read write", "administer fork list manage push read write"
	subjects := [...]string{"team/app", "team/app2", "shared/granted", "team2/app"}
	for _, test := range []struct {
		claims   Claims
		expected [len(subjects)]string
	}{
		{Claims{Scope: RepositoryScope, Access: ReadAccess, Subject: "team/app"}, [...]string{"read", "", "read", ""}},
		{Claims{Scope: RepositoryScope, Access: PushAccess, Subject: "team/app"}, [...]string{"push read", "", "read", ""}},
		{Claims{Scope: RepositoryScope, Access: WriteAccess, Subject: "team/app"}, [...]string{"fork push read write", "", "read", ""}},
		{Claims{Scope: NamespaceScope, Access: ReadAccess, Subject: "team"}, [...]string{"list read", "list read", "read", ""}},
		{Claims{Scope: NamespaceScope, Access: PushAccess, Subject: "team"}, [...]string{"list push read", "list push read", "read", ""}},
		{Claims{Scope: NamespaceScope, Access: WriteAccess, Subject: "team"}, [...]string{managing, managing, "fork read", ""}},
		{Claims{Scope: AdminScope, Access: WriteAccess}, [...]string{all, all, all, all}},
	} {
		test.claims.Grants = []Grant{NewGrant("shared/granted", model.RepoID{1})}
		for index, subject := range subjects {
			granted := slices.DeleteFunc(slices.Sorted(maps.Keys(permissions)), func(name string) bool {
				return test.claims.Authorize(permissions[name], subject) != nil
			})
			require.Equal(t, test.expected[index], strings.Join(granted, " "), "%+v on %s", test.claims, subject)
		}
		require.NoError(t, test.claims.AuthorizeForkName("team/fork"))
		require.Equal(t, test.claims.Scope == AdminScope, test.claims.AuthorizeForkName("team2/fork") == nil)
	}
}

func TestClaims_NewTarget_carriesEveryIDThatCanEndItsAccess(t *testing.T) {
	claims := Claims{
		Scope: RepositoryScope, Subject: "team/app", ID: model.TokenID{1}, Family: model.TokenID{2}, Repo: model.RepoID{3},
		Grants: []Grant{NewGrant("shared/granted", model.RepoID{4})}, ExpiresAt: 1000,
	}
	home := shardapi.Target{Name: "team/app", TokenID: claims.ID, TokenFamily: claims.Family, TokenRepo: claims.Repo, TokenExpiresAt: claims.ExpiresAt}
	require.Equal(t, home, claims.NewTarget("team/app"))
	granted := home
	granted.Name, granted.TokenRepo, granted.TokenRepository = "shared/granted", model.RepoID{4}, &home
	require.Equal(t, granted, claims.NewTarget("shared/granted"))
}

func TestClaims_DeriveInitialClaims_inheritsTheExpiryAndFamilyOfItsIssuer(t *testing.T) {
	issuer := Claims{Scope: NamespaceScope, Subject: "team", ID: model.NewTokenID(model.SystemShard), ExpiresAt: 1000}
	derived := issuer
	for generation := range byte(2) {
		id := model.RepoID{1, generation}
		derived = derived.DeriveInitialClaims(&model.Repository{Name: "team/app", State: model.RepoState{ID: id}, CreatedBy: derived.ID})
		require.Equal(t, Claims{
			Scope: RepositoryScope, Access: WriteAccess, ID: model.TokenID(id), Subject: "team/app", Repo: id, ExpiresAt: 1000, Family: issuer.ID.FamilyID(),
		}, derived)
	}
}

func TestClaims_getFormat_isExtendedForEachClaimThatTheFirstFormatLacks(t *testing.T) {
	for _, claims := range []Claims{{Access: PushAccess}, {Family: model.TokenID{1}}, {Label: "label"}, {Grants: []Grant{{}}}} {
		require.Equal(t, extendedFormat, claims.getFormat(), "%+v", claims)
	}
}

func TestClaims_Authorize_limitsMonitorTokensAndFurtherGrants(t *testing.T) {
	permissions := map[string]Permission{
		"read": Read, "push": Push, "fork": Fork, "write": Write, "list": List, "manage": Manage, "purge": ManageAllRefs, "administer": Administer,
	}
	pushGrants, namespaces := []Grant{NewGrant("shared/app", model.RepoID{1})}, []string{"shared"}
	for _, test := range []struct {
		claims                 Claims
		onGranted, onNeighbour string
	}{
		{Claims{Scope: MonitorScope, Access: ReadAccess}, "", ""},
		{Claims{Scope: RepositoryScope, Access: WriteAccess, Subject: "team/app", PushGrants: pushGrants}, "push read", ""},
		{Claims{Scope: NamespaceScope, Access: WriteAccess, Subject: "team", PushGrants: pushGrants}, "fork push read", ""},
		{Claims{Scope: NamespaceScope, Access: PushAccess, Subject: "team", ReadNamespaces: namespaces}, "list read", "list read"},
		{Claims{Scope: NamespaceScope, Access: WriteAccess, Subject: "team", ReadNamespaces: namespaces}, "fork list read", "fork list read"},
	} {
		for subject, expected := range map[string]string{"shared/app": test.onGranted, "shared/other": test.onNeighbour, "shared2/app": ""} {
			granted := slices.DeleteFunc(slices.Sorted(maps.Keys(permissions)), func(name string) bool {
				return test.claims.Authorize(permissions[name], subject) != nil
			})
			require.Equal(t, expected, strings.Join(granted, " "), "%+v on %s", test.claims, subject)
		}
		require.Equal(t, test.claims.Scope == MonitorScope, test.claims.CheckPermission(Monitor) == nil)
		require.Error(t, test.claims.CheckPermission(Administer))
		require.NoError(t, test.claims.CheckPermission(Authenticate))
	}
}

func TestClaims_getFormat_isRestrictedForEachClaimThatAnOlderNodeWouldIgnore(t *testing.T) {
	for _, claims := range []Claims{
		{Scope: MonitorScope}, {Scope: NamespaceScope, Family: model.TokenID{1}}, {PushGrants: []Grant{{}}},
		{ReadNamespaces: []string{"a"}}, {ForkLimit: model.ForkCountLimit{Token: model.TokenID{1}}},
	} {
		require.Equal(t, restrictedFormat, claims.getFormat(), "%+v", claims)
	}
}
