package protocol

import (
	"fmt"
	"strconv"
	"strings"
)

// FilterKind selects the objects that a partial clone omits.
type FilterKind uint8

// The supported filters.
const (
	NoFilter FilterKind = iota
	// OmitBlobs omits the blobs of at least Filter.BlobLimit bytes.
	OmitBlobs
	// OmitTrees omits all trees and blobs.
	OmitTrees
)

// Filter is a partial clone filter. It never applies to an object that a want names.
type Filter struct {
	Kind      FilterKind
	BlobLimit int64
}

func parseFilter(specification string) (Filter, error) {
	switch specification {
	case "blob:none":
		return Filter{Kind: OmitBlobs}, nil
	case "tree:0":
		return Filter{Kind: OmitTrees}, nil
	}
	if digits, found := strings.CutPrefix(strings.ToLower(specification), "blob:limit="); found && digits != "" {
		shift := 10 * (strings.IndexByte("kmg", digits[len(digits)-1]) + 1)
		if shift > 0 {
			digits = digits[:len(digits)-1]
		}
		if limit, err := strconv.ParseUint(digits, 10, 63-shift); err == nil {
			return Filter{Kind: OmitBlobs, BlobLimit: int64(limit) << shift}, nil
		}
	}
	return Filter{}, fmt.Errorf("filter %.100q is not supported; use blob:none, blob:limit=N or tree:0", specification)
}
