package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/support/status"
)

// An omitted input gets its default, which is often "no limit". An input that is present must therefore never
// be read as omitted: it has one value, and that is neither null nor "". Such a value usually comes from an unset
// variable. The lists below have the exceptions, so a new input is strict. See journal/bugs/blank-input.md.

// blankableFields lists the JSON fields for which null and "" select no weaker behavior than any other
// value, or are refused by the handler.
var blankableFields = strings.Fields(`
	author changes content content_base64 create_branch delete email expected_id expected_parent keep_tags label
	labels land message mode name orphan path path_base64 push_repos read_namespaces read_repos source_ref time token_label value
`)

// blankableParameters lists the query parameters whose empty value means the start, the root or no prefix.
var blankableParameters = []string{"cursor", "path", "prefix"}

// fieldChecker reads a JSON body that has been decoded into a request without an error.
type fieldChecker struct {
	decoder *json.Decoder
	// allowsNull is set for a PATCH, in which null keeps the current setting.
	allowsNull bool
	// blankFields lists the top-level fields that are null or "".
	blankFields []string
}

// checkFields refuses repeated fields, and blank ones that are not in blankableFields. body has been decoded into input.
func checkFields(body []byte, input any) error {
	if len(bytes.TrimSpace(body)) == 0 {
		return nil
	}
	checker := fieldChecker{decoder: json.NewDecoder(bytes.NewReader(body))}
	_, checker.allowsNull = input.(*api.UpdateRequest)
	if token, _ := checker.decoder.Token(); token == nil {
		return status.Errorf(status.Invalid, "the request body is null: expected an object")
	}
	if err := checker.checkObject(""); err != nil {
		return err
	}
	// A landing without expected_parent overwrites files. Any other commit then requires a new branch.
	if commit, ok := input.(*api.CommitRequest); ok && commit.Land && slices.Contains(checker.blankFields, "expected_parent") {
		return newBlankFieldError("expected_parent")
	}
	return nil
}

// checkObject reads the members and the closing brace of the object in the field parent.
func (f *fieldChecker) checkObject(parent string) error {
	isSeen := map[string]bool{}
	for f.decoder.More() {
		token, _ := f.decoder.Token()
		name, _ := token.(string)
		field := parent // The keys of labels and refs are the user's text.
		if parent != "labels" && parent != "refs" {
			name = strings.ToLower(strings.ToUpper(name)) // encoding/json matches field names under case folding.
			field = name
		}
		if isSeen[name] {
			return status.Errorf(status.Invalid, "field %.80q is repeated: set it once", name)
		}
		isSeen[name] = true
		if err := f.checkValue(field, parent == ""); err != nil {
			return err
		}
	}
	_, err := f.decoder.Token()
	return err
}

// checkValue reads one value, or one array element, of field.
func (f *fieldChecker) checkValue(field string, isTopLevel bool) error {
	token, err := f.decoder.Token()
	switch token {
	case json.Delim('{'):
		return f.checkObject(field)
	case json.Delim('['):
		for f.decoder.More() {
			if err := f.checkValue(field, false); err != nil {
				return err
			}
		}
		_, err = f.decoder.Token()
	case nil, "":
		if isAllowedNull := token == nil && f.allowsNull; !isAllowedNull && !slices.Contains(blankableFields, field) {
			return newBlankFieldError(field)
		}
		if isTopLevel {
			f.blankFields = append(f.blankFields, field)
		}
	}
	return err
}

func newBlankFieldError(field string) error {
	return status.Errorf(status.Invalid, "field %.80q is empty or null: set a value, or omit an optional field", field)
}

// checkQuery refuses a parameter that is not in the space-separated list parameters, repeated or empty.
func checkQuery(query url.Values, parameters string) error {
	for name, values := range query {
		switch known := strings.Fields(parameters); {
		case !slices.Contains(known, name):
			return status.Errorf(status.Invalid, "unknown query parameter %.80q: expected one of %q", name, known)
		case len(values) > 1 && name != "label":
			return status.Errorf(status.Invalid, "query parameter %s is repeated: set it once", name)
		case slices.Contains(values, "") && !slices.Contains(blankableParameters, name):
			return status.Errorf(status.Invalid, "query parameter %s is empty: set a value, or omit an optional parameter", name)
		}
	}
	return nil
}

// checkConditionHeaders refuses an empty or repeated header that makes a request conditional.
func checkConditionHeaders(header http.Header) error {
	for _, name := range [...]string{api.IdempotencyKeyHeader, api.RepositoryIDHeader} {
		if values := header.Values(name); len(values) > 1 || len(values) == 1 && values[0] == "" {
			return status.Errorf(status.Invalid, "header %s is empty or repeated: set one value, or omit the header", name)
		}
	}
	return nil
}

// getExpectedID returns the api.RepositoryIDHeader of a Git request. An empty or repeated one gives an invalid id.
func getExpectedID(header http.Header) string {
	values := header[api.RepositoryIDHeader]
	if len(values) == 0 {
		return ""
	}
	return cmp.Or(strings.Join(values, ","), "(empty)")
}

// refuseBodyFields fails if a DELETE has a body with fields. Ignoring it would drop a condition such as if_unwritten.
func (c *call) refuseBodyFields() error {
	if c.request.Method != http.MethodDelete || c.request.ContentLength == 0 {
		return nil
	}
	body, err := c.readBody(MaxJSONBodyBytes)
	if err == nil && decodeJSON(body, new(struct{})) != nil {
		return status.Errorf(status.Invalid, "a DELETE takes no request body: pass its parameters in the query")
	}
	return err
}
