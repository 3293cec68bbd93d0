package protocol

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
)

// MaxUploadRequestBytes is the largest git-upload-pack request body after inflation.
const MaxUploadRequestBytes = 16 << 20

// InfiniteDepth is the depth that `git fetch --unshallow` requests.
const InfiniteDepth = math.MaxInt32

// Command is the operation of a git-upload-pack request.
type Command uint8

// The commands. A request that consists of a flush packet has NoCommand.
const (
	NoCommand Command = iota
	FetchCommand
	ListRefsCommand
)

// UploadRequest is a git-upload-pack request of either protocol version.
type UploadRequest struct {
	Command    Command
	ProtocolV2 bool
	Format     object.Format

	// Arguments of ListRefsCommand.
	RefPrefixes           []string
	Peel, Symrefs, Unborn bool

	// Arguments of FetchCommand. The id lists may contain duplicates.
	Wants, Haves, Shallows []object.ID
	Deepen                 Deepen
	Filter                 Filter
	Done, WaitForDone      bool

	// Capabilities of the client.
	MultiAck, NoDone, SideBand, ThinPack, OffsetDelta, IncludeTag, NoProgress bool
}

// Deepen describes the shallow boundary that a client asks for.
type Deepen struct {
	// Depth counts commits from the wants or, with Relative, from the client's boundary.
	// The protocol defines a depth of 0 as no request.
	Depth    int
	Relative bool
	// Since excludes the commits before this Unix time, if HasSince is set.
	Since    int64
	HasSince bool
	// Not excludes the commits reachable from these refs, whose names may be short.
	Not []string
}

// IsRequested reports whether the client asks for a new shallow boundary.
func (d *Deepen) IsRequested() bool { return d.Depth > 0 || d.HasSince || len(d.Not) > 0 }

// Parse replaces r with the request in body, reusing the capacity of its lists.
// The text of an error is meant for AppendFetchError.
func (r *UploadRequest) Parse(body []byte, format object.Format, protocolV2 bool) error {
	*r = UploadRequest{
		ProtocolV2: protocolV2, Format: format, SideBand: protocolV2,
		RefPrefixes: r.RefPrefixes[:0], Wants: r.Wants[:0], Haves: r.Haves[:0], Shallows: r.Shallows[:0],
	}
	inCapabilities, isTerminated := protocolV2, true
	for len(body) > 0 {
		kind, payload, rest, err := pktline.Cut(body)
		switch {
		case err != nil:
			return fmt.Errorf("upload-pack request: %w", err)
		case kind != pktline.Data:
			inCapabilities = false
		case inCapabilities:
			err = r.parseCapabilityV2(string(pktline.TrimNewline(payload)))
		case r.Command == ListRefsCommand:
			err = r.parseListRefsArgument(pktline.TrimNewline(payload))
		default:
			err = r.parseFetchArgument(pktline.TrimNewline(payload))
		}
		if err != nil {
			return err
		}
		body, isTerminated = rest, kind == pktline.Flush || (r.Done && !protocolV2)
	}
	if !isTerminated {
		return errors.New("upload-pack request ends before its flush packet")
	}
	return r.validate()
}

func (r *UploadRequest) validate() error {
	if r.Deepen.Depth > 0 && (r.Deepen.HasSince || len(r.Deepen.Not) > 0) {
		return errors.New("deepen cannot be combined with deepen-since or deepen-not")
	}
	if r.Command == NoCommand && len(r.Wants) > 0 {
		return errors.New("protocol v2 request has no command")
	}
	return nil
}

func (r *UploadRequest) parseCapabilityV2(line string) error {
	switch key, value, _ := strings.Cut(line, "="); {
	case line == "command=fetch":
		r.Command = FetchCommand
	case line == "command=ls-refs":
		r.Command = ListRefsCommand
	case key == "object-format":
		if value != r.Format.String() {
			return fmt.Errorf("object format %.20q differs from the repository's %s", value, r.Format)
		}
	case key != "agent" && key != "server-option" && key != "session-id":
		return fmt.Errorf("command or capability %.100q is not supported", line)
	}
	return nil
}

// IsListRefsRequest reports whether the body of a v2 request starts with the command ls-refs.
func IsListRefsRequest(body []byte) bool {
	_, line, _, _ := pktline.Cut(body) // A malformed packet has no line.
	return string(pktline.TrimNewline(line)) == "command=ls-refs"
}

func (r *UploadRequest) parseListRefsArgument(line []byte) error {
	switch keyword, value := cutWord(line); string(keyword) {
	case "ref-prefix":
		r.RefPrefixes = append(r.RefPrefixes, string(value))
	case "peel":
		r.Peel = true
	case "symrefs":
		r.Symrefs = true
	case "unborn":
		r.Unborn = true
	default:
		return fmt.Errorf("ls-refs argument %.100q is not supported", line)
	}
	return nil
}

func (r *UploadRequest) parseFetchArgument(line []byte) (err error) {
	switch keyword, value := cutWord(line); string(keyword) {
	case "have":
		r.Haves, err = r.appendID(r.Haves, value)
	case "want":
		if !r.ProtocolV2 {
			r.Command = FetchCommand
			value = r.cutCapabilitiesV0(value)
		}
		r.Wants, err = r.appendID(r.Wants, value)
	case "shallow":
		r.Shallows, err = r.appendID(r.Shallows, value)
	case "deepen":
		var depth int64
		depth, err = parseCount(keyword, value)
		r.Deepen.Depth = int(min(depth, InfiniteDepth))
	case "deepen-since":
		r.Deepen.HasSince = true
		r.Deepen.Since, err = parseCount(keyword, value)
	case "deepen-not":
		r.Deepen.Not = append(r.Deepen.Not, string(value))
	case "filter":
		r.Filter, err = parseFilter(string(value))
	case "done":
		r.Done = true
	default:
		if !r.setCapability(line) {
			err = fmt.Errorf("fetch argument %.100q is not supported", line)
		}
	}
	return err
}

// cutCapabilitiesV0 records the capabilities that follow the id of a want, and returns the id.
func (r *UploadRequest) cutCapabilitiesV0(value []byte) []byte {
	id, capabilities := cutWord(value)
	for len(capabilities) > 0 {
		var capability []byte
		capability, capabilities = cutWord(capabilities)
		r.setCapability(capability)
	}
	return id
}

// setCapability records a v0 capability or the v2 argument of the same name, if it is known.
func (r *UploadRequest) setCapability(name []byte) (known bool) {
	switch string(name) {
	case "multi_ack_detailed":
		r.MultiAck = true
	case "no-done":
		r.NoDone = true
	case "side-band-64k":
		r.SideBand = true
	case "thin-pack":
		r.ThinPack = true
	case "ofs-delta":
		r.OffsetDelta = true
	case "include-tag":
		r.IncludeTag = true
	case "no-progress":
		r.NoProgress = true
	case "deepen-relative":
		r.Deepen.Relative = true
	case "wait-for-done":
		r.WaitForDone = true
	default:
		return false
	}
	return true
}

func (r *UploadRequest) appendID(ids []object.ID, text []byte) ([]object.ID, error) {
	id, err := r.Format.ParseID(text)
	return append(ids, id), err
}

func parseCount(keyword, digits []byte) (int64, error) {
	count, err := strconv.ParseUint(string(digits), 10, 63)
	if err != nil {
		return 0, fmt.Errorf("%s value %.40q is not a non-negative integer", keyword, digits)
	}
	return int64(count), nil
}
