package gitclient

import (
	"bytes"
	"io"
	"slices"
	"strconv"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
)

// MaxHaves is the size of git's first batch of haves. This client sends no second batch.
const MaxHaves = 16

// FetchRequest is a single-branch `git clone` if it has no Haves, and otherwise `git fetch`.
type FetchRequest struct {
	// Ref is a full ref name or HEAD.
	Ref string
	// Wants, if set, replaces the advertised value of Ref, as in a fetch by object id.
	Wants []object.ID
	// Haves are the client's commits, newest first. Nothing is fetched if Ref is among them.
	Haves []object.ID
	// Shallows is the client's shallow boundary.
	Shallows []object.ID
	// Depth is --depth, or 0.
	Depth int
	// Filter is --filter, or empty.
	Filter string
	// Pack receives the pack.
	Pack io.Writer
}

// FetchResult describes the responses to a fetch. After an error it holds what was received.
type FetchResult struct {
	Refs Refs
	// Tip is the advertised value of the requested ref, or zero if the ref does not exist.
	Tip object.ID
	// Shallows are the commits that the server declared shallow.
	Shallows []object.ID
	// PackSize is 0 if there was nothing to fetch.
	PackSize int64
}

// fetch is the state of one fetch or clone.
type fetch struct {
	*command
	FetchRequest
	result FetchResult
	// common are the haves that the server acknowledged.
	common []object.ID
}

// Fetch runs a clone or a fetch. It checks the protocol, but not the content of the pack.
func (r Remote) Fetch(request FetchRequest) (FetchResult, error) {
	f := fetch{command: beginCommand(r, uploadPack), FetchRequest: request}
	defer f.close()
	err := f.runFetch()
	return f.result, err
}

func (f *fetch) runFetch() error {
	refs, err := f.readAdvertisement()
	if err == nil && f.isVersion2 {
		refs, err = f.listRefs(f.appendRefPrefixes(f.beginListRefs()))
	}
	if err != nil {
		return err
	}
	f.result.Refs, f.result.Tip = refs, refs.Find(f.Ref)
	if len(f.Wants) == 0 {
		if f.result.Tip.IsZero() || slices.Contains(f.Haves, f.result.Tip) {
			return nil
		}
		f.Wants = []object.ID{f.result.Tip}
	}
	f.Haves = f.Haves[:min(len(f.Haves), MaxHaves)]
	if f.isVersion2 {
		err = f.negotiateVersion2()
	} else {
		err = f.negotiateVersion0()
	}
	if err == nil {
		f.result.PackSize, err = f.copyData(f.Pack, f.isVersion2 || f.hasCapability("side-band-64k"))
	}
	return err
}

// appendLimits appends the lines that restrict history and objects, which both versions share.
func (f *fetch) appendLimits(body []byte) []byte {
	body = appendIDLines(body, "shallow ", f.Shallows)
	if f.Depth > 0 {
		body = pktline.AppendLine(body, "deepen ", strconv.Itoa(f.Depth))
	}
	if f.Filter != "" {
		body = pktline.AppendLine(body, "filter ", f.Filter)
	}
	return body
}

func (f *fetch) readShallows() error {
	f.result.Shallows = nil
	return f.readSection(func(line []byte) error {
		keyword, text, _ := bytes.Cut(line, []byte(" "))
		id, err := parseID(text)
		if string(keyword) == "shallow" {
			f.result.Shallows = append(f.result.Shallows, id)
		} else if string(keyword) != "unshallow" || !slices.Contains(f.Shallows, id) {
			return newProtocolError("unexpected line %.80q in the shallow list", line)
		}
		return err
	})
}

// parseAcknowledgment records "ACK ID [STATE]" and returns the state.
func (f *fetch) parseAcknowledgment(line []byte) (state []byte, err error) {
	rest, found := bytes.CutPrefix(line, []byte("ACK "))
	text, state, _ := bytes.Cut(rest, []byte(" "))
	id, err := parseID(text)
	if !found || err != nil || !slices.Contains(f.Haves, id) {
		return nil, newProtocolError("line %.80q does not acknowledge a have", line)
	}
	if !slices.Contains(f.common, id) {
		f.common = append(slices.Grow(f.common, len(f.Haves)-len(f.common)), id)
	}
	return state, nil
}
