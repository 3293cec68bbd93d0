package content

import (
	"bytes"

	"gitfleet/api"
	"gitfleet/internal/git/object"
)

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
	encoding := findEncoding(string(name))
	if encoding == nil {
		return convertWithIconv(string(name), content)
	}
	converted, _ := encoding.NewDecoder().Bytes(content) // A decoder replaces invalid input by U+FFFD.
	return converted
}

func describeSignature(signature object.Signature) api.Signature {
	return api.Signature{Name: string(signature.GetName()), Email: string(signature.GetEmail()), Time: signature.GetTimestamp()}
}
