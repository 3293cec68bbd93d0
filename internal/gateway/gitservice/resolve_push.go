package gitservice

import (
	"context"
	"io"

	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// ResolvePush follows a ReceivePack of the same input, whose last attempt has no known outcome. If that attempt
// was applied, it sends the report of ReceivePack. Otherwise it sends nothing, and the attempt is never applied.
func (c *Call) ResolvePush(ctx context.Context, attempt model.Attempt, delivery Delivery, input Input, output Output) (isApplied bool, err error) {
	if err := c.enterQueue(ctx); err != nil {
		return false, err
	}
	encoded, isApplied, err := c.Backend.ResolvePush(ctx, c.Target, attempt)
	if c.Reservation.Leave(); err != nil || !isApplied {
		return false, err
	}
	result := new(model.PushResult)
	if len(encoded) > 0 { // An empty result accepts every update that the owner received.
		if _, err := result.UnmarshalMsg(encoded); err != nil {
			return true, status.Errorf(status.OutcomeUnknown, "the result of the attempt is not that of a push: %v", err)
		}
	}
	return true, (&pushExchange{exchange{c, output}, input, delivery}).reportCommittedResult(ctx, result)
}

// reportCommittedResult reads the commands, because result lacks those that the gateway has denied.
func (e *pushExchange) reportCommittedResult(ctx context.Context, result *model.PushResult) error {
	decoded, err := e.input.decodeBody()
	if err != nil {
		return err
	}
	defer decoded.release()
	received := e.Reservation.NewBuffer()
	defer received.Close()
	if err := skipToLargePack(io.TeeReader(decoded.reader, received), 0); err != nil {
		return admission.NewReadError(received.Size(), err)
	}
	if !e.discardBody(decoded.reader) {
		return status.Errorf(status.OutcomeUnknown, "the body of the push is incomplete")
	}
	commands, _, err := loadPush(ctx, &e.Reservation, received)
	if err != nil {
		return err
	}
	result, err = e.addDenials(e.newPushRequest(commands).Updates, result)
	return e.sendReport(ctx, commands, result, err)
}
