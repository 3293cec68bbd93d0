package repodb

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/durable"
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

	// maxJournalBytes bounds what an activation replays. See journal/cold-repositories.md.
	maxJournalBytes = 64 << 10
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

// readLastTrailer returns the trailer at the end of file, if there is one.
func readLastTrailer(file *os.File, repo model.RepoID) (last trailer, isValid bool) {
	var encoded [trailerSize]byte
	size, err := file.Seek(0, unix.SEEK_END)
	if err == nil {
		_, err = file.ReadAt(encoded[:], size-trailerSize)
	}
	if err != nil {
		return trailer{}, false
	}
	return decodeTrailer(computeChecksumSeed(repo), encoded[:])
}

// AppendEffects durably adds the effects of request to the journal, without SQLite. It changes
// nothing and returns false unless the file ends exactly before request.FirstSeq and the journal
// has space; the caller then uses Checkpoint. Writes to one repository must not overlap.
func AppendEffects(dataDirectory string, request *actorapi.CheckpointRequest) (isAppended bool, err error) {
	addedSize := 0
	for _, effect := range request.Effects {
		addedSize += frameOverhead + len(effect)
	}
	path := GetPath(dataDirectory, request.Repo)
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_APPEND|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, nil //nolint:nilerr // Checkpoint creates the file or reports the failure.
	}
	file := os.NewFile(uintptr(descriptor), path)
	defer file.Close()
	last, isValid := readLastTrailer(file, request.Repo)
	if !isValid || last.seq+1 != request.FirstSeq || last.journalSize+uint64(addedSize) > maxJournalBytes {
		return false, nil
	}
	frames := appendFrames(make([]byte, 0, addedSize), request.Repo, last, request.Effects)
	if _, err := file.Write(frames); err != nil {
		return false, err
	}
	return true, os.NewSyscallError("fdatasync", unix.Fdatasync(descriptor))
}

// PreserveEffects durably appends the effects of request to a file that is damaged or missing,
// so that the log can be truncated without discarding them. The file stays damaged.
func PreserveEffects(dataDirectory string, request *actorapi.CheckpointRequest) error {
	path := GetPath(dataDirectory, request.Repo)
	if err := CreateShardDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	frames := appendFrames(nil, request.Repo, trailer{seq: request.FirstSeq - 1, journalSize: maxJournalBytes}, request.Effects)
	_, err = file.Write(frames)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(filepath.Dir(path)))
}
