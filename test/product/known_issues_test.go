package product

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestRepositoryToken_storesNoMoreThanItsQuota(t *testing.T) {
	const maxBytes, fileBytes = 4096, 512
	const forkCount = maxBytes/fileBytes + 1
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	repository, root := f.createWithReadme("team/app")
	f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/team/app", api.UpdateRequest{MaxBytes: new(int64(maxBytes))})
	acceptedCount := 0
	for index := range forkCount {
		name := fmt.Sprint("request-", index)
		response := f.sendRequest(repository.Token, "POST", "/v1/repos/team/app/forks", api.ForkRequest{Name: "team/" + name})
		if response.StatusCode == http.StatusCreated {
			commit := newCommitRequest("main", root, name, hex.EncodeToString(testcluster.GenerateBytes(1, fileBytes)))
			response = f.sendRequest(decodeJSON[api.Repository](t, response.Body).Token, "POST", "/v1/repos/team/"+name+"/commits", commit)
		}
		if response.StatusCode >= http.StatusBadRequest {
			require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode, "%s", response.Body)
			break
		}
		acceptedCount++
	}
	knownbug.ExpectFailure(t, "a write token multiplies its quota by forking", func(t require.TestingT) { require.Less(t, acceptedCount, forkCount) })
}
