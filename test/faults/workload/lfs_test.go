package workload

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/gitclient"
)

func TestNewLFSFailure_isARefusalOnlyForOverload(t *testing.T) {
	for body, isRefusal := range map[string]bool{
		`{"message": "text", "reason": "overloaded"}`:      true,
		`{"message": "text", "reason": "unavailable"}`:     false,
		`{"message": "text", "reason": "outcome_unknown"}`: false,
		`{"message": "text"}`:                              false,
	} {
		require.Equal(t, isRefusal, gitclient.IsRefusal(newLFSFailure(http.StatusTooManyRequests, []byte(body))), body)
	}
}
