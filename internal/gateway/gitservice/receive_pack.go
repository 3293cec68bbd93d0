package gitservice

import (
	"bytes"
	"context"
	"errors"

	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// pushExchange is one request of git-receive-pack.
type pushExchange struct {
	exchange
	input    Input
	delivery Delivery
}

// ReceivePack applies the push in input and sends its report. The caller passes an error through ConvertRefusal.
func (c *Call) ReceivePack(ctx context.Context, delivery Delivery, input Input, output Output) error {
	e := &pushExchange{exchange{c, output}, input, delivery}
	decoded, err := input.decodeBody()
	if err != nil {
		return err
	}
	defer decoded.release()
	body, err := e.Reservation.ReadBody(ctx, decoded.reader, decoded.size, model.MaxSmallPushBytes)
	if err != nil {
		return err
	}
	if len(body) > model.MaxSmallPushBytes {
		return e.serveLargePush(ctx, body, decoded.reader)
	}
	if err := e.finishInput(ctx); err != nil {
		return err
	}
	commands, rest, err := parsePush(body)
	if err != nil {
		return err
	}
	if len(commands.Updates) == 0 {
		e.output.Begin(0, false)
		return nil
	}
	if err := e.checkPushOptions(commands); err != nil {
		return e.sendReport(ctx, commands, nil, err)
	}
	request := e.newPushRequest(commands)
	if request.Pack, err = selectPack(commands, rest); err != nil {
		return e.sendReport(ctx, commands, nil, err)
	}
	result, err := e.pushAllowedUpdates(ctx, request)
	return e.sendReport(ctx, commands, result, err)
}

// parsePush returns the commands in body, and the bytes that follow them.
func parsePush(body []byte) (commands *protocol.PushRequest, rest []byte, err error) {
	unread := bytes.NewBuffer(body)
	commands, err = protocol.ReadPushRequest(unread)
	return commands, unread.Bytes(), err
}

func (e *pushExchange) newPushRequest(commands *protocol.PushRequest) *shardapi.PushRequest {
	request := &shardapi.PushRequest{
		Target: e.Target, Updates: commands.Updates, Atomic: commands.Atomic, FromShallow: commands.FromShallow,
		AdmittedObjects: commands.AdmittedObjects, FollowsAdvertisement: true,
	}
	e.delivery.IdentifyPush(commands, request)
	return request
}

// checkPushOptions fails if an option is malformed, or if the token may not use it.
func (c *Call) checkPushOptions(commands *protocol.PushRequest) error {
	if commands.OptionError != nil || len(commands.AdmittedObjects) == 0 {
		return commands.OptionError
	}
	if err := c.Claims.Authorize(auth.Manage, c.Subject); err != nil {
		// Invalid becomes a report, which Git displays.
		return status.Errorf(status.Invalid, "push option %s: %v", protocol.AdmitObjectsOption, err)
	}
	return nil
}

// selectPack returns the pack in rest, which is the part of the body after commands.
func selectPack(commands *protocol.PushRequest, rest []byte) ([]byte, error) {
	if !commands.HasPack() {
		return nil, nil
	}
	if len(rest) == 0 {
		return nil, status.Errorf(status.Invalid, "the push creates or updates a ref but contains no pack")
	}
	return rest, nil
}

func (e *pushExchange) sendReport(ctx context.Context, commands *protocol.PushRequest, result *model.PushResult, err error) error {
	result, err = e.getReport(result, err)
	if errors.Is(err, errPossibleCopy) && commands.SideBand {
		return e.sendFatalError(err.Error())
	}
	if err != nil {
		return err
	}
	e.recordRejection(result)
	buffer := getBuffer()
	buffer.data = protocol.AppendPushReport(buffer.data, commands, result)
	return e.sendBuffer(ctx, buffer, true)
}

// getReport returns the result to report for a push that ended with result or err.
func (e *pushExchange) getReport(result *model.PushResult, err error) (*model.PushResult, error) {
	result, err = convertRejection(result, err)
	if err != nil {
		return nil, err
	}
	return result, e.checkReport(result)
}

// convertRejection turns an error that the content of a push caused into a report, because Git
// displays a report but not the body of a failed POST.
func convertRejection(result *model.PushResult, err error) (*model.PushResult, error) {
	if code := status.GetCode(err); code == status.Invalid || code == status.LimitExceeded {
		return &model.PushResult{UnpackError: err.Error()}, nil
	}
	return result, err
}
