package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequests_expireAndReachEveryCachedMap(t *testing.T) {
	versions := []*Map{{}}
	for index := range int64(10) {
		current := versions[index]
		update := current.NewUpdate(nil, nil).AddRequests(Request{Key: [16]byte{byte(index)}, Time: index, ExpiresAt: index + 3})
		if index == 5 {
			update = current.NewEpoch()
		}
		versions = append(versions, current.Apply(update))
		newest := versions[index+1]
		for _, cached := range versions[:index+1] {
			require.Equal(t, newest.Requests, cached.Apply(newest.GetChanges(cached.Version)).Requests)
		}
	}
	require.Len(t, versions[10].Requests, 3)
}
