package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"gitfleet/internal/status"
)

// Limits on REST request bodies.
const (
	MaxJSONBodyBytes   = 64 << 10
	MaxCommitBodyBytes = 8 << 20
)

// decodeBody reads the JSON body into the struct that input points to. It ignores the
// Content-Type header, and treats an empty body as an empty object.
func (c *call) decodeBody(input any, limit int64) error {
	body, err := c.ticket.ReadBody(c.ctx, openBody(c.writer, c.request), c.request.ContentLength, limit)
	if err != nil {
		return err
	}
	if int64(len(body)) > limit {
		return status.Errorf(status.LimitExceeded, "the request body exceeds the limit of %d bytes", limit)
	}
	c.input = input
	return decodeJSON(body, input)
}

func decodeJSON(body []byte, input any) error {
	// Windows editors and PowerShell write a byte order mark.
	body, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), body)
	if err != nil || !utf8.Valid(body) {
		return status.Errorf(status.Invalid, "the request body is not UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(input); err != nil && !errors.Is(err, io.EOF) {
		return describeJSONError(err, input)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return status.Errorf(status.Invalid, "the request body has data after its JSON object")
	}
	return nil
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
	case t.Kind() == reflect.Struct:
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
