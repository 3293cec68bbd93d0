package protocol

import (
	"io"
	"slices"
	"strings"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
)

// RefListing is the answer to the v2 command ls-refs.
type RefListing struct {
	request       *UploadRequest
	refs          Refs
	defaultBranch string
	// prefixes are sorted, and none is a prefix of another.
	prefixes []string
	// overlongNames is sorted. The request names these refs in full, so they get no alias.
	overlongNames []string
}

// NewRefListing modifies request.RefPrefixes.
func NewRefListing(request *UploadRequest, refs Refs, defaultBranch string) RefListing {
	var overlongNames []string
	for index, prefix := range request.RefPrefixes {
		if isOverlongRefName(prefix) {
			overlongNames = append(overlongNames, prefix)
		}
		// An alias starts like its ref. The protocol allows a listing to have further refs.
		if len(prefix) > maxAliasPrefixBytes {
			request.RefPrefixes[index], _, _ = strings.Cut(prefix, aliasSeparator)
		}
	}
	slices.Sort(overlongNames)
	return RefListing{request, refs, defaultBranch, removeCoveredPrefixes(request.RefPrefixes), overlongNames}
}

// HasMoreRefsThan reports whether the listing exceeds maxCount refs, without HEAD.
func (l RefListing) HasMoreRefsThan(maxCount int) bool {
	count := 0
	for _, prefix := range l.prefixes {
		for range l.refs.Iterate(prefix) {
			count++
			if count > maxCount {
				return true
			}
		}
	}
	return false
}

// AppendTo appends the listing to buffer. After each ref, it continues with the buffer that afterRef returns.
func (l RefListing) AppendTo(buffer []byte, afterRef func(buffer []byte) ([]byte, error)) (_ []byte, err error) {
	if slices.ContainsFunc(l.prefixes, func(prefix string) bool { return strings.HasPrefix("HEAD", prefix) }) {
		buffer = l.appendHead(buffer)
	}
	appendListedRef := func(ref model.Ref) bool { // The body of a range loop would be allocated for each prefix.
		ref.Name = l.getListedName(ref.Name)
		buffer, err = afterRef(l.appendRef(buffer, &ref, ""))
		return err == nil
	}
	for _, prefix := range l.prefixes {
		if l.refs.Iterate(prefix)(appendListedRef); err != nil {
			return nil, err
		}
	}
	return pktline.AppendFlush(buffer), nil
}

func (l RefListing) getListedName(name string) string {
	if _, isRequested := slices.BinarySearch(l.overlongNames, name); isRequested {
		return name
	}
	return GetFetchedName(l.refs, name)
}

// WriteChunks sends a long listing.
func (l RefListing) WriteChunks(output io.Writer) error {
	rest, err := l.AppendTo(nil, func(buffer []byte) ([]byte, error) { return flushFullChunk(output, buffer) })
	if err == nil {
		_, err = output.Write(rest)
	}
	return err
}

func (l RefListing) appendHead(buffer []byte) []byte {
	target := BranchPrefix + l.defaultBranch
	branch, exists := l.refs.Find(target)
	if !l.request.Symrefs {
		target = ""
	}
	switch {
	case exists:
		return l.appendRef(buffer, &model.Ref{Name: "HEAD", ID: branch.ID}, l.getListedName(target))
	case l.request.Unborn && l.request.Symrefs:
		return l.appendRef(buffer, &model.Ref{Name: "HEAD"}, target)
	}
	return buffer
}

func (l RefListing) appendRef(buffer []byte, ref *model.Ref, symrefTarget string) []byte {
	buffer, start := pktline.Begin(buffer)
	if ref.ID.IsZero() {
		buffer = append(buffer, "unborn"...)
	} else {
		buffer = l.request.Format.AppendHex(buffer, ref.ID)
	}
	buffer = append(append(buffer, ' '), ref.Name...)
	if symrefTarget != "" {
		buffer = append(append(buffer, " symref-target:"...), symrefTarget...)
	}
	if l.request.Peel && !ref.Peeled.IsZero() {
		buffer = l.request.Format.AppendHex(append(buffer, " peeled:"...), ref.Peeled)
	}
	return pktline.EndLine(buffer, start)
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
