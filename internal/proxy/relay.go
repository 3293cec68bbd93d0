package proxy

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/proxy/tunnel"
)

const (
	// A response is held back until it is complete, has maxHeldBytes, or has taken maxHoldTime.
	maxHeldBytes = 64 << 20
	maxHoldTime  = 2 * time.Second
)

var (
	errResponseChanged = errors.New("the repeated response differs from the part that the client has")
	hashSeed           = maphash.MakeSeed()
)

// relay gives a client one response, whichever transmission of its request completes it.
//
// What is held back can be replaced by any other response. What the client has can be continued only by a response
// that starts with the same bytes. So the client gets exactly the response of one transmission, apart from keepalives.
type relay struct {
	// isLFS selects the errors of Git LFS.
	isLFS bool
	// writer is nil if the response is only held.
	writer http.ResponseWriter
	isGit  bool
	// isPush allows an error as a side-band message, and closesConnection ends the client's connection.
	isPush, closesConnection bool
	slots                    *semaphore.Weighted
	// isUnpaced is set for a feed, and if the node has finished the response. A slow client then holds no slot.
	isUnpaced bool
	hasSlot   bool

	// head is that of the current transmission, or nil before it has arrived.
	head      *tunnel.ResponseHead
	startedAt time.Time
	held      spool
	// repeatedBytes of the current body have been compared with what the client has.
	repeatedBytes int64
	repeatedHash  maphash.Hash

	// sentHead is nil until the client has a part of the response.
	sentHead  *tunnel.ResponseHead
	sentBytes int64
	sentHash  maphash.Hash
}

func (r *relay) discardResponse() {
	r.head = nil
	r.held.reset()
}

func (r *relay) release() {
	r.held.reset()
	if r.hasSlot {
		r.slots.Release(1)
	}
}

func (r *relay) beginResponse(head *tunnel.ResponseHead) {
	r.held.reset()
	r.head, r.startedAt, r.repeatedBytes, r.isUnpaced = head, time.Now(), 0, false
	r.repeatedHash.SetSeed(hashSeed)
}

func (r *relay) addFrame(frame *tunnel.Frame) (err error) {
	if r.head == nil {
		return errors.New("the response has no head")
	}
	data, isKeepalive := frame.Data, false
	if r.writer == nil || r.head.StatusCode >= http.StatusBadRequest {
		_, err = r.held.Write(data)
		return err
	}
	if r.isGit && frame.IsFlushed {
		data, isKeepalive = bytes.CutSuffix(data, []byte(pktline.KeepalivePacket))
	}
	if data, err = r.skipSentBytes(data); err != nil || r.repeatedBytes < r.sentBytes {
		return err
	}
	if !r.hasSlot && !r.isUnpaced && !frame.IsLast && (r.held.getSize() >= maxHeldBytes || time.Since(r.startedAt) >= maxHoldTime) {
		r.hasSlot = r.slots.TryAcquire(1)
	}
	isUrgent := isKeepalive || frame.IsFlushed && !r.isGit
	if !r.hasSlot && !r.isUnpaced && !isUrgent {
		if _, err := r.held.writeOptional(data); err == nil { // Without room, the response advances at the pace of the client.
			return nil
		}
	}
	if err := r.sendHeldBytes(-1); err != nil {
		return err
	}
	if _, err = r.Write(data); err == nil && isKeepalive {
		_, err = io.WriteString(r.writer, pktline.KeepalivePacket)
	}
	if err == nil && isUrgent {
		err = http.NewResponseController(r.writer).Flush()
	}
	return err
}

// skipSentBytes returns the part of data that the client does not have.
func (r *relay) skipSentBytes(data []byte) ([]byte, error) {
	if r.sentHead != nil && !hasEqualRepresentation(r.head, r.sentHead) {
		return nil, errResponseChanged
	}
	count := min(int64(len(data)), r.sentBytes-r.repeatedBytes)
	if count == 0 {
		return data, nil
	}
	_, _ = r.repeatedHash.Write(data[:count]) // It never fails.
	if r.repeatedBytes += count; r.repeatedBytes == r.sentBytes && r.repeatedHash.Sum64() != r.sentHash.Sum64() {
		return nil, errResponseChanged
	}
	return data[count:], nil
}

// Write sends the next bytes of the body to the client.
func (r *relay) Write(data []byte) (int, error) {
	_, _ = r.sentHash.Write(data) // It never fails.
	r.sentBytes += int64(len(data))
	r.repeatedBytes = r.sentBytes
	return r.writer.Write(data)
}

// sendHeldBytes sends the head first if necessary. contentLength is negative if it is unknown.
func (r *relay) sendHeldBytes(contentLength int64) error {
	if r.sentHead == nil {
		r.sentHead = r.head
		r.sentHash.SetSeed(hashSeed)
		fields := make([]httpserver.Field, 0, len(r.head.Fields)+1)
		for _, field := range r.head.Fields {
			if field.Name != "Connection" && field.Name != tunnel.ReusableField && field.Name != tunnel.RefusalField {
				fields = append(fields, httpserver.Field(field))
			}
		}
		if r.closesConnection {
			fields = append(fields, httpserver.Field{Name: "Connection", Value: "close"})
		}
		httpserver.WriteHead(r.writer, r.head.StatusCode, contentLength, fields)
	}
	if r.held.getSize() == 0 {
		return nil
	}
	defer r.held.reset()
	if r.held.file == nil {
		_, err := r.Write(r.held.memory)
		return err
	}
	return copyInBlocks(r.held.newReader(), func(block []byte) error {
		_, err := r.Write(block)
		return err
	})
}

// copyInBlocks passes input to write in blocks that httpserver does not buffer again, so a slow client costs one block of memory.
func copyInBlocks(input io.Reader, write func([]byte) error) error {
	for block := make([]byte, 40<<10); ; {
		count, err := io.ReadFull(input, block)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return write(block[:count])
		}
		if err == nil {
			err = write(block)
		}
		if err != nil {
			return err
		}
	}
}

// finishResponse sends the rest of a response whose last frame has been added.
func (r *relay) finishResponse() error {
	if r.sentHead != nil && r.head.StatusCode != r.sentHead.StatusCode {
		return r.describeResponse()
	}
	if r.repeatedBytes < r.sentBytes || r.sentHead != nil && !hasEqualRepresentation(r.head, r.sentHead) {
		return errResponseChanged
	}
	return r.sendHeldBytes(r.held.getSize())
}

// describeResponse returns the held response as an error.
func (r *relay) describeResponse() error {
	const maxTextBytes = 1000
	text, _ := io.ReadAll(io.LimitReader(r.held.newReader(), maxTextBytes)) // The status suffices.
	return fmt.Errorf("HTTP %d: %s", r.head.StatusCode, strings.TrimSpace(string(text)))
}

// representationFields describe the body. The other fields describe one transmission.
var representationFields = []string{"Content-Length", "Content-Range", "Content-Type", "Content-Disposition", "ETag"}

// hasEqualRepresentation reports whether a client that has the head a can take the body of b.
func hasEqualRepresentation(a, b *tunnel.ResponseHead) bool {
	return a == b || a.StatusCode == b.StatusCode && !slices.ContainsFunc(representationFields, func(name string) bool { return findField(a, name) != findField(b, name) })
}

// getTransmissionStatus returns the status of head, or that of the refusal which it reports as an unknown outcome.
func getTransmissionStatus(head *tunnel.ResponseHead) int {
	if head.StatusCode == http.StatusGatewayTimeout {
		if statusCode, err := strconv.Atoi(findField(head, tunnel.RefusalField)); err == nil {
			return statusCode
		}
	}
	return head.StatusCode
}

func findField(head *tunnel.ResponseHead, name string) string {
	if index := slices.IndexFunc(head.Fields, func(field tunnel.Field) bool { return strings.EqualFold(field.Name, name) }); index >= 0 {
		return head.Fields[index].Value
	}
	return ""
}
