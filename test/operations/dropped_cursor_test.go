package operations

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestForceRecover_reportsADroppedCursorBeyondTheLastWrite(t *testing.T) {
	d := startDataLoss(t)
	name := d.createRepository("feed", d.rolledBackShard)
	d.pushCommit(name, 100)
	var refs api.RefList
	d.dropWrites(func() {
		d.pushCommit(name, 100)
		d.gateway.Call(http.MethodGet, "/v1/repos/"+name+"/refs", nil, &refs)
	})
	d.recoverAllShards()
	statusCode := d.gateway.Send(http.MethodHead, "/v1/repos/"+name+"/events?cursor="+url.QueryEscape(refs.EventCursor), nil).StatusCode
	require.Equal(t, http.StatusConflict, statusCode)
}
