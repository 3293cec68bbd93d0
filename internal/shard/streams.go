package shard

import (
	"io"
	"net/http"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/cluster/transport"
)

// streamHandler serves a stream request of another node. It returns an error only before
// it has started the response.
type streamHandler func(http.ResponseWriter, *http.Request) error

func (h streamHandler) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if err := h(w, request); err != nil {
		transport.WriteError(w, err)
	}
}

// abortStreamOnError breaks the connection, so that a truncated response is not taken as complete.
func abortStreamOnError(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

func decodeBody(request *http.Request, message msgp.Unmarshaler) error {
	body, err := io.ReadAll(io.LimitReader(request.Body, transport.MaxPayloadBytes))
	if err == nil {
		_, err = message.UnmarshalMsg(body)
	}
	return err
}
