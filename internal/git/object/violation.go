package object

import (
	"bytes"
	"errors"
	"fmt"
)

// Violation is a failed check of an object that Git and this package can still parse.
// Such an object is stored only if a push admits it by id.
type Violation struct {
	// Check is the message id that git fsck uses for the same fault.
	Check  string
	Detail string
}

func newViolation(check, format string, arguments ...any) *Violation {
	return &Violation{Check: check, Detail: fmt.Sprintf(format, arguments...)}
}

func (v *Violation) Error() string { return v.Check + ": " + v.Detail }

// ValidateCommit is ParseCommit with the checks on a pushed commit. The checks are separate,
// because a stored object must stay readable when a later release adds one.
func (f Format) ValidateCommit(content []byte) (Commit, *Violation, error) {
	commit, err := f.ParseCommit(content)
	if err == nil {
		err = checkHeaders(content)
	}
	if err != nil {
		return commit, nil, err
	}
	// Parsers disagree on a commit with misplaced headers, for example on its parents.
	_, rest, _ := bytes.Cut(content, []byte("\n"))
	author, rest, _ := bytes.Cut(rest[len(commit.parentLines):], []byte("\n"))
	switch {
	case !bytes.HasPrefix(author, []byte("author ")):
		return commit, newViolation("missingAuthor", "the author header does not follow the tree and parent headers"), nil
	case bytes.HasPrefix(rest, []byte("author ")):
		return commit, newViolation("multipleAuthors", "the author header is repeated"), nil
	case !bytes.HasPrefix(rest, []byte("committer ")):
		return commit, newViolation("missingCommitter", "the committer header does not follow the author header"), nil
	case bytes.IndexByte(commit.Message, 0) >= 0:
		return commit, newViolation("nulInCommit", "the message contains a NUL byte"), nil
	}
	return commit, nil, nil
}

// ValidateTag is ParseTag with the checks on a pushed tag.
func (f Format) ValidateTag(content []byte) (Tag, error) {
	tag, err := f.ParseTag(content)
	if err != nil {
		return tag, err
	}
	if minSize := 2*f.Size() + 24; len(content) < minSize {
		return tag, fmt.Errorf("size is %d bytes, and Git cannot parse a tag of less than %d", len(content), minSize)
	}
	return tag, checkHeaders(content)
}

// checkHeaders checks the lines before the first empty one.
func checkHeaders(content []byte) error {
	headers, _, hasMessage := bytes.Cut(content, []byte("\n\n"))
	if bytes.IndexByte(headers, 0) >= 0 {
		return errors.New("a header contains a NUL byte")
	}
	if !hasMessage && !bytes.HasSuffix(headers, []byte("\n")) {
		return errors.New("the last header does not end with a newline")
	}
	return nil
}
