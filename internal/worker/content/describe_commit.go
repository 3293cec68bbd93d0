package content

import (
	"bytes"
	"strconv"
	"time"

	"golang.org/x/text/encoding/htmlindex"

	"gitfleet/api"
	"gitfleet/internal/git/object"
)

// maxJSONTime is 9999-01-01. JSON times have four-digit years, and Git accepts any number.
const maxJSONTime = 253370764800

func (r *request) describeCommit(id object.ID, content []byte) (api.Commit, error) {
	parsed, err := r.format.ParseCommit(convertToUTF8(content))
	if err != nil {
		// The encoding header names an encoding, such as UTF-16, that the headers cannot have.
		if parsed, err = r.format.ParseCommit(content); err != nil {
			return api.Commit{}, err
		}
	}
	commit := api.Commit{
		ID:        id.String(),
		Tree:      parsed.Tree.String(),
		Parents:   []string{},
		Author:    describeSignature(parsed.Author),
		Committer: describeSignature(parsed.Committer),
		Message:   string(parsed.Message),
	}
	for i := range parsed.CountParents() {
		commit.Parents = append(commit.Parents, parsed.GetParent(i).String())
	}
	return commit, nil
}

// convertToUTF8 decodes a commit by its encoding header, as `git log` does. Without a known
// encoding, it returns content.
func convertToUTF8(content []byte) []byte {
	headers, _, _ := bytes.Cut(content, []byte("\n\n"))
	_, value, hasHeader := bytes.Cut(headers, []byte("\nencoding "))
	if !hasHeader {
		return content
	}
	name, _, _ := bytes.Cut(value, []byte("\n"))
	encoding, err := htmlindex.Get(string(name))
	if err != nil {
		return content
	}
	converted, _ := encoding.NewDecoder().Bytes(content) // A decoder replaces invalid input by U+FFFD.
	return converted
}

func describeSignature(signature object.Signature) api.Signature {
	timestamp := time.Unix(min(signature.GetTime(), maxJSONTime), 0).In(parseZone(string(signature.GetZone())))
	return api.Signature{Name: string(signature.GetName()), Email: string(signature.GetEmail()), Time: timestamp}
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
