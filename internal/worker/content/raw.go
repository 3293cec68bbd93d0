package content

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"gitfleet/internal/git/lfsstore"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/support/httprange"
	"gitfleet/internal/worker/actorapi"
)

// streamBytes covers the window of an inflater and the buffer of a copy.
const streamBytes = 128 << 10

// sendRawFile reads the client's headers Range, If-Range and If-None-Match from query parameters of those names.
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
	header, tag := r.writer.Header(), `"`+id.String()+`"`
	if file.isLFS {
		tag = `"` + id.String() + `-lfs"`
	}
	header.Set("ETag", tag)
	requestedRange := r.query.Get("Range")
	if r.query.Has("If-Range") && r.query.Get("If-Range") != tag {
		requestedRange = ""
	}
	statusCode := http.StatusOK
	start, end, isPartial := httprange.ParseHeader(requestedRange, file.size)
	switch cachedTags := r.query.Get("If-None-Match"); {
	case cachedTags == "*" || strings.Contains(cachedTags, tag): // A tag contains no quote, so this compares whole tags.
		statusCode, start, end = http.StatusNotModified, 0, 0
	case isPartial && start >= end:
		statusCode, start, end = http.StatusRequestedRangeNotSatisfiable, 0, 0
		header.Set("Content-Range", fmt.Sprint("bytes */", file.size))
	case isPartial:
		statusCode = http.StatusPartialContent
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, end-1, file.size))
	}
	header.Set(actorapi.StatusHeader, strconv.Itoa(statusCode))
	header.Set("Content-Length", strconv.FormatInt(end-start, 10))
	if statusCode == http.StatusOK {
		return r.copyFile(r, file, nil)
	}
	return r.copyRange(file, start, end-start)
}

// copyRange inflates a blob from its first byte. Of an LFS object it reads only the range.
func (r *request) copyRange(file fileContent, offset, length int64) error {
	if length == 0 {
		_, err := r.Write(nil)
		return err
	}
	if file.isLFS {
		err := r.account.Spend(length)
		if err == nil {
			_, err = io.CopyN(r, lfsstore.NewReaderFrom(r.store, file.lfsObject, offset), length)
		}
		return err
	}
	content, err := r.store.Open(file.blob)
	if err != nil {
		return err
	}
	defer content.Close()
	if _, err = io.CopyN(io.Discard, content, offset); err == nil {
		_, err = io.CopyN(r, content, length)
	}
	return err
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
