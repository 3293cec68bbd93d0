package filestore

import (
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

// ReadExtent fills output with verified bytes of extent, from the directory of a Store that is not open.
func ReadExtent(directory string, extent model.Extent, output []byte, offset int64) error {
	return chunkfile.ReadExtent((&Store{directory: directory}).getPath(extent.ID), extent, output, offset)
}
