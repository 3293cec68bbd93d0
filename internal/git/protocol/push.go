package protocol

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// Limits on the part of a push that precedes the pack.
const (
	MaxPushCommands  = 100_000
	MaxPushHeadBytes = 24 << 20
)

// StaleReason rejects an update whose old id is not the ref's value. Git recognizes it and
// advises the user to pull.
const StaleReason = "fetch first"

// AtomicReason rejects the valid updates of an atomic push that has another rejection.
const AtomicReason = "atomic push failure"

// PossibleCopyReason replaces the result of every update of a push that may have been applied by
// an earlier transmission. It is not a rejection: the outcome is unknown.
const PossibleCopyReason = "an earlier copy may have been applied"

// HasRefsReason rejects an update that is valid only in a repository without refs.
const HasRefsReason = "the repository has refs"

// NonFastForwardReason rejects an update whose new commit does not descend from the branch.
const NonFastForwardReason = "non-fast-forward"

// CannotShareReason rejects a landing with a model.LandingOptions.ParentRef that needs a pack instead.
const CannotShareReason = "the layers of the parent cannot be shared"

// MissingBranchReason rejects a landing that may not create its branch.
const MissingBranchReason = "the branch does not exist"

const maxMessageBytes = 1000

// PushRequest is the part of a git-receive-pack request that precedes the pack.
type PushRequest struct {
	// Updates is empty for a probe. Its ref names are not validated, because an invalid
	// name rejects only its own command.
	Updates []model.RefUpdate
	// Format is inferred from the width of the ids.
	Format object.Format
	// FromShallow is set if the client sent shallow lines.
	FromShallow bool
	// The capabilities that the client requested.
	Atomic, ReportStatus, ReportsOptions, SideBand, Quiet, NamesAgent, NamesFormat bool

	// AdmittedObjects holds the ids of every AdmitObjectsOption. OptionError is set if one is malformed.
	AdmittedObjects []object.ID
	OptionError     error

	hasOptions bool
}

// ReadPushRequest reads the shallow lines, commands and push options of a push, and leaves
// body at the first byte of the pack. Unknown push options are ignored. A malformed request is
// status.Invalid and an oversized one status.LimitExceeded; other errors come from body.
func ReadPushRequest(body io.Reader) (*PushRequest, error) {
	limited := &io.LimitedReader{R: body, N: MaxPushHeadBytes}
	reader := pktline.NewReader(limited)
	request := &PushRequest{}
	err := readSection(reader, request.parseLine)
	if err == nil && request.hasOptions {
		err = readSection(reader, request.parseOption)
	}
	switch {
	case err == nil, errors.Is(err, io.EOF) && limited.N == MaxPushHeadBytes:
		return request, nil
	case limited.N == 0:
		return nil, status.Errorf(status.LimitExceeded, "push commands and options exceed %d bytes", MaxPushHeadBytes)
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return nil, status.Errorf(status.Invalid, "push request ends before its flush packet")
	case errors.Is(err, pktline.ErrMalformed):
		return nil, status.Errorf(status.Invalid, "push request: %v", err)
	}
	return nil, err
}

// readSection passes each line before the next flush packet to parseLine.
func readSection(reader *pktline.Reader, parseLine func([]byte) error) error {
	for {
		kind, payload, err := reader.ReadPacket()
		if err != nil || kind == pktline.Flush {
			return err
		}
		if err := parseLine(pktline.TrimNewline(payload)); err != nil {
			return err
		}
	}
}

func (r *PushRequest) parseLine(line []byte) error {
	if bytes.HasPrefix(line, []byte("shallow ")) {
		r.FromShallow = true
		return nil
	}
	if len(r.Updates) == MaxPushCommands {
		return status.Errorf(status.LimitExceeded, "push has more than %d commands", MaxPushCommands)
	}
	command, capabilities, _ := bytes.Cut(line, []byte{0})
	r.parseCapabilities(capabilities)
	oldText, rest := cutWord(command)
	newText, name := cutWord(rest)
	if len(r.Updates) == 0 && len(oldText) == 2*object.SHA256.Size() {
		r.Format = object.SHA256
	}
	oldID, oldErr := r.Format.ParseID(oldText)
	newID, newErr := r.Format.ParseID(newText)
	// The name must fit in a report line together with a reason.
	if oldErr != nil || newErr != nil || len(name) == 0 || len(name) > pktline.MaxPayload-2*maxMessageBytes {
		return status.Errorf(status.Invalid, "push command %.200q is not OLD NEW REF", command)
	}
	if len(r.Updates) == cap(r.Updates) {
		// append grows a large slice by a quarter, which allocates five times its final size.
		r.Updates = append(make([]model.RefUpdate, 0, max(2*len(r.Updates), 1)), r.Updates...)
	}
	r.Updates = append(r.Updates, model.RefUpdate{Name: string(name), Old: oldID, New: newID})
	return nil
}

func (r *PushRequest) parseCapabilities(capabilities []byte) {
	for len(capabilities) > 0 {
		var capability []byte
		capability, capabilities = cutWord(capabilities)
		switch string(capability) {
		case "atomic":
			r.Atomic = true
		case "report-status", ReportStatusV2:
			r.ReportStatus = true
			r.ReportsOptions = r.ReportsOptions || string(capability) == ReportStatusV2
		case "side-band-64k":
			r.SideBand = true
		case "quiet":
			r.Quiet = true
		case "push-options":
			r.hasOptions = true
		default:
			r.NamesAgent = r.NamesAgent || bytes.HasPrefix(capability, []byte("agent="))
			r.NamesFormat = r.NamesFormat || bytes.HasPrefix(capability, []byte("object-format="))
		}
	}
}

// cutWord splits text at its first space.
func cutWord(text []byte) (word, rest []byte) {
	if index := bytes.IndexByte(text, ' '); index >= 0 {
		return text[:index], text[index+1:]
	}
	return text, nil
}

// HasPack reports whether a pack follows the request, which is so unless it only deletes refs.
func (r *PushRequest) HasPack() bool {
	for index := range r.Updates {
		if !r.Updates[index].New.IsZero() {
			return true
		}
	}
	return false
}

// AppendPushReport appends the complete response body of request, including its final flush.
func AppendPushReport(buffer []byte, request *PushRequest, result *model.PushResult) []byte {
	if !request.SideBand {
		return appendStatusLines(buffer, request, result)
	}
	if reason, _, hasDetails := strings.Cut(result.UnpackError, "\n"); hasDetails {
		buffer = pktline.AppendBand(buffer, pktline.ProgressBand, []byte(result.UnpackError+"\n"))
		result = &model.PushResult{UnpackError: reason}
	}
	buffer = appendLandingHint(appendLandingMessages(buffer, request, result), request, result)
	var scratch [256]byte
	report := appendStatusLines(scratch[:0], request, result)
	return pktline.AppendFlush(pktline.AppendBand(buffer, pktline.DataBand, report))
}

// measureAcceptedReport returns the size of the status lines if every update is accepted.
func measureAcceptedReport(request *PushRequest) int {
	size := len("0000unpack ok\n0000")
	for index := range request.Updates {
		size += len("0000ok \n") + len(request.Updates[index].Name)
	}
	return size
}

func appendStatusLines(buffer []byte, request *PushRequest, result *model.PushResult) []byte {
	if !request.ReportStatus {
		return buffer
	}
	buffer = slices.Grow(buffer, measureAcceptedReport(request))
	if result.UnpackError == "" {
		buffer = pktline.AppendLine(buffer, "unpack ok")
	} else {
		buffer = pktline.AppendLine(buffer, "unpack ", formatMessage(result.UnpackError))
	}
	for index := range request.Updates {
		switch name := request.Updates[index].Name; {
		case result.UnpackError != "":
			buffer = pktline.AppendLine(buffer, "ng ", name, " unpacker error")
		case index < len(result.Rejections) && result.Rejections[index] != "":
			buffer = pktline.AppendLine(buffer, "ng ", name, " ", formatMessage(result.Rejections[index]))
		default:
			buffer = pktline.AppendLine(buffer, "ok ", name)
			if request.ReportsOptions {
				buffer = appendLandingOptions(buffer, result.Landings, index)
			}
		}
	}
	return pktline.AppendFlush(buffer)
}

// AppendFetchError appends an ERR packet, which ends a fetch before its pack.
func AppendFetchError(buffer []byte, message string) []byte {
	return pktline.AppendLine(buffer, "ERR ", formatMessage(message))
}

// ParseFetchError returns the message of a response that AppendFetchError has built, and "" for any other.
func ParseFetchError(response []byte) string {
	message, found := bytes.CutPrefix(response[min(len(response), len(pktline.FlushPacket)):], []byte("ERR "))
	if !found {
		return ""
	}
	return string(bytes.TrimSpace(message))
}

// formatMessage returns message as one line of bounded length.
func formatMessage(message string) string {
	return strings.ReplaceAll(message[:min(len(message), maxMessageBytes)], "\n", " ")
}
