package object

import (
	"bytes"
	"errors"
	"fmt"
	"math"
)

// Commit is a parsed commit. Its slices alias the parsed content.
type Commit struct {
	Tree      ID
	Author    Signature
	Committer Signature
	Message   []byte

	format      Format
	parentLines []byte
}

// ParseCommit parses a commit without allocating. It accepts irregular signatures and
// unknown headers, which occur in real histories.
func (f Format) ParseCommit(content []byte) (Commit, error) {
	tree, rest, err := f.cutIDHeader(content, "tree ")
	if err != nil {
		return Commit{}, err
	}
	commit := Commit{Tree: tree, format: f, parentLines: rest}
	for bytes.HasPrefix(rest, []byte("parent ")) {
		if _, rest, err = f.cutIDHeader(rest, "parent "); err != nil {
			return Commit{}, err
		}
	}
	commit.parentLines = commit.parentLines[:len(commit.parentLines)-len(rest)]
	for len(rest) > 0 && rest[0] != '\n' {
		var line []byte
		line, rest, _ = bytes.Cut(rest, []byte("\n"))
		if value, ok := bytes.CutPrefix(line, []byte("author ")); ok && commit.Author == nil {
			commit.Author = value
		} else if value, ok := bytes.CutPrefix(line, []byte("committer ")); ok && commit.Committer == nil {
			commit.Committer = value
		}
	}
	if commit.Author == nil || commit.Committer == nil {
		return Commit{}, errors.New("author or committer header is missing")
	}
	if bytes.IndexByte(content[:len(content)-len(rest)], 0) >= 0 {
		return Commit{}, errors.New("a header contains a NUL byte")
	}
	commit.Message = bytes.TrimPrefix(rest, []byte("\n"))
	return commit, nil
}

// CountParents returns the number of parents.
func (c *Commit) CountParents() int { return len(c.parentLines) / c.getParentLineSize() }

// GetParent returns the parent with the given index.
func (c *Commit) GetParent(index int) ID {
	id, _, _ := c.format.cutIDHeader(c.parentLines[index*c.getParentLineSize():], "parent ")
	return id
}

func (c *Commit) getParentLineSize() int { return len("parent \n") + 2*c.format.Size() }

// cutHeader removes the first line of content, which must start with prefix.
func cutHeader(content []byte, prefix string) (value, rest []byte, err error) {
	line, rest, terminated := bytes.Cut(content, []byte("\n"))
	if !terminated || len(line) < len(prefix) || string(line[:len(prefix)]) != prefix {
		return nil, nil, fmt.Errorf("%sheader is missing", prefix)
	}
	return line[len(prefix):], rest, nil
}

func (f Format) cutIDHeader(content []byte, prefix string) (id ID, rest []byte, err error) {
	value, rest, err := cutHeader(content, prefix)
	if err == nil {
		id, err = f.ParseID(value)
	}
	if err == nil && id.IsZero() {
		err = fmt.Errorf("%sheader contains the zero id", prefix)
	}
	return id, rest, err
}

// Signature is the value of an author, committer or tagger header:
// "NAME <EMAIL> SECONDS ZONE". Its methods return zero values for malformed parts.
type Signature []byte

// GetName returns the text before the email address.
func (s Signature) GetName() []byte {
	name, _, _ := bytes.Cut(s, []byte("<"))
	return bytes.TrimRight(name, " \t\r")
}

// GetEmail returns the text between the angle brackets.
func (s Signature) GetEmail() []byte {
	_, rest, _ := bytes.Cut(s, []byte("<"))
	email, _, _ := bytes.Cut(rest, []byte(">"))
	return email
}

// GetTime returns the time in Unix seconds.
func (s Signature) GetTime() int64 {
	var seconds int64
	for _, digit := range s.getDate() {
		if digit < '0' || digit > '9' {
			break
		}
		if seconds >= math.MaxInt64/10 {
			return math.MaxInt64
		}
		seconds = seconds*10 + int64(digit-'0')
	}
	return seconds
}

// GetZone returns the time zone as written, such as "+0100".
func (s Signature) GetZone() []byte {
	seconds := bytes.TrimPrefix(s.getDate(), []byte("-"))
	zone := bytes.TrimSpace(bytes.TrimLeft(seconds, "0123456789"))
	zone, _, _ = bytes.Cut(zone, []byte(" "))
	return zone
}

func (s Signature) getDate() []byte {
	end := bytes.LastIndexByte(s, '>')
	if end < 0 {
		return nil
	}
	return bytes.TrimSpace(s[end+1:])
}
