package content

import (
	"io"
	"strconv"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

// streamBytes covers the window of an inflater and the buffer of a copy.
const streamBytes = 128 << 10

func (r *request) sendRawFile() error {
	source, id, err := r.resolveTypedPath(r.query.Get("ref"), object.TypeBlob)
	if err != nil {
		return err
	}
	location, err := r.store.Locate(id)
	if err != nil {
		return err
	}
	if err := r.account.Charge(streamBytes); err != nil {
		return err
	}
	file, err := r.findFileContent(r.query.Get("path"), location)
	if err != nil {
		return err
	}
	r.pinRevisions(map[string]odb.Location{"ref": source})
	r.writer.Header().Set("Content-Length", strconv.FormatInt(file.size, 10))
	return r.copyFile(r, file, nil)
}

// copyBlob streams a blob of any size through buffer, which may be nil.
func (r *request) copyBlob(output io.Writer, location odb.Location, buffer []byte) error {
	content, err := r.store.Open(location)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.CopyBuffer(output, content, buffer)
	return err
}
