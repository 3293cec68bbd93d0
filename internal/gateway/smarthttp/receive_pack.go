package smarthttp

import (
	"bytes"
	"context"
	"errors"
	"io"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// PushResultType is the media type of the response to a push.
const PushResultType = "application/x-git-receive-pack-result"

// isProbe reports whether request is the flush packet that Git posts before a chunked push or fetch.
// Some versions send it without credentials, and it reads and changes nothing.
func isProbe(request *Request) bool {
	return (request.Operation == Push || request.Operation == Fetch) && request.Authorization == "" && request.ContentLength == int64(len(pktline.FlushPacket))
}

func serveProbe(request *Request, response ResponseWriter) error {
	body, err := io.ReadAll(request.Body)
	if status.GetCode(err) == status.Overloaded {
		return err
	}
	if err != nil || string(body) != pktline.FlushPacket {
		return ErrNoCredentials
	}
	header := Header{ContentType: PushResultType}
	if request.Operation == Fetch {
		header.ContentType = fetchResultType
	}
	response.Begin(header)
	return nil
}

func (e *exchange) servePush(ctx context.Context) error {
	decoded, err := e.request.decodeBody()
	if err != nil {
		return err
	}
	defer decoded.release()
	body, err := e.reservation.ReadBody(ctx, decoded.reader, decoded.size, model.MaxSmallPushBytes)
	if err != nil {
		return err
	}
	if len(body) > model.MaxSmallPushBytes {
		return e.serveLargePush(ctx, body, decoded.reader)
	}
	if err := e.confirmTokenKey(ctx); err != nil {
		return err
	}
	if err := e.reservation.Enter(ctx, e.Admission.Continuation); err != nil {
		return err
	}
	commands, rest, err := parsePush(body)
	if err != nil {
		return err
	}
	if len(commands.Updates) == 0 {
		e.response.Begin(Header{ContentType: PushResultType})
		return nil
	}
	if err := e.checkPushOptions(commands); err != nil {
		return e.sendReport(ctx, commands, nil, err)
	}
	request := e.newPushRequest(commands)
	if request.Pack, err = selectPack(commands, rest); err != nil {
		return e.sendReport(ctx, commands, nil, err)
	}
	result, err := e.Backend.Push(ctx, request)
	return e.sendReport(ctx, commands, result, err)
}

// parsePush returns the commands in body, and the bytes that follow them.
func parsePush(body []byte) (commands *protocol.PushRequest, rest []byte, err error) {
	unread := bytes.NewBuffer(body)
	commands, err = protocol.ReadPushRequest(unread)
	return commands, unread.Bytes(), err
}

func (e *exchange) newPushRequest(commands *protocol.PushRequest) *shardapi.PushRequest {
	request := &shardapi.PushRequest{
		Target: e.target, Updates: commands.Updates, Atomic: commands.Atomic, FromShallow: commands.FromShallow,
		AdmittedObjects: commands.AdmittedObjects, FollowsAdvertisement: true,
		Stamp: e.request.Stamp, ConnectionStamp: e.request.connectionStamp, MayBeResent: e.request.mayBeResent,
		IsBare: !e.request.mayBeResent && e.request.connectionStamp.IsZero(),
	}
	if e.isBesideRelease06eae7c() {
		e.request.decodeVersion4Echo(commands, request)
	} else {
		e.request.decodeEcho(commands, request)
	}
	return request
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

func (e *exchange) sendReport(ctx context.Context, commands *protocol.PushRequest, result *model.PushResult, err error) error {
	result, err = e.getReport(result, err)
	if errors.Is(err, errPossibleCopy) && commands.SideBand {
		return e.sendFatalError(err.Error())
	}
	if err != nil {
		return err
	}
	e.recordRejection(result)
	buffer := getBuffer()
	buffer.data = e.appendReport(buffer.data, commands, result)
	// The report ends the command, and closing first saves packets.
	return e.sendBuffer(ctx, Header{ContentType: PushResultType, CloseConnection: true}, buffer)
}

// getReport returns the result to report for a push that ended with result or err.
func (e *exchange) getReport(result *model.PushResult, err error) (*model.PushResult, error) {
	result, err = convertRejection(result, err)
	if err != nil {
		return nil, err
	}
	return result, e.request.checkReport(result)
}

// convertRejection turns an error that the content of a push caused into a report, because Git
// displays a report but not the body of a failed POST.
func convertRejection(result *model.PushResult, err error) (*model.PushResult, error) {
	if code := status.GetCode(err); code == status.Invalid || code == status.LimitExceeded {
		return &model.PushResult{UnpackError: err.Error()}, nil
	}
	return result, err
}
