package uploadpack

import (
	"slices"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

// responseByteCost accounts for the memory of a response rather than for its CPU time.
const responseByteCost revwalk.Cost = 10

// IsListRefsRequest reports whether the body of a v2 request starts with the command ls-refs.
func IsListRefsRequest(body []byte) bool {
	_, line, _, _ := pktline.Cut(body) // A malformed packet has no line.
	return string(pktline.TrimNewline(line)) == "command=ls-refs"
}

// ServeListRefs answers a short and valid ls-refs request without a store. Any other request needs Serve.
func ServeListRefs(refs Refs, defaultBranch string, format object.Format, body []byte) (response []byte, isServed bool) {
	if len(body) > maxPooledRequestBytes {
		return nil, false
	}
	e := exchanges.Get().(*exchange)
	defer e.release()
	if e.request.Parse(body, format, true) != nil || e.request.Command != protocol.ListRefsCommand {
		return nil, false
	}
	e.Refs, e.DefaultBranch = refs, defaultBranch
	e.response.Prefix = make([]byte, 0, usualPrefixBytes)
	err := e.listRefs(func(revwalk.Cost) error { return nil })
	return e.response.Prefix, err == nil
}

// listRefs answers the v2 command ls-refs.
func (e *exchange) listRefs(spendCost func(revwalk.Cost) error) error {
	prefixes := removeCoveredPrefixes(e.request.RefPrefixes)
	if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix("HEAD", prefix) }) {
		e.appendHead()
	}
	for _, prefix := range prefixes {
		for ref := range e.Refs.Iterate(prefix) {
			previousSize := len(e.response.Prefix)
			e.appendRef(&ref, "")
			if err := spendCost(responseByteCost * revwalk.Cost(len(e.response.Prefix)-previousSize)); err != nil {
				return err
			}
		}
	}
	e.response.Prefix = pktline.AppendFlush(e.response.Prefix)
	return nil
}

// removeCoveredPrefixes returns sorted prefixes that match the same refs, each ref once.
func removeCoveredPrefixes(prefixes []string) []string {
	if len(prefixes) == 0 {
		return []string{""}
	}
	slices.Sort(prefixes)
	disjoint := prefixes[:1]
	for _, prefix := range prefixes[1:] {
		if !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}

func (e *exchange) appendHead() {
	target := protocol.BranchPrefix + e.DefaultBranch
	branch, exists := e.Refs.Find(target)
	if !e.request.Symrefs {
		target = ""
	}
	if exists {
		e.appendRef(&model.Ref{Name: "HEAD", ID: branch.ID}, target)
	} else if e.request.Unborn && e.request.Symrefs {
		e.appendRef(&model.Ref{Name: "HEAD"}, target)
	}
}

func (e *exchange) appendRef(ref *model.Ref, symrefTarget string) {
	buffer, start := pktline.Begin(e.response.Prefix)
	if ref.ID.IsZero() {
		buffer = append(buffer, "unborn"...)
	} else {
		buffer = e.request.Format.AppendHex(buffer, ref.ID)
	}
	buffer = append(append(buffer, ' '), ref.Name...)
	if symrefTarget != "" {
		buffer = append(append(buffer, " symref-target:"...), symrefTarget...)
	}
	if e.request.Peel && !ref.Peeled.IsZero() {
		buffer = e.request.Format.AppendHex(append(buffer, " peeled:"...), ref.Peeled)
	}
	e.response.Prefix = pktline.EndLine(buffer, start)
}
