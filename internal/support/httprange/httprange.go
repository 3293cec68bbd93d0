// Package httprange parses the HTTP header Range.
package httprange

import (
	"strconv"
	"strings"
)

// ParseHeader returns the bytes [start, end) that a Range header selects of size bytes. As RFC 9110 allows,
// it selects all for a malformed header or several ranges.
func ParseHeader(header string, size int64) (start, end int64, isPartial bool) {
	text, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasDash := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 62)
	last, lastErr := strconv.ParseUint(lastText, 10, 62)
	switch {
	case !hasUnit || !hasDash:
	case firstText == "" && lastErr == nil:
		return max(size-int64(last), 0), size, true
	case firstErr == nil && lastText == "":
		return int64(first), size, true
	case firstErr == nil && lastErr == nil && first <= last:
		return int64(first), min(int64(last)+1, size), true
	}
	return 0, size, false
}
