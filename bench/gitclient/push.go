package gitclient

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
)

// ErrStale reports that Push sent nothing, because an advertised value differs from Update.Old.
var ErrStale = errors.New("stale old value")

var formatCapabilities = [...]string{object.SHA1: "object-format=sha1", object.SHA256: "object-format=sha256"}

// Update is a compare-and-swap of one ref. A zero Old creates the ref; a zero New deletes it.
type Update struct {
	Ref      string
	Old, New object.ID
}

// PushRequest is the body of a push.
type PushRequest struct {
	Updates  []Update
	IsAtomic bool
	// Format is that of the ids and of Pack. Advertisements must be in SHA-1, so SHA-256 suits only a first push.
	Format object.Format
	// Shallows is the client's shallow boundary.
	Shallows []object.ID
	// Pack is empty if every update is a deletion.
	Pack []byte
}

// RejectedError is a report with "ng" lines. Updates that it does not name were applied.
type RejectedError struct {
	// Reasons maps the name of each rejected ref to the server's reason.
	Reasons map[string]string
}

func (e *RejectedError) Error() string { return fmt.Sprintf("push rejected: %v", e.Reasons) }

// IsRejection reports whether err wraps a RejectedError.
func IsRejection(err error) bool {
	_, ok := errors.AsType[*RejectedError](err)
	return ok
}

// Push is `git push --force-with-lease`: it fails with ErrStale, without a POST, unless the
// advertisement has the old value of every update.
func (r Remote) Push(request PushRequest) error {
	return r.PushWith(func(refs Refs) (PushRequest, error) {
		for _, update := range request.Updates {
			if advertised := refs.Find(update.Ref); advertised != update.Old {
				return request, fmt.Errorf("%w: %s is %q, expected %q", ErrStale, update.Ref, advertised, update.Old)
			}
		}
		return request, nil
	})
}

// PushWith runs a push whose request build derives from the advertisement. Nothing is sent
// if build returns an error or a request without updates.
func (r Remote) PushWith(build func(Refs) (PushRequest, error)) error {
	c := beginCommand(r, receivePack)
	defer c.close()
	refs, err := c.readAdvertisement()
	if err != nil {
		return err
	}
	request, err := build(refs)
	if err != nil || len(request.Updates) == 0 {
		return err
	}
	c.body = append(c.appendUpdates(c.body[:0], &request), request.Pack...)
	if len(c.body) > postBufferSize {
		if err := c.postRequest([]byte(pktline.FlushPacket)); err != nil {
			return err
		}
	}
	if err := c.connect(); err != nil {
		return err
	}
	reasons, err := c.postUpdates(request.Updates)
	if err == nil && len(reasons) > 0 {
		return &RejectedError{Reasons: reasons}
	}
	return classifyWriteError(err)
}

func (c *command) appendUpdates(body []byte, request *PushRequest) []byte {
	body = appendIDLines(body, "shallow ", request.Shallows)
	for index, update := range request.Updates {
		line, start := pktline.Begin(body)
		line = append(request.Format.AppendHex(line, update.Old), ' ')
		line = appendStrings(request.Format.AppendHex(line, update.New), " ", update.Ref)
		if index == 0 {
			line = append(line, "\x00 report-status"...)
			if c.hasCapability("report-status-v2") {
				line = append(line, "-v2"...)
			}
			if request.IsAtomic {
				line = append(line, " atomic"...)
			}
			line = c.appendCapabilities(line, "side-band-64k", "quiet", formatCapabilities[request.Format])
		}
		body = pktline.End(line, start)
	}
	return pktline.AppendFlush(body)
}

// postUpdates sends c.body and returns the reason for each rejected ref.
func (c *command) postUpdates(updates []Update) (map[string]string, error) {
	if err := c.postRequest(c.body); err != nil {
		return nil, err
	}
	report := bytes.NewBuffer(c.body[:0])
	if _, err := c.copyData(report, c.hasCapability("side-band-64k")); err != nil {
		return nil, err
	}
	return parseReport(report.Bytes(), updates)
}

// parseReport requires one status line for each update, in order.
func parseReport(report []byte, updates []Update) (reasons map[string]string, err error) {
	_, unpack, rest, err := pktline.Cut(report)
	isValid := err == nil && hasPrefix(unpack, "unpack ")
	for _, update := range updates {
		var line []byte
		_, line, rest, _ = pktline.Cut(rest) // After an error, line matches no ref.
		refStatus, text, _ := strings.Cut(string(pktline.TrimNewline(line)), " ")
		name, reason, _ := strings.Cut(text, " ")
		isValid = isValid && name == update.Ref && (refStatus == "ng" || refStatus == "ok" && hasPrefix(unpack, "unpack ok"))
		rest = skipOptionLines(rest)
		if refStatus == "ng" {
			if reasons == nil {
				reasons = map[string]string{}
			}
			reasons[name] = reason
		}
	}
	if !isValid || string(rest) != pktline.FlushPacket {
		return nil, newProtocolError("invalid push report %.200q", report)
	}
	return reasons, nil
}

// skipOptionLines removes the lines that report-status-v2 adds to a status line.
func skipOptionLines(report []byte) []byte {
	for {
		_, line, rest, err := pktline.Cut(report)
		if err != nil || !hasPrefix(line, "option ") {
			return report
		}
		report = rest
	}
}
