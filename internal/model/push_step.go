package model

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// PushStamp identifies the advertisement that a push follows. The zero value is no stamp.
type PushStamp struct {
	Repo RepoID `msg:"r"`
	// Seq is that of Repo after its refs were listed.
	Seq uint64 `msg:"s"`
	// Nonce is random. It distinguishes the advertisements of one Seq.
	Nonce uint64 `msg:"n"`
}

// IsZero reports whether s is no stamp.
func (s PushStamp) IsZero() bool { return s.Repo.IsZero() }

// String returns the form of s in a URL.
func (s PushStamp) String() string { return fmt.Sprintf("%s-%d-%x", s.Repo, s.Seq, s.Nonce) }

// ParsePushStamp accepts only the result of String for a stamp that is not zero.
func ParsePushStamp(text string) (stamp PushStamp, isValid bool) {
	fields := strings.SplitN(text, "-", 3)
	if len(fields) != 3 {
		return PushStamp{}, false
	}
	// After any error, the final comparison fails.
	id, _ := hex.DecodeString(fields[0])
	copy(stamp.Repo[:], id)
	stamp.Seq, _ = strconv.ParseUint(fields[1], 10, 64)
	stamp.Nonce, _ = strconv.ParseUint(fields[2], 16, 64)
	return stamp, !stamp.IsZero() && stamp.String() == text
}

// PushStep states in the log that a push by Token was decided. Logs of cluster version 4 also have steps
// without a Key, which describe advertisements.
type PushStep struct {
	Name  string        `msg:"n"`
	Token TokenID       `msg:"t"`
	Epoch RecoveryEpoch `msg:"e,omitempty"`
	Repo  RepoID        `msg:"r"`
	// Seq is that of Repo before the push was decided.
	Seq uint64 `msg:"s"`
	// Key, FirstSeq and IsRejected are those of a pushdedup.Record.
	Key        uint64 `msg:"u,omitempty"`
	FirstSeq   uint64 `msg:"f,omitempty"`
	IsRejected bool   `msg:"j,omitempty"`

	// AdvertisementID, Tag and TagSeq are read only by owners of release 06eae7c, and by the replay of their entries.
	AdvertisementID uint64           `msg:"a,omitempty"`
	Tag             AdvertisementTag `msg:"g,omitempty"`
	TagSeq          uint64           `msg:"q,omitempty"`
}

// AdvertisementTag is a bit by which release 06eae7c matches pushes with advertisements.
type AdvertisementTag uint8

// The tags. NoTag matches every tag, and no advertisement has UnmatchedTag.
const (
	NoTag AdvertisementTag = iota
	FormatOffered
	FormatOmitted
	UnmatchedTag
)

// Invert returns FormatOffered for FormatOmitted, and otherwise FormatOmitted.
func (t AdvertisementTag) Invert() AdvertisementTag {
	if t == FormatOmitted {
		return FormatOffered
	}
	return FormatOmitted
}
