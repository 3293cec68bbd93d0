package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/status"
)

func TestServeAuditedRoute_refusesChangesWhileLogIsBacklogged(t *testing.T) {
	server := &Server{config: Config{IsLogBacklogged: func() bool { return true }}}
	require.Equal(t, status.Unavailable, status.GetCode(server.serveAuditedRoute(&call{}, &route{method: http.MethodDelete})))
}
