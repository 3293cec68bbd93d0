package protocol

import (
	"slices"
	"strconv"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
)

// The names of the smart HTTP services.
const (
	UploadPackService  = "git-upload-pack"
	ReceivePackService = "git-receive-pack"
)

// ReportStatusV2 is a capability of a push. Its report is that of "report-status" unless a ref is rewritten.
const ReportStatusV2 = "report-status-v2"

const (
	uploadPackCapabilities = "multi_ack_detailed no-done thin-pack side-band-64k ofs-delta shallow " +
		"deepen-since deepen-not deepen-relative no-progress include-tag filter " +
		"allow-tip-sha1-in-want allow-reachable-sha1-in-want"
	receivePackCapabilities = "report-status " + ReportStatusV2 + " delete-refs side-band-64k quiet atomic ofs-delta push-options"
)

// These sizes only preallocate a buffer.
const capabilityBytes, typicalLineBytes = 400, 72

// advertisementEncoder writes v0 ref lines, the first of which carries the capabilities.
type advertisementEncoder struct {
	buffer []byte
	format object.Format
	// capabilities is empty once the first line is written.
	capabilities string
	headTarget   string
	// peelsTags adds the target of each annotated tag.
	peelsTags    bool
	numbersHaves bool
	// fetchedRefs is nil for a push, whose advertisement has no aliases.
	fetchedRefs Refs
}

func (e *advertisementEncoder) appendRef(ref *model.Ref) {
	name := ref.Name
	if e.fetchedRefs != nil {
		name = GetFetchedName(e.fetchedRefs, name)
	}
	e.appendLine(ref.ID, name, "")
	if e.peelsTags && !ref.Peeled.IsZero() {
		e.appendLine(ref.Peeled, name, "^{}")
	}
}

func (e *advertisementEncoder) appendLine(id object.ID, name, suffix string) {
	buffer, start := pktline.Begin(e.buffer)
	buffer = append(e.format.AppendHex(buffer, id), ' ')
	buffer = append(append(buffer, name...), suffix...)
	if e.capabilities != "" {
		buffer = append(buffer, 0)
		// libgit2 1.9 fails if object-format is the last capability.
		buffer = append(append(append(buffer, "object-format="...), e.format.String()...), ' ')
		buffer = append(buffer, e.capabilities...)
		if e.headTarget != "" {
			buffer = append(append(buffer, " symref=HEAD:"...), e.headTarget...)
		}
		e.capabilities = ""
	}
	e.buffer = pktline.EndLine(buffer, start)
}

func (e *advertisementEncoder) finish(haves []object.ID) []byte {
	for index, id := range haves {
		suffix := ""
		if e.numbersHaves {
			suffix = strconv.Itoa(index)
		}
		e.appendLine(id, ".have", suffix)
	}
	if e.capabilities != "" {
		e.appendLine(object.ID{}, "capabilities", "^{}")
	}
	return pktline.AppendFlush(e.buffer)
}

func appendServiceHeader(buffer []byte, service string, lineCount int) []byte {
	buffer = slices.Grow(buffer, capabilityBytes+lineCount*typicalLineBytes)
	return pktline.AppendFlush(pktline.AppendLine(buffer, "# service=", service))
}

// AppendUploadPackAdvertisement appends the v0 response body of
// GET info/refs?service=git-upload-pack. defaultBranch is a short name, such as "main".
func AppendUploadPackAdvertisement(buffer []byte, format object.Format, defaultBranch string, list *model.RefList) []byte {
	var head model.Ref
	if index, found := SearchRefs(list.Refs, BranchPrefix+defaultBranch); found {
		head = list.Refs[index]
	}
	encoder := newUploadPackEncoder(buffer, format, head, (*SortedRefs)(&list.Refs), len(list.Refs))
	for index := range list.Refs {
		encoder.appendRef(&list.Refs[index])
	}
	return encoder.finish(nil)
}

func newUploadPackEncoder(buffer []byte, format object.Format, head model.Ref, refs Refs, lineCount int) advertisementEncoder {
	encoder := advertisementEncoder{
		buffer: appendServiceHeader(buffer, UploadPackService, lineCount),
		format: format, capabilities: uploadPackCapabilities, headTarget: GetFetchedName(refs, head.Name), peelsTags: true, fetchedRefs: refs,
	}
	if head.Name != "" {
		encoder.appendLine(head.ID, "HEAD", "")
	}
	return encoder
}

// AppendCapabilitiesV2 appends the v2 response body of GET info/refs?service=git-upload-pack.
func AppendCapabilitiesV2(buffer []byte, format object.Format) []byte {
	buffer = appendServiceHeader(buffer, UploadPackService, 0)
	for _, line := range [...]string{"version 2", "ls-refs=unborn", "fetch=shallow filter wait-for-done", "server-option"} {
		buffer = pktline.AppendLine(buffer, line)
	}
	return pktline.AppendFlush(pktline.AppendLine(buffer, "object-format=", format.String()))
}

// ReceivePackOptions adapts the advertisement for a push to its client.
type ReceivePackOptions struct {
	// NamesAgent adds the capability `agent`.
	NamesAgent bool
	// NumbersHaves gives each `.have` line its own name. dulwich keeps one line of a name, and git ignores such names.
	NumbersHaves bool
	// OffersSHA256 lists that format after SHA-1. Git then pushes in the format of its own repository.
	OffersSHA256 bool
	// OmitsStatusV2 omits ReportStatusV2.
	OmitsStatusV2 bool
}

// AppendReceivePackAdvertisement appends the response body of
// GET info/refs?service=git-receive-pack.
func AppendReceivePackAdvertisement(buffer []byte, format object.Format, list *model.RefList, options ReceivePackOptions) []byte {
	encoder := newReceivePackEncoder(buffer, format, len(list.Refs)+len(list.Haves), options)
	for index := range list.Refs {
		encoder.appendRef(&list.Refs[index])
	}
	return encoder.finish(list.Haves)
}

func newReceivePackEncoder(buffer []byte, format object.Format, lineCount int, options ReceivePackOptions) advertisementEncoder {
	capabilities := receivePackCapabilities
	if options.NamesAgent {
		capabilities = receivePackCapabilities + " agent=gitfleet"
	}
	if options.OffersSHA256 {
		capabilities = "object-format=sha256 " + capabilities
	}
	if options.OmitsStatusV2 {
		capabilities = strings.Replace(capabilities, ReportStatusV2+" ", "", 1)
	}
	return advertisementEncoder{
		buffer: appendServiceHeader(buffer, ReceivePackService, lineCount), format: format, capabilities: capabilities,
		numbersHaves: options.NumbersHaves,
	}
}
