package api

import (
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

// ValidateLabel returns an error unless key and value form a valid repository label.
func ValidateLabel(key, value string) error {
	if !labelKeyPattern.MatchString(key) {
		return fmt.Errorf("label key %.80q is invalid: expected 1 to 63 letters, digits, '.', '_', '/' or '-', starting with a letter or digit", key)
	}
	return validateText(fmt.Sprintf("the value of label %q", key), value, MaxLabelValueBytes)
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
