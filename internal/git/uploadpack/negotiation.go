package uploadpack

import (
	"bytes"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pktline"
)

// negotiate writes what precedes the pack, or the whole response if this round has no pack.
func (e *exchange) negotiate() (sendsPack bool, err error) {
	if e.request.ProtocolV2 {
		return e.negotiateV2()
	}
	return e.negotiateV0()
}

// negotiateV0 writes the shallow list and the acknowledgments of a stateless v0 round.
func (e *exchange) negotiateV0() (sendsPack bool, err error) {
	wants, common := e.commits.Include, e.commits.Exclude
	if e.request.Deepen.IsRequested() {
		if err := e.deepenHistory(); err != nil {
			return false, err
		}
		e.response.Prefix = pktline.AppendFlush(e.response.Prefix)
	}
	if !e.request.Done && len(e.request.Haves) == 0 {
		return false, nil
	}
	sendsPack = e.request.Done
	if !e.request.Done && e.request.MultiAck {
		isReady, err := e.isReady(wants, common)
		if err != nil {
			return false, err
		}
		sendsPack = isReady && e.request.NoDone
		e.appendAcknowledgments(" common\n", sendsPack)
		if isReady {
			e.appendIDLine("ACK ", e.common[0], " ready\n")
		}
		e.appendLine("NAK")
		if !sendsPack {
			return false, nil
		}
	}
	if len(e.common) == 0 {
		e.appendLine("NAK")
	} else {
		e.appendIDLine("ACK ", e.common[0], "\n")
	}
	return sendsPack, nil
}

// ReplaceFinalNAK returns prefix, the response to the v0 request body, with an ACK of the zero id instead of a NAK that may
// follow an earlier round's ACK. That happens if a collection removes the acknowledged commits. Git rejects such a NAK,
// and ignores the id of a final ACK.
func ReplaceFinalNAK(prefix, body []byte, format object.Format) []byte {
	var e exchange
	before, after, hasNAK := bytes.Cut(prefix, pktline.AppendLine(nil, "NAK"))
	if !hasNAK || e.request.Parse(body, format, false) != nil || !e.request.Done || !e.request.MultiAck || len(e.request.Haves) == 0 {
		return prefix
	}
	e.appendIDLine("ACK ", object.ID{}, "\n")
	return slices.Concat(before, e.response.Prefix, after)
}

// negotiateV2 writes the sections of a v2 response up to the first byte of the pack.
func (e *exchange) negotiateV2() (sendsPack bool, err error) {
	if !e.request.Done {
		isReady, err := e.isReady(e.commits.Include, e.commits.Exclude)
		if err != nil {
			return false, err
		}
		e.appendLine("acknowledgments")
		e.appendAcknowledgments("\n", isReady)
		if len(e.common) == 0 {
			e.appendLine("NAK")
		}
		if !isReady {
			e.response.Prefix = pktline.AppendFlush(e.response.Prefix)
			return false, nil
		}
		e.appendLine("ready")
		e.response.Prefix = pktline.AppendDelimiter(e.response.Prefix)
	}
	if e.request.Deepen.IsRequested() {
		e.appendLine("shallow-info")
		if err := e.deepenHistory(); err != nil {
			return false, err
		}
		e.response.Prefix = pktline.AppendDelimiter(e.response.Prefix)
	}
	e.appendLine("packfile")
	return true, nil
}

// isReady reports whether every want reaches a common commit, which is when Git stops negotiating.
func (e *exchange) isReady(wants, common []odb.Location) (bool, error) {
	if len(e.common) == 0 || e.request.WaitForDone {
		return false, nil
	}
	if e.isKnownReady {
		return true, nil
	}
	return e.walker.AllReach(wants, common)
}

// appendAcknowledgments acknowledges the common commits. In the last round the client no
// longer uses them, so one is enough.
func (e *exchange) appendAcknowledgments(suffix string, isLastRound bool) {
	const maxLineBytes = 80
	common := e.common
	if isLastRound {
		common = common[:1]
	}
	e.response.Prefix = slices.Grow(e.response.Prefix, len(common)*maxLineBytes)
	for _, commit := range common {
		e.appendIDLine("ACK ", commit, suffix)
	}
}

func (e *exchange) appendLine(line string) {
	e.response.Prefix = pktline.AppendLine(e.response.Prefix, line)
}

func (e *exchange) appendIDLine(prefix string, id object.ID, suffix string) {
	buffer, start := pktline.Begin(e.response.Prefix)
	buffer = e.request.Format.AppendHex(append(buffer, prefix...), id)
	e.response.Prefix = pktline.End(append(buffer, suffix...), start)
}
