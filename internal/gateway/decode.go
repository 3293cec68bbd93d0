package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"gitfleet/internal/support/status"
)

// Limits on REST request bodies.
const (
	MaxJSONBodyBytes   = 64 << 10
	MaxCommitBodyBytes = 8 << 20
)

// decodeBody reads the JSON body into the struct that input points to. It ignores the
// Content-Type header, and treats an empty body as an empty object.
func (c *call) decodeBody(input any, limit int64) error {
	body, err := c.readBody(limit)
	if err != nil {
		return err
	}
	if err := c.ConfirmTokenKey(c.ctx); err != nil {
		return err
	}
	c.input = input
	return decodeJSON(body, input)
}

func (c *call) readBody(limit int64) ([]byte, error) {
	body, err := c.Reservation.ReadBody(c.ctx, openBody(c.ctx, c.writer, c.request), c.request.ContentLength, limit)
	if err == nil && int64(len(body)) > limit {
		return nil, status.Errorf(status.LimitExceeded, "the request body exceeds the limit of %d bytes", limit)
	}
	return body, err
}

func decodeJSON(body []byte, input any) error {
	// Windows editors and PowerShell write a byte order mark.
	body, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), body)
	if err != nil || !utf8.Valid(body) {
		return status.Errorf(status.Invalid, "the request body is not UTF-8")
	}
	if index := findUnpairedSurrogate(body); index >= 0 {
		return status.Errorf(status.Invalid, "the escape %s at byte %d is half of a surrogate pair: send bytes that are not UTF-8 in a _base64 field", body[index:index+escapeBytes], index)
	}
	if count, maxCount := countArrayElements(body), max(MaxJSONBodyBytes/2, len(body)/minFileChangeBytes); count > maxCount {
		return status.Errorf(status.Invalid, "the request body has %d array elements in %d bytes: each change needs a path and one of content, content_base64 and delete", count, len(body))
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(input); err != nil && !errors.Is(err, io.EOF) {
		return describeJSONError(err, input)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return status.Errorf(status.Invalid, "the request body has data after its JSON object")
	}
	return checkFields(body, input)
}

// minFileChangeBytes is the size of the shortest valid element of the only array that can be long.
// A decoded element is larger than 100 bytes, however short its text is.
const minFileChangeBytes = len(`{"path":"a","content":""},`)

// countArrayElements returns the number of elements in all arrays of body, and counts an empty array as one.
func countArrayElements(body []byte) (count int) {
	var openBrackets []byte
	isInString := false
	for index := 0; index < len(body); index++ {
		switch character := body[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '[':
			count++
			fallthrough
		case character == '{':
			openBrackets = append(openBrackets, character)
		case len(openBrackets) == 0:
		case character == ']' || character == '}':
			openBrackets = openBrackets[:len(openBrackets)-1]
		case character == ',' && openBrackets[len(openBrackets)-1] == '[':
			count++
		}
	}
	return count
}

// escapeBytes is the length of a JSON escape of the form \uXXXX.
const escapeBytes = 6

// findUnpairedSurrogate returns the index of the first escape that encodes no character, or -1.
// encoding/json would store U+FFFD instead. Python writes such escapes for file names that are not UTF-8.
func findUnpairedSurrogate(body []byte) int {
	for index := 0; index < len(body); index++ {
		if body[index] != '\\' {
			continue
		}
		if first := parseEscape(body[index:]); !utf16.IsSurrogate(first) {
			index++
		} else if utf16.DecodeRune(first, parseEscape(body[index+escapeBytes:])) != utf8.RuneError {
			index += 2*escapeBytes - 1
		} else {
			return index
		}
	}
	return -1
}

// parseEscape returns the value of the \uXXXX at the start of text, or 0 if there is none.
func parseEscape(text []byte) rune {
	if len(text) < escapeBytes || !bytes.HasPrefix(text, []byte(`\u`)) {
		return 0
	}
	value, _ := strconv.ParseUint(string(text[2:escapeBytes]), 16, 16)
	return rune(value)
}

// describeJSONError words a decoding error in terms of the JSON fields rather than Go types.
func describeJSONError(err error, input any) error {
	if typeErr, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if typeErr.Field == "" {
			return status.Errorf(status.Invalid, "the request body is a JSON %s: expected an object", typeErr.Value)
		}
		return status.Errorf(status.Invalid, "field %q is a JSON %.40s: expected %s", typeErr.Field, typeErr.Value, describeType(typeErr.Type))
	}
	if syntaxErr, ok := errors.AsType[*json.SyntaxError](err); ok {
		return status.Errorf(status.Invalid, "the request body is not JSON: %v at byte %d", err, syntaxErr.Offset)
	}
	if timeErr, ok := errors.AsType[*time.ParseError](err); ok {
		return status.Errorf(status.Invalid, "time %.60q is not in RFC 3339 format, such as 2026-01-02T15:04:05+01:00", timeErr.Value)
	}
	if field, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
		known := listFields(reflect.TypeOf(input), "")
		return status.Errorf(status.Invalid, "unknown field %.80s: expected one of %s", field, strings.Join(known, ", "))
	}
	return status.Errorf(status.Invalid, "decode request body: %v", err)
}

func describeType(t reflect.Type) string {
	switch {
	case t.Kind() == reflect.String || t == reflect.TypeFor[[]byte]():
		return "a string"
	case t.Kind() == reflect.Bool:
		return "true or false"
	case t.Kind() == reflect.Slice:
		return "an array"
	case t.Kind() == reflect.Struct || t.Kind() == reflect.Map:
		return "an object"
	}
	return "an integer"
}

// listFields returns the dotted JSON names of the fields of t and of its nested objects.
func listFields(t reflect.Type, prefix string) (names []string) {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct {
		return nil
	}
	for field := range t.Fields() {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			names = append(append(names, prefix+name), listFields(field.Type, prefix+name+".")...)
		}
	}
	return names
}
