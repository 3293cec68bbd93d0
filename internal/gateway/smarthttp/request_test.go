package smarthttp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMatchRoute(t *testing.T) {
	for _, test := range []struct {
		method, path, query string
		operation           Operation
		name                string
	}{
		{"GET", "/a/b.git/info/refs", "service=git-upload-pack", AdvertiseFetch, "a/b"},
		{"GET", "/a/b/info/refs", "service=git-receive-pack", AdvertisePush, "a/b"},
		{"GET", "/a/b.git/info/refs", "", DumbAdvertise, "a/b"},
		{"POST", "/a/b.git//git-upload-pack", "", Fetch, "a/b"},
		{"POST", "/a/b/git-receive-pack", "", Push, "a/b"},
		{"GET", "/v1/repos/info/refs", "service=git-upload-pack", AdvertiseFetch, "v1/repos"},
		{"GET", "/v1/repos/a/info/refs", "", 0, ""},
		{"GET", "/v1/repos/a/git-upload-pack", "", 0, ""},
	} {
		operation, name, ok := MatchRoute(test.method, test.path, test.query)
		require.Equal(t, []any{test.operation, test.name, test.name != ""}, []any{operation, name, ok}, test.path)
	}
}
