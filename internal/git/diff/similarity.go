package diff

import (
	"math/bits"
	"slices"
)

const (
	// RenamePercent is the similarity from which Git pairs a deleted and an added file.
	RenamePercent = 50
	// UniqueNamePercent is the similarity from which Git pairs the only two files with one base name, even if another is more similar.
	UniqueNamePercent = 75
	// MaxSourcesPerTarget is the number of most similar deleted files that Git considers for an added file.
	MaxSourcesPerTarget = 4
	// ScorePerPercent converts a similarity to the result of Signature.MeasureScore.
	ScorePerPercent = 600
	// Git cuts a file into chunks at each line feed and after maxChunkBytes, and hashes them modulo
	// chunkHashModulus. Collisions raise the similarity of large files, so Signature has the same ones.
	maxChunkBytes    = 64
	chunkHashModulus = 107927
)

// Signature summarizes a file for rename detection, in at most a megabyte.
type Signature struct {
	// tailBytes is the size of a last chunk that ends without a line feed.
	fileBytes, tailBytes int
	// chunks holds, in ascending order, a hash << 32 | the total size of the chunks with that hash.
	chunks []uint64
}

// ComputeSignature returns the signature of a file.
func ComputeSignature(content []byte) Signature {
	sizes := map[uint32]uint32{}
	isText := !IsBinary(content)
	var state uint64
	var size, tailBytes uint32
	for offset, character := range content {
		isLast := offset == len(content)-1
		if isText && character == '\r' && !isLast && content[offset+1] == '\n' {
			continue
		}
		state = bits.RotateLeft64(state, 7) + uint64(character)<<32
		size++
		if size == maxChunkBytes || character == '\n' || isLast {
			sizes[(uint32(state>>32)+0x61*uint32(state))%chunkHashModulus] += size
			if isLast && character != '\n' {
				tailBytes = size
			}
			state, size = 0, 0
		}
	}
	signature := Signature{fileBytes: len(content), tailBytes: int(tailBytes), chunks: make([]uint64, 0, len(sizes))}
	for hash, size := range sizes {
		signature.chunks = append(signature.chunks, uint64(hash)<<32|uint64(size))
	}
	slices.Sort(signature.chunks)
	return signature
}

// GetSize returns the memory of the signature in bytes.
func (s Signature) GetSize() int { return 8 * len(s.chunks) }

// MeasureSimilarity returns the content that two files share, as a percentage of the larger one.
func (s Signature) MeasureSimilarity(other Signature) int {
	return s.MeasureScore(other) / ScorePerPercent
}

// MeasureScore is MeasureSimilarity on the finer scale by which Git orders pairs.
func (s Signature) MeasureScore(other Signature) int {
	return 100 * ScorePerPercent * s.countSharedBytes(other) / max(s.fileBytes, other.fileBytes, 1)
}

// MeasureMinSimilarity is a lower bound of MeasureSimilarity for the versions of Git that ignore an unterminated last chunk.
func (s Signature) MeasureMinSimilarity(other Signature) int {
	return 100 * (s.countSharedBytes(other) - s.tailBytes - other.tailBytes) / max(s.fileBytes, other.fileBytes, 1)
}

func (s Signature) countSharedBytes(other Signature) (sharedBytes int) {
	for first, second := s.chunks, other.chunks; len(first) > 0 && len(second) > 0; {
		switch {
		case first[0]>>32 < second[0]>>32:
			first = first[1:]
		case first[0]>>32 > second[0]>>32:
			second = second[1:]
		default:
			sharedBytes += int(uint32(min(first[0], second[0])))
			first, second = first[1:], second[1:]
		}
	}
	return sharedBytes
}
