package api

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Ref is a named object id. Peeled is the target of an annotated tag.
type Ref struct {
	Name string `json:"name"`
	// NameBase64 encodes the exact name. It is set only if that is not UTF-8.
	NameBase64 string `json:"name_base64,omitempty"`
	ID         string `json:"id"`
	Peeled     string `json:"peeled,omitempty"`
}

// RefList is one page of refs in byte order.
type RefList struct {
	Refs       []Ref      `json:"refs"`
	NextCursor NullString `json:"next_cursor"`
	// EventCursor is the position in the ref feed at which this page was read.
	EventCursor string `json:"event_cursor"`
}

// Signature is the author or committer of a commit.
type Signature struct {
	Name  string    `json:"name"`
	Email string    `json:"email"`
	Time  time.Time `json:"time,omitzero"`
}

// FormatHeader returns the signature as Git stores it. A zero Time is the current time.
func (s Signature) FormatHeader() string {
	timestamp := s.Time
	if timestamp.IsZero() {
		timestamp = time.Now().UTC()
	}
	return fmt.Sprintf("%s <%s> %d %s", strings.TrimSpace(s.Name), s.Email, timestamp.Unix(), timestamp.Format("-0700"))
}

// ValidateCommitMetadata returns an error unless a commit can have message and author.
func ValidateCommitMetadata(message string, author Signature) error {
	_, zoneOffset := author.Time.Zone()
	switch {
	case strings.TrimSpace(message) == "" || strings.Contains(message, "\x00"):
		return errors.New("message is required and must not contain NUL")
	case strings.TrimSpace(author.Name) == "" || author.Email == "" || strings.ContainsAny(author.Name+author.Email, "<>\n\x00"):
		return errors.New("author.name and author.email are required and must not contain '<', '>', a newline or NUL")
	case !author.Time.IsZero() && author.Time.Unix()+int64(min(zoneOffset, 0)) < 0:
		return fmt.Errorf("author.time %s is before 1970 in UTC or in its zone", author.Time.Format(time.RFC3339))
	}
	return nil
}

// Commit is a parsed commit.
type Commit struct {
	ID        string    `json:"id"`
	Tree      string    `json:"tree"`
	Parents   []string  `json:"parents"`
	Author    Signature `json:"author"`
	Committer Signature `json:"committer"`
	Message   string    `json:"message"`
}

// CommitList is one page of a commit log.
type CommitList struct {
	Commits    []Commit   `json:"commits"`
	NextCursor NullString `json:"next_cursor"`
}

// TreeEntry is an entry of a directory. Type is "blob", "tree" or "commit" (a submodule).
// In a recursive listing, Name is the path from the listed directory.
type TreeEntry struct {
	Name string `json:"name"`
	// NameBase64 encodes the exact name. It is set only if that is not UTF-8.
	NameBase64 string `json:"name_base64,omitempty"`
	Type       string `json:"type"`
	Mode       string `json:"mode"`
	ID         string `json:"id"`
	// Size is set for blobs.
	Size *int64 `json:"size,omitempty"`
}

// Tree is one page of a directory in Git's order.
type Tree struct {
	ID         string      `json:"id"`
	Entries    []TreeEntry `json:"entries"`
	NextCursor NullString  `json:"next_cursor"`
}

// ChangedFile is a file that differs between two commits. Status is "added", "modified" or "deleted".
type ChangedFile struct {
	Path string `json:"path"`
	// PathBase64 encodes the exact path. It is set only if that is not UTF-8.
	PathBase64 string `json:"path_base64,omitempty"`
	Status     string `json:"status"`
	OldMode    string `json:"old_mode,omitempty"`
	OldID      string `json:"old_id,omitempty"`
	NewMode    string `json:"new_mode,omitempty"`
	NewID      string `json:"new_id,omitempty"`
	// Additions and Deletions count lines. They are nil for a binary or very large file.
	Additions *int `json:"additions,omitempty"`
	Deletions *int `json:"deletions,omitempty"`
	// A rename is a deleted file with RenamedTo and an added one with RenamedFrom, which has the line counts.
	RenamedFrom string `json:"renamed_from,omitempty"`
	RenamedTo   string `json:"renamed_to,omitempty"`
	// RenamedFromBase64 and RenamedToBase64 are the exact paths if those are not UTF-8.
	RenamedFromBase64 string `json:"renamed_from_base64,omitempty"`
	RenamedToBase64   string `json:"renamed_to_base64,omitempty"`
}

// Comparison is one page of the files that differ between the commits Base and Head, in path order.
type Comparison struct {
	Base string `json:"base"`
	Head string `json:"head"`
	// MergeBase is a best common ancestor of Base and Head, if they are commits and have one.
	MergeBase  NullString    `json:"merge_base"`
	Files      []ChangedFile `json:"files"`
	NextCursor NullString    `json:"next_cursor"`
}

// FileChange writes or deletes one file. Exactly one of Content, ContentBase64 and Delete is set.
type FileChange struct {
	Path string `json:"path"`
	// PathBase64 is given instead of Path for a path that is not UTF-8.
	PathBase64    []byte  `json:"path_base64,omitempty"`
	Content       *string `json:"content,omitempty"`
	ContentBase64 []byte  `json:"content_base64,omitzero"`
	Delete        bool    `json:"delete,omitempty"`
	// Mode is "100644", "100755" or "120000". By default a file keeps its mode and a new one has
	// "100644". It is required to replace a symbolic link or a submodule.
	Mode string `json:"mode,omitempty"`
}

// CommitRequest creates a commit and moves Branch to it if Branch is at ExpectedParent.
type CommitRequest struct {
	// Branch defaults to the repository's default branch.
	Branch string `json:"branch,omitempty"`
	// ExpectedParent is a full commit id. If it is empty, the commit has no parent and
	// Branch must not exist; unless Orphan is set, the repository must also have no ref.
	ExpectedParent string `json:"expected_parent,omitempty"`
	// CreateBranch starts Branch, which must not exist, from ExpectedParent.
	CreateBranch bool `json:"create_branch,omitempty"`
	// Orphan starts Branch, which must not exist, with a commit that has no parent.
	Orphan bool `json:"orphan,omitempty"`
	// Land applies the changes to the current tip of Branch, unless one of their paths differs from
	// ExpectedParent there. ExpectedParent then defaults to the tip.
	Land    bool         `json:"land,omitempty"`
	Message string       `json:"message"`
	Author  Signature    `json:"author"`
	Changes []FileChange `json:"changes"`
}

// RefRequest points a ref at Target, a revision, if the ref is at ExpectedID.
type RefRequest struct {
	Target string `json:"target"`
	// ExpectedID is a full object id. If it is empty, the ref must not exist.
	ExpectedID string `json:"expected_id,omitempty"`
}

// SearchMatch is a line that matches a search. Line counts from 1.
type SearchMatch struct {
	Path string `json:"path"`
	// PathBase64 encodes the exact path. It is set only if that is not UTF-8.
	PathBase64 string `json:"path_base64,omitempty"`
	Line       int    `json:"line"`
	// Text is the line without its end, or at most 500 bytes of it around the match.
	Text string `json:"text"`
}

// SearchResult is one page of the matches in the commit ID, by path and line. A page may be short or
// empty and still have a NextCursor.
type SearchResult struct {
	ID         string        `json:"id"`
	Matches    []SearchMatch `json:"matches"`
	NextCursor NullString    `json:"next_cursor"`
}
