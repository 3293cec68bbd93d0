package model

// AdvertisementTag is one bit of a push advertisement that git echoes in its push: whether the
// capability object-format=sha1, which is the default, was offered.
type AdvertisementTag uint8

// The tags. NoTag, which matches every tag, is that of a client or object format without the echo.
const (
	NoTag AdvertisementTag = iota
	FormatOffered
	FormatOmitted
)

// Matches reports whether a push with t can follow an advertisement with other.
func (t AdvertisementTag) Matches(other AdvertisementTag) bool {
	return t == other || t == NoTag || other == NoTag
}

// Invert returns FormatOffered for FormatOmitted, and otherwise FormatOmitted.
func (t AdvertisementTag) Invert() AdvertisementTag {
	if t == FormatOmitted {
		return FormatOffered
	}
	return FormatOmitted
}

// PushStep is a push advertisement for Token, or, with UpdatesHash, a push by Token.
type PushStep struct {
	Name  string        `msg:"n"`
	Token TokenID       `msg:"t"`
	Epoch RecoveryEpoch `msg:"e,omitempty"`
	Repo  RepoID        `msg:"r"`
	// Seq is that of Repo after its refs were listed, or before the push was decided.
	Seq uint64 `msg:"s"`
	// AdvertisementID is random. For a push it is that of the advertisement which the push consumed, or 0.
	AdvertisementID uint64 `msg:"a,omitempty"`
	// Tag has been that of the advertisements for Token since TagSeq.
	Tag         AdvertisementTag `msg:"g,omitempty"`
	TagSeq      uint64           `msg:"q,omitempty"`
	UpdatesHash uint64           `msg:"u,omitempty"`
	// The newest application of the updates follows AppliedAfterSeq. That precedes Seq for a repeated landing, which may change nothing.
	AppliedAfterSeq uint64 `msg:"f,omitempty"`
	// IsRejected is set for a push that consumed AdvertisementID and applied no update.
	IsRejected bool `msg:"j,omitempty"`
}
