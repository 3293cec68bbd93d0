package gateway

import (
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestDecodeJSON_refusesBlankAndRepeatedFields(t *testing.T) {
	for requestType, strictFields := range map[reflect.Type]string{
		reflect.TypeFor[api.CreateRequest]():            "ttl_seconds max_bytes deny_force_push access default_branch object_format",
		reflect.TypeFor[api.ForkRequest]():              "ttl_seconds max_bytes deny_force_push read_only access ref commit",
		reflect.TypeFor[api.RestoreRequest]():           "ttl_seconds",
		reflect.TypeFor[api.TokenRequest]():             "ttl_seconds repo namespace access",
		reflect.TypeFor[api.MergeRequest]():             "source_repo branch strategy expected_tip",
		reflect.TypeFor[api.CommitRequest]():            "branch",
		reflect.TypeFor[api.GarbageCollectionRequest](): "prune",
		reflect.TypeFor[api.UpdateRequest]():            "",
		reflect.TypeFor[api.RefRequest]():               "target",
	} {
		decodeBody := func(format string, arguments ...any) error {
			return decodeJSON(fmt.Appendf(nil, format, arguments...), reflect.New(requestType).Interface())
		}
		for field := range strings.FieldsSeq(strictFields) {
			for _, name := range []string{field, strings.ToUpper(field), strings.ReplaceAll(field, "s", "ſ")} {
				require.ErrorContains(t, decodeBody(`{%q: null}`, name), "is empty or null", name)
				require.Error(t, decodeBody(`{%q: ""}`, name), name)
			}
		}
		require.ErrorContains(t, decodeBody(` null `), "expected an object")
		require.NoError(t, decodeBody(` `))
	}
	for _, body := range []string{
		`{"ttl_seconds": 60, "ttl_seconds": 0}`, `{"ttl_seconds": 60, "TTL_\u017feconds": 0}`, `{"read_only": true, "name": "a/b", "read_only": false}`,
		`{"labels": {"a": "1", "a": "2"}}`, `{"read_repos": ["a/b"], "read_repos": []}`,
	} {
		require.ErrorContains(t, decodeJSON([]byte(body), new(api.ForkRequest)), "is repeated", body)
	}
	require.ErrorContains(t, decodeJSON([]byte(`{"changes": [{"path": "a", "path": "b"}]}`), new(api.CommitRequest)), "is repeated")
	require.ErrorContains(t, decodeJSON([]byte(`{"expected_parent": null, "land": true}`), new(api.CommitRequest)), "is empty or null")
}

func TestDecodeJSON_acceptsBlankFieldsThatLiftNothing(t *testing.T) {
	var update api.UpdateRequest
	require.NoError(t, decodeJSON([]byte(`{"ttl_seconds": null, "read_only": null, "max_bytes": null, "labels": {"ref": "", "Ref": ""}}`), &update))
	require.Equal(t, api.UpdateRequest{Labels: api.Labels{"ref": "", "Ref": ""}}, update)
	require.NoError(t, decodeJSON([]byte(`{"expected_parent": null, "changes": [{"path": "a", "content": ""}, {"path": "b", "content": null, "delete": true}]}`), new(api.CommitRequest)))
	require.NoError(t, decodeJSON([]byte(`{"target": "main", "expected_id": null}`), new(api.RefRequest)))
}

func TestCheckQuery_refusesEmptyAndRepeatedParameters(t *testing.T) {
	for text, expected := range map[string]string{
		"ref=": "is empty", "namespace": "is empty", "label=a=b&label=": "is empty", "ref=a&ref=b": "is repeated", "Ref=a": "unknown",
		"label=a=b&label=c=d&cursor=&path=&prefix=": "",
	} {
		query, err := url.ParseQuery(text)
		require.NoError(t, err)
		if err = checkQuery(query, "ref namespace label cursor path prefix"); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected, text)
		}
	}
}

func TestCheckConditionHeaders_refusesEmptyAndRepeatedValues(t *testing.T) {
	for _, name := range []string{api.IdempotencyKeyHeader, api.RepositoryIDHeader} {
		require.NoError(t, checkConditionHeaders(http.Header{name: {"a"}}))
		require.Error(t, checkConditionHeaders(http.Header{name: {""}}))
		require.Error(t, checkConditionHeaders(http.Header{name: {"a", "b"}}))
	}
}
