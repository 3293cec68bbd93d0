package transport

import (
	"io"
	"net/http"

	"github.com/tinylib/msgp/msgp"
)

// StreamHandler serves a stream request of another node. It returns an error only before
// it has started the response.
type StreamHandler func(http.ResponseWriter, *http.Request) error

func (h StreamHandler) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if err := h(w, request); err != nil {
		WriteError(w, err)
	}
}

// AbortStreamOnError breaks the connection, so that a truncated response is not taken as complete.
func AbortStreamOnError(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

// DecodeBody reads message from the body of a stream request.
func DecodeBody(request *http.Request, message msgp.Unmarshaler) error {
	body, err := io.ReadAll(io.LimitReader(request.Body, MaxPayloadBytes))
	if err == nil {
		_, err = message.UnmarshalMsg(body)
	}
	return err
}
