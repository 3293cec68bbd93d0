package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// lfsBackend has a source with the objects numbered below objectCount, and a target with those below storedCount.
type lfsBackend struct {
	shardapi.Backend
	objectCount, storedCount uint32
}

func (b *lfsBackend) RequestContent(_ context.Context, _ shardapi.Target, requestURI string, input []byte) (_ *http.Response, err error) {
	var output []any
	switch requestURI {
	case "/lfs-pointers":
		var query actorapi.LFSPointersQuery
		err = json.Unmarshal(input, &query)
		for number := uint32(0); number < b.objectCount && len(output) < actorapi.LFSPointersPageSize; number++ {
			pointer := lfs.Pointer{Size: 1}
			if binary.BigEndian.PutUint32(pointer.OID[:], number); query.After == nil || number > binary.BigEndian.Uint32(query.After[:]) {
				output = append(output, pointer)
			}
		}
	case "/lfs-sizes":
		var oids []lfs.OID
		err = json.Unmarshal(input, &oids)
		for _, oid := range oids {
			output = append(output, map[bool]int{true: 1, false: -1}[binary.BigEndian.Uint32(oid[:]) < b.storedCount])
		}
	}
	body, _ := json.Marshal(output)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestMerge_limitCountsOnlyTheMissingLFSObjects(t *testing.T) {
	const storedCount = 2000
	backend := &lfsBackend{storedCount: storedCount}
	s, c, record := newTestServer(t, backend), &call{ctx: t.Context()}, new(model.Repository)
	request := shardapi.PushRequest{Landing: new(model.LandingOptions), Updates: make([]model.RefUpdate, 1)}
	for missingCount, expected := range map[uint32]status.Code{maxCopiedLFSObjects: status.Conflict, maxCopiedLFSObjects + 1: status.LimitExceeded} {
		backend.objectCount = storedCount + missingCount
		transfer, err := s.planLFSTransfer(c, record, mergeSource{}, &request)
		require.NoError(t, err)
		require.Len(t, transfer.stored, storedCount)
		_, err = s.pushWithLFSObjects(c, record, mergeSource{}, request, transfer, func(dryRun shardapi.PushRequest) (*model.PushResult, error) {
			require.Len(t, dryRun.Landing.CopiedLFSObjects, int(missingCount))
			return nil, status.Errorf(status.Conflict, "the merge has reached its dry run")
		})
		require.Equal(t, expected, status.GetCode(err))
	}
}
