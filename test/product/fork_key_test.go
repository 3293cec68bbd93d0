package product

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

// Most of the names are in another shard than the parent.
func TestFork_bindsItsIdempotencyKeyOnlyIfItSucceeds(t *testing.T) {
	const nameCount, path = 8, "/v1/repos/team/base/forks"
	f := startFixture(t)
	f.createWithReadme("team/base")
	for index := range nameCount {
		takenName, freeName := fmt.Sprint("team/taken-", index), fmt.Sprint("team/free-", index)
		sendFork := func(expectedStatus int, request api.ForkRequest) string {
			return string(f.requireStatus(expectedStatus, f.AdminToken, "POST", path, request, api.IdempotencyKeyHeader, takenName))
		}
		f.getNode(0).CreateRepository(takenName)
		for range 2 {
			require.Contains(t, sendFork(409, api.ForkRequest{Name: takenName}), "name_exists")
		}
		sendFork(400, api.ForkRequest{Name: freeName + "-x", Ref: "absent"})
		forkOnce := func() string {
			return decodeJSON[api.Repository](t, []byte(sendFork(201, api.ForkRequest{Name: freeName}))).ID
		}
		require.Equal(t, forkOnce(), forkOnce())
		require.Contains(t, sendFork(409, api.ForkRequest{Name: freeName + "-y"}), "Idempotency-Key")
	}
}
