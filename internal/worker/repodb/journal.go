package repodb

import (
	"encoding/binary"
	"hash/crc32"

	"gitfleet/internal/model"
)

// The journal follows the last page of a database file, where SQLite ignores it. It holds
// the effects that the tables lack, one in each frame. Integers are little-endian.
//
//	frame:   effectSize[4] effect checksum[4] trailer
//	trailer: seq[8] journalSize[8] checksum[4]
//
// The first frame has no effect, and the seq of the tables. The journal ends before the first
// invalid frame, which is either an interrupted append or damage: the seq that the catalog
// requires tells them apart.
const (
	frameHeaderSize = 4
	trailerSize     = 16 + crc32.Size
	frameOverhead   = frameHeaderSize + crc32.Size + trailerSize

	// maxJournalBytes bounds what an activation replays. It holds all pushes of most sessions, whose
	// tables are then never updated. See journal/measurements/many-sessions.md.
	maxJournalBytes = 256 << 10
)

// trailer describes the journal up to the end of one frame.
type trailer struct {
	seq         uint64
	journalSize uint64
}

// appendFrames encodes the effects that follow last.
func appendFrames(buffer []byte, repo model.RepoID, last trailer, effects [][]byte) []byte {
	seed := computeChecksumSeed(repo)
	for _, effect := range effects {
		last = trailer{seq: last.seq + 1, journalSize: last.journalSize + uint64(frameOverhead+len(effect))}
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(effect)))
		buffer = seed.appendChecksum(append(buffer, effect...), len(effect))
		buffer = binary.LittleEndian.AppendUint64(buffer, last.seq)
		buffer = binary.LittleEndian.AppendUint64(buffer, last.journalSize)
		buffer = seed.appendChecksum(buffer, trailerSize-crc32.Size)
	}
	return buffer
}

func countFrameBytes(effects [][]byte) (size int) {
	for _, effect := range effects {
		size += frameOverhead + len(effect)
	}
	return size
}

// encodeEmptyJournal returns the journal of a file whose tables are at seq.
func encodeEmptyJournal(repo model.RepoID, seq uint64) []byte {
	return appendFrames(nil, repo, trailer{seq: seq - 1}, [][]byte{nil})
}

func decodeTrailer(seed checksumSeed, encoded []byte) (decoded trailer, isValid bool) {
	fields, isValid := seed.stripChecksum(encoded[:trailerSize])
	if isValid {
		decoded = trailer{seq: binary.LittleEndian.Uint64(fields), journalSize: binary.LittleEndian.Uint64(fields[8:])}
	}
	return decoded, isValid
}

// decodeJournal returns the encoded effects after tableSeq. They alias journal.
func decodeJournal(seed checksumSeed, journal []byte, tableSeq uint64) (effects [][]byte) {
	for seq := tableSeq; len(journal) >= frameOverhead; seq++ {
		frameSize := frameOverhead + int(binary.LittleEndian.Uint32(journal))
		if frameSize > len(journal) {
			break
		}
		effect, isIntact := seed.stripChecksum(journal[frameHeaderSize : frameSize-trailerSize])
		if end, isValid := decodeTrailer(seed, journal[frameSize-trailerSize:]); !isIntact || !isValid || end.seq != seq {
			break
		}
		if journal = journal[frameSize:]; seq > tableSeq {
			effects = append(effects, effect)
		}
	}
	return effects
}
