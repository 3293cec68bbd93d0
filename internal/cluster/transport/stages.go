package transport

import (
	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/support/timeline"
)

// resultWithStages is a response or error followed by the stages that its handler recorded.
// Release 679e562 ignores them.
type resultWithStages struct {
	result msgp.Marshaler
	stages timeline.Stages
}

func attachStages(result msgp.Marshaler, stages timeline.Stages) msgp.Marshaler {
	if len(stages) == 0 {
		return result
	}
	return resultWithStages{result, stages}
}

func (r resultWithStages) MarshalMsg(output []byte) ([]byte, error) {
	output, err := r.result.MarshalMsg(output)
	if err != nil {
		return output, err
	}
	return r.stages.MarshalMsg(output)
}
