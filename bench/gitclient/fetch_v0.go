package gitclient

import (
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
)

// negotiateVersion0 leaves the connection at the start of the pack.
func (f *fetch) negotiateVersion0() error {
	f.body = f.appendWants(f.body[:0])
	wantsLength := len(f.body)
	if f.Depth > 0 {
		if err := f.postVersion0(); err != nil {
			return err
		}
	}
	haves := f.Haves
	// Git waits for acknowledgments only after a full batch.
	if len(haves) == MaxHaves {
		f.body = pktline.AppendFlush(appendIDLines(f.body, "have ", haves))
		if err := f.postVersion0(); err != nil {
			return err
		}
		isReady, err := f.readAcknowledgments()
		if err != nil {
			return err
		}
		if isReady && f.hasCapability("no-done") {
			_, err = f.readAcknowledgments()
			return err
		}
		haves = f.common
	}
	f.body = pktline.AppendLine(appendIDLines(f.body[:wantsLength], "have ", haves), "done")
	if err := f.postVersion0(); err != nil {
		return err
	}
	_, err := f.readAcknowledgments()
	return err
}

// appendWants appends the section that starts every v0 request.
func (f *fetch) appendWants(body []byte) []byte {
	body, start := pktline.Begin(body)
	body = object.SHA1.AppendHex(append(body, "want "...), f.Wants[0])
	body = f.appendCapabilities(body, "multi_ack_detailed", "no-done", "side-band-64k", "thin-pack",
		"no-progress", "include-tag", "ofs-delta", "deepen-since", "deepen-not")
	if f.Filter != "" {
		body = append(body, " filter"...)
	}
	body = appendIDLines(pktline.EndLine(body, start), "want ", f.Wants[1:])
	return pktline.AppendFlush(f.appendLimits(body))
}

func (f *fetch) postVersion0() error {
	if err := f.postRequest(f.body); err != nil || f.Depth == 0 {
		return err
	}
	return f.readShallows()
}

// readAcknowledgments reads up to a NAK or a final ACK.
func (f *fetch) readAcknowledgments() (isReady bool, err error) {
	for {
		line, err := f.readLine()
		if err != nil || string(line) == "NAK" {
			return isReady, err
		}
		state, err := f.parseAcknowledgment(line)
		if err != nil || len(state) == 0 {
			return isReady, err
		}
		isReady = isReady || string(state) == "ready"
	}
}
