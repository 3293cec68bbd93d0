package chunkfile

import (
	"fmt"
	"os"

	"gitfleet/internal/model"
)

// ReadExtent fills output with verified bytes of the finished file of extent at path. Unlike a File, it
// changes nothing, and does not need an intact trailer.
func ReadExtent(path string, extent model.Extent, output []byte, offset int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	f, err := newFile(file, nil)
	if err != nil {
		return err
	}
	if f.idSuffix = readIDSuffix(file, f.fileSize); f.HasOtherID(extent.ID) {
		return fmt.Errorf("%s has the id of another extent", path)
	}
	if err := ReadVerified(file, extent.Size, output, offset); err != nil {
		return fmt.Errorf("read %s at offset %d: %w", path, offset, err)
	}
	return nil
}
