package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// largeRecordBackend refuses a page that would exceed a frame if each record had 48 KiB.
type largeRecordBackend struct {
	shardapi.Backend
	records shardapi.Repositories
}

func (b largeRecordBackend) List(_ context.Context, request shardapi.ListRequest) (*shardapi.ListPage, error) {
	page := new(shardapi.ListPage)
	for _, record := range b.records {
		if record.Name > request.AfterName && len(page.Repositories) < request.Limit {
			page.Repositories = append(page.Repositories, record)
		}
	}
	if len(page.Repositories)*48<<10 > transport.MaxPayloadBytes {
		return nil, status.Errorf(status.LimitExceeded, "%d records exceed a frame", len(page.Repositories))
	}
	return page, nil
}

func TestListRecords_returnsAPageThatExceedsOneFrame(t *testing.T) {
	for _, recordCount := range []int{0, 2 * api.MaxPageSize, backupapi.MaxListedRecords + 1} {
		var backend largeRecordBackend
		for index := range recordCount {
			backend.records = append(backend.records, newTestRecord(fmt.Sprintf("a/%05d", index)))
		}
		message, err := (&backupapi.ListCall{Limit: backupapi.MaxListedRecords}).MarshalMsg(nil)
		require.NoError(t, err)
		body := string(binary.BigEndian.AppendUint32(nil, uint32(len(message)))) + string(message)
		request, response := httptest.NewRequest(http.MethodPost, "/v1/backup/"+backupapi.ListOperation, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+adminToken)
		request.Header.Set("Content-Type", api.BackupMediaType+"; version="+strconv.Itoa(api.BackupCommandVersion))
		newTestServer(t, backend).ServeHTTP(response, request)
		require.Equal(t, http.StatusOK, response.Code, response.Body.String())
		var page shardapi.Repositories
		_, err = page.UnmarshalMsg(response.Body.Bytes())
		require.NoError(t, err)
		require.Len(t, page, min(recordCount, backupapi.MaxListedRecords))
		for index, record := range page {
			require.Equal(t, backend.records[index].Name, record.Name)
		}
	}
}
