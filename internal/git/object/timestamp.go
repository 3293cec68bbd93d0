package object

import (
	"strconv"
	"time"
)

// MaxJSONTime is 9999-01-01. JSON times have four-digit years, and Git accepts any number.
const MaxJSONTime = 253370764800

// GetTimestamp returns the time of s in its zone, but at most MaxJSONTime.
func (s Signature) GetTimestamp() time.Time {
	return time.Unix(min(s.GetTime(), MaxJSONTime), 0).In(parseZone(string(s.GetZone())))
}

// parseZone reads zone as Git does: as a number whose last two digits are minutes. A malformed
// zone is UTC, and so is an offset of a day or more, which RFC 3339 cannot represent.
func parseZone(zone string) *time.Location {
	number, err := strconv.ParseInt(zone, 10, 16)
	minutes := int(number/100*60 + number%100)
	if err != nil || max(minutes, -minutes) >= 24*60 {
		return time.UTC
	}
	return time.FixedZone("", minutes*60)
}
