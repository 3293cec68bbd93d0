package uploadpack

import (
	"slices"

	"gitfleet/internal/model"
)

// sharedSpool is a spool of a DerivedPack. It is opened at its first read.
type sharedSpool struct {
	extent      model.Extent
	environment Environment
	reader      ExtentReader
	// isReferenced is set once a segment names the spool.
	isReferenced bool
}

func (s *sharedSpool) ReadAt(buffer []byte, offset int64) (int, error) {
	if s.reader == nil {
		reader, err := s.environment.OpenExtent(s.extent)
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

// getSource returns the source of extent, and adds extent if it has none.
func (s *sharedSpools) getSource(extent model.Extent) int {
	index := slices.IndexFunc(s.spools, func(spool *sharedSpool) bool { return spool.extent == extent })
	if index < 0 {
		index, s.spools = len(s.spools), append(s.spools, &sharedSpool{extent: extent, environment: s.environment})
	}
	return firstSharedSource - index
}

func (s *sharedSpools) getSpool(source int) *sharedSpool { return s.spools[firstSharedSource-source] }

// listReferenced returns the spools that segments name, and renumbers their sources to match.
func (s *sharedSpools) listReferenced(segments []model.Segment) (extents []model.Extent) {
	for index := range segments {
		if segment := &segments[index]; segment.ExtentIndex <= firstSharedSource {
			extent := s.getSpool(segment.ExtentIndex).extent
			if !slices.Contains(extents, extent) {
				extents = append(extents, extent)
			}
			segment.ExtentIndex = firstSharedSource - slices.Index(extents, extent)
		}
	}
	return extents
}

func (s *sharedSpools) release() {
	for _, spool := range s.spools {
		if spool.reader != nil {
			_ = spool.reader.Close() // The extent was only read.
		}
	}
	*s = sharedSpools{}
}
