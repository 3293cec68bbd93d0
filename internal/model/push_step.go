package model

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// PushStamp identifies the advertisement that a push follows. The zero value is no stamp.
type PushStamp struct {
	Repo RepoID `msg:"r"`
	// Seq is that of Repo after its refs were listed.
	Seq uint64 `msg:"s"`
	// Nonce distinguishes the advertisements of one Seq. Its lowest bit is the tag, and the others are random.
	Nonce uint64 `msg:"n"`
}

// NewPushStamp returns a stamp with tag, which is TagOffered or TagOmitted.
func NewPushStamp(repo RepoID, seq uint64, tag AdvertisementTag) PushStamp {
	return PushStamp{Repo: repo, Seq: seq, Nonce: rand.Uint64()<<1 | uint64(tag-TagOffered)}
}

// GetTag returns the tag of the advertisement.
func (s PushStamp) GetTag() AdvertisementTag { return TagOffered + AdvertisementTag(s.Nonce&1) }

// MatchesTag reports whether a push with tag can follow the advertisement.
func (s PushStamp) MatchesTag(tag AdvertisementTag) bool { return tag == NoTag || tag == s.GetTag() }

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
// without a Key that describe advertisements.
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

	// AdvertisementID is read only by owners of release 06eae7c.
	AdvertisementID uint64 `msg:"a,omitempty"`
	// Tag and TagSeq are those of a pushdedup.TagState, in a step without a Key.
	Tag    AdvertisementTag `msg:"g,omitempty"`
	TagSeq uint64           `msg:"q,omitempty"`
}

// AdvertisementTag is the one bit of an advertisement that git echoes in its push, through optional capabilities.
type AdvertisementTag uint8

// The tags. NoTag matches every tag.
const (
	NoTag AdvertisementTag = iota
	TagOffered
	TagOmitted
)

// Invert returns TagOffered for TagOmitted, and otherwise TagOmitted.
func (t AdvertisementTag) Invert() AdvertisementTag {
	if t == TagOmitted {
		return TagOffered
	}
	return TagOmitted
}
