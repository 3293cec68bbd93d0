package gateway

import (
	"context"
	"net"

	"gitfleet/internal/bulk"
)

type connectionKey struct{}

// connectionWrapper is implemented by tls.Conn and by the connections and responses of fastpath.
type connectionWrapper interface{ NetConn() net.Conn }

// attachConnection is the http.Server.ConnContext that lets GetBulkSlot find the connection.
func attachConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, conn)
}

// GetBulkSlot implements bulk.Writer with the slot of the client's socket.
func (r *gitResponse) GetBulkSlot() *bulk.Slot {
	writer := r.ctx.Value(connectionKey{})
	if writer == nil {
		writer = r.ResponseWriter
	}
	for {
		wrapper, ok := writer.(connectionWrapper)
		if !ok {
			return bulk.FindSlot(writer)
		}
		writer = wrapper.NetConn()
	}
}
