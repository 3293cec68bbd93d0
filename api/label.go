package api

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"unicode"
)

// Limits on the labels of a repository.
const (
	MaxLabelCount      = 16
	MaxLabelValueBytes = 256
)

var labelKeyPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._/-]{0,62}$`)

// Labels holds all labels of a repository in a request.
type Labels map[string]string

// UnmarshalJSON refuses a null value, which encoding/json would store as an empty string. Its sender
// expects a merge patch, and would lose the other labels.
func (l *Labels) UnmarshalJSON(data []byte) error {
	var values map[string]any
	if err := json.Unmarshal(data, &values); err != nil || values == nil {
		return err
	}
	*l = make(Labels, len(values))
	for key, value := range values {
		text, isString := value.(string)
		if !isString {
			return fmt.Errorf("the value of label %.80q is not a string; the field labels replaces all labels, so omit a key to remove it", key)
		}
		(*l)[key] = text
	}
	return nil
}

// ValidateLabel returns an error unless key and value form a valid repository label.
func ValidateLabel(key, value string) error {
	if !labelKeyPattern.MatchString(key) {
		return fmt.Errorf("label key %.80q is invalid: expected 1 to 63 letters, digits, '.', '_', '/' or '-', starting with a letter or digit", key)
	}
	return validateText(fmt.Sprintf("the value of label %q", key), value, MaxLabelValueBytes)
}

// LabelRequest is the body of PUT /v1/repos/{namespace}/{name}/labels/{key}.
type LabelRequest struct {
	// Value is required, and may be empty.
	Value *string `json:"value"`
}

// ParseLabel splits and validates text of the form KEY=VALUE.
func ParseLabel(text string) (key, value string, err error) {
	key, value, found := strings.Cut(text, "=")
	if !found {
		return "", "", fmt.Errorf("label %.80q is invalid: expected KEY=VALUE", text)
	}
	return key, value, ValidateLabel(key, value)
}

// ValidateTokenLabel returns an error unless label, which may be empty, is valid for a token.
func ValidateTokenLabel(label string) error {
	return validateText("the token's label", label, MaxTokenLabelBytes)
}

func validateText(description, text string, maxBytes int) error {
	if len(text) > maxBytes {
		return fmt.Errorf("%s has %d bytes: expected at most %d", description, len(text), maxBytes)
	}
	if strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%s is %q: expected no control character", description, text)
	}
	return nil
}
