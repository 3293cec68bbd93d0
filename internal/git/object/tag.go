package object

import "bytes"

// Tag is a parsed annotated tag. Its slices alias the parsed content.
type Tag struct {
	Target     ID
	TargetType Type
	Name       []byte
	// Tagger is nil in tags that early Git versions wrote.
	Tagger  Signature
	Message []byte
}

// ParseTag parses an annotated tag without allocating.
func (f Format) ParseTag(content []byte) (Tag, error) {
	target, rest, err := f.cutIDHeader(content, "object ")
	if err != nil {
		return Tag{}, err
	}
	tag := Tag{Target: target}
	typeName, rest, err := cutHeader(rest, "type ")
	if err != nil {
		return Tag{}, err
	}
	if tag.TargetType, err = ParseType(typeName); err != nil {
		return Tag{}, err
	}
	if tag.Name, rest, err = cutHeader(rest, "tag "); err != nil {
		return Tag{}, err
	}
	if value, ok := bytes.CutPrefix(rest, []byte("tagger ")); ok {
		tag.Tagger, _, _ = bytes.Cut(value, []byte("\n"))
	}
	_, tag.Message, _ = bytes.Cut(content, []byte("\n\n"))
	return tag, nil
}
