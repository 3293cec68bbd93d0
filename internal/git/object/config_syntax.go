package object

import (
	"bytes"
	"iter"
	"strings"
)

// configEntry is one assignment in Git's configuration syntax.
type configEntry struct {
	// section is "name" or "name.subsection". It and key are in lower case, except for a quoted subsection.
	section, key, value string
}

// iterateConfig yields the entries before the first syntax error, as Git does. A general INI
// parser would not do: a file that it reads differently from Git would evade the checks.
func iterateConfig(content []byte) iter.Seq[configEntry] {
	return func(yield func(configEntry) bool) {
		scanner := configScanner{rest: bytes.TrimPrefix(content, []byte("\xef\xbb\xbf"))}
		var entry configEntry
		for isValid := true; isValid; {
			scanner.takeWhile(isConfigSpace)
			switch {
			case len(scanner.rest) == 0:
				return
			case scanner.skipPrefix("#"), scanner.skipPrefix(";"):
				scanner.skipLine()
			case scanner.skipPrefix("["):
				entry.section, isValid = scanner.readSection()
			default:
				entry.key, entry.value, isValid = scanner.readAssignment()
				isValid = isValid && yield(entry)
			}
		}
	}
}

type configScanner struct{ rest []byte }

func isConfigSpace(character byte) bool { return character == '\n' || isInlineSpace(character) }
func isInlineSpace(character byte) bool { return character == '\r' || isBlank(character) }
func isBlank(character byte) bool       { return character == ' ' || character == '\t' }
func isLetter(character byte) bool      { return character|0x20-'a' < 26 }
func isKeyByte(character byte) bool {
	return isLetter(character) || character-'0' < 10 || character == '-'
}

func (s *configScanner) takeWhile(isIncluded func(byte) bool) []byte {
	length := 0
	for length < len(s.rest) && isIncluded(s.rest[length]) {
		length++
	}
	taken := s.rest[:length]
	s.rest = s.rest[length:]
	return taken
}

func (s *configScanner) skipPrefix(prefix string) (found bool) {
	s.rest, found = bytes.CutPrefix(s.rest, []byte(prefix))
	return found
}

func (s *configScanner) skipLine() { _, s.rest, _ = bytes.Cut(s.rest, []byte("\n")) }

// readByte returns a newline for CRLF and at the end of the content.
func (s *configScanner) readByte() byte {
	if len(s.rest) == 0 || s.skipPrefix("\r\n") {
		return '\n'
	}
	character := s.rest[0]
	s.rest = s.rest[1:]
	return character
}

// readSection reads a section header after its opening bracket.
func (s *configScanner) readSection() (section string, isValid bool) {
	name := bytes.ToLower(s.takeWhile(func(character byte) bool { return character == '.' || isKeyByte(character) }))
	if s.skipPrefix("]") {
		return string(name), len(name) > 0
	}
	if len(s.takeWhile(isInlineSpace)) == 0 || !s.skipPrefix(`"`) {
		return "", false
	}
	for name = append(name, '.'); !s.skipPrefix(`"`); {
		s.skipPrefix(`\`)
		character := s.readByte()
		if character == '\n' {
			return "", false
		}
		name = append(name, character)
	}
	return string(name), s.skipPrefix("]")
}

// readAssignment returns an empty value for a key without one.
func (s *configScanner) readAssignment() (key, value string, isValid bool) {
	name := s.takeWhile(isKeyByte)
	if len(name) == 0 || !isLetter(name[0]) {
		return "", "", false
	}
	s.takeWhile(isBlank)
	separator := s.readByte()
	if isValid = separator == '\n'; separator == '=' {
		value, isValid = s.readValue()
	}
	return strings.ToLower(string(name)), value, isValid
}

var configEscapes = map[byte]string{'\n': "", 'n': "\n", 't': "\t", 'b': "\b", '\\': `\`, '"': `"`}

func (s *configScanner) readValue() (value string, isValid bool) {
	var text []byte
	// trimmedLength excludes the unquoted white space at the end of text.
	trimmedLength, isQuoted := 0, false
	for {
		switch character := s.readByte(); {
		case character == '\n':
			return string(text[:trimmedLength]), !isQuoted
		case !isQuoted && (character == '#' || character == ';'):
			s.skipLine()
			return string(text[:trimmedLength]), true
		case !isQuoted && isInlineSpace(character):
			if len(text) > 0 {
				text = append(text, character)
			}
			continue
		case character == '"':
			isQuoted = !isQuoted
		case character == '\\':
			replacement, isKnown := configEscapes[s.readByte()]
			if !isKnown {
				return "", false
			}
			text = append(text, replacement...)
		default:
			text = append(text, character)
		}
		trimmedLength = len(text)
	}
}
