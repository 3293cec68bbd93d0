package smarthttp

import (
	"bytes"
	"context"
	"errors"
	"io"
	"regexp"
	"slices"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

const pushResultType = "application/x-git-receive-pack-result"

var errPossibleCopy = status.Errorf(status.OutcomeUnknown,
	"this exact ref update was made recently, so %s; fetch, and push again if needed", protocol.PossibleCopyReason)

// usesLibcurl reports whether a User-Agent is that of git itself. libgit2, which sends "git/2.0 (...)",
// cannot read a close-delimited response.
var usesLibcurl = regexp.MustCompile(`^git/\d+\.\d+\.`).MatchString

// isProbe reports whether request is the flush packet that Git posts before a chunked push.
// Some versions send it without credentials, and it reads and changes nothing.
func isProbe(request *Request) bool {
	return request.Operation == Push && request.Authorization == "" && request.ContentLength == int64(len(pktline.FlushPacket))
}

func serveProbe(request *Request, response ResponseWriter) error {
	if body, err := io.ReadAll(request.Body); err != nil || string(body) != pktline.FlushPacket {
		return ErrNoCredentials
	}
	response.Begin(Header{ContentType: pushResultType})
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
	if err := e.reservation.Enter(ctx, e.Admission.Continuation); err != nil {
		return err
	}
	commands, rest, err := parsePush(body)
	if err != nil {
		return err
	}
	if len(commands.Updates) == 0 {
		e.response.Begin(Header{ContentType: pushResultType})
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
	// The actor recognizes the copy of a landing by its commits, and answers it with success. The owner checks only for a rewind.
	isOnlyLanding := len(commands.Updates) == 1 && protocol.IsLanding(commands.Updates[0])
	return &shardapi.PushRequest{
		Target: e.target, Updates: commands.Updates, Atomic: commands.Atomic, FromShallow: commands.FromShallow,
		AdmittedObjects: commands.AdmittedObjects, FollowsAdvertisement: !isOnlyLanding,
	}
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
	result, err = convertRejection(result, err)
	if errors.Is(err, errPossibleCopy) && commands.SideBand {
		return e.sendFatalError(err.Error())
	}
	if err != nil {
		return err
	}
	buffer := getBuffer()
	buffer.data = protocol.AppendPushReport(buffer.data, commands, result)
	// The report ends the command, and closing first saves packets.
	return e.sendBuffer(ctx, Header{ContentType: pushResultType, CloseConnection: true}, buffer)
}

// convertRejection turns an error that the content of a push caused into a report, because Git
// displays a report but not the body of a failed POST. For a possible copy it does the reverse.
func convertRejection(result *model.PushResult, err error) (*model.PushResult, error) {
	switch code := status.GetCode(err); {
	case code == status.Invalid || code == status.LimitExceeded:
		return &model.PushResult{UnpackError: err.Error()}, nil
	case err != nil:
		return nil, err
	case slices.Contains(result.Rejections, protocol.PossibleCopyReason):
		return nil, errPossibleCopy
	}
	return result, nil
}
