package uploadpack

import (
	"slices"

	"gitfleet/internal/model"
)

// sharedSpool is a spool of a DerivedPack. It is opened at its first read.
type sharedSpool struct {
	blob        model.Blob
	environment Environment
	reader      BlobReader
	// isReferenced is set once a segment names the spool.
	isReferenced bool
}

func (s *sharedSpool) ReadAt(buffer []byte, offset int64) (int, error) {
	if s.reader == nil {
		reader, err := s.environment.OpenBlob(s.blob)
		if err != nil {
			return 0, err
		}
		s.reader = reader
	}
	return s.reader.ReadAt(buffer, offset)
}

// sharedSpools assigns sources to the spools of the derived packs that one plan or derivation uses.
type sharedSpools struct {
	environment Environment
	spools      []*sharedSpool
}

// getSource returns the source of blob, and adds blob if it has none.
func (s *sharedSpools) getSource(blob model.Blob) int {
	index := slices.IndexFunc(s.spools, func(spool *sharedSpool) bool { return spool.blob == blob })
	if index < 0 {
		index, s.spools = len(s.spools), append(s.spools, &sharedSpool{blob: blob, environment: s.environment})
	}
	return firstSharedSource - index
}

func (s *sharedSpools) getSpool(source int) *sharedSpool { return s.spools[firstSharedSource-source] }

// listReferenced returns the spools that segments name, and renumbers their sources to match.
func (s *sharedSpools) listReferenced(segments []model.Segment) (blobs []model.Blob) {
	for index := range segments {
		if segment := &segments[index]; segment.BlobIndex <= firstSharedSource {
			blob := s.getSpool(segment.BlobIndex).blob
			if !slices.Contains(blobs, blob) {
				blobs = append(blobs, blob)
			}
			segment.BlobIndex = firstSharedSource - slices.Index(blobs, blob)
		}
	}
	return blobs
}

func (s *sharedSpools) release() {
	for _, spool := range s.spools {
		if spool.reader != nil {
			_ = spool.reader.Close() // The blob was only read.
		}
	}
	*s = sharedSpools{}
}
