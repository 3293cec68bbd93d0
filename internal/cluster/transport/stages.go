package transport

import (
	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/support/timeline"
)

// resultWithSpans is a response or error followed by the stages that its handler recorded.
// Release 679e562 ignores them.
type resultWithSpans struct {
	result msgp.Marshaler
	spans  timeline.Spans
}

func attachSpans(result msgp.Marshaler, spans timeline.Spans) msgp.Marshaler {
	if len(spans) == 0 {
		return result
	}
	return resultWithSpans{result, spans}
}

func (r resultWithSpans) MarshalMsg(output []byte) ([]byte, error) {
	output, err := r.result.MarshalMsg(output)
	if err != nil {
		return output, err
	}
	return r.spans.MarshalMsg(output)
}
