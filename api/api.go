// Package api defines the JSON bodies of gitfleet's REST API, version 1.
package api

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// OpenAPI is the OpenAPI description of the API, in YAML.
//
//go:embed openapi.yaml
var OpenAPI string

// Header names.
const (
	IdempotencyKeyHeader = "Idempotency-Key"
	RequestIDHeader      = "X-Request-Id"
	// RepositoryIDHeader makes a request fail with 404 unless the repository in its path has that id.
	RepositoryIDHeader = "X-Gitfleet-Repository-Id"
)

const maxNamePartLength = 100

// NullString is a string that is encoded as JSON null when it is empty.
type NullString string

// MarshalJSON implements json.Marshaler.
func (s NullString) MarshalJSON() ([]byte, error) {
	if s == "" {
		return []byte("null"), nil
	}
	return json.Marshal(string(s))
}

// ErrorResponse is the body of every REST response with a status of 400 or above.
type ErrorResponse struct {
	Error Error `json:"error"`
}

// Error describes a failed request.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	// Retryable is set if the request was not applied and may succeed when repeated.
	Retryable bool `json:"retryable"`
	// CurrentTip is the value of the ref that a commit, merge or ref change could not update, if that exists.
	CurrentTip string `json:"current_tip,omitempty"`
	// Paths lists up to 100 conflicting paths of a merge_conflict.
	Paths []string `json:"paths,omitempty"`
	// PathsBase64 has the exact form of each of Paths if any is not UTF-8.
	PathsBase64 [][]byte `json:"paths_base64,omitempty"`
}

const nameRule = "1 to 100 letters, digits, '.', '_' or '-', starting with a letter or digit"

// ValidateNamespace returns an error unless namespace is a valid namespace.
func ValidateNamespace(namespace string) error {
	if !isNamePart(namespace) {
		return fmt.Errorf("namespace %.120q is invalid: expected %s", namespace, nameRule)
	}
	return nil
}

// ValidateName returns an error unless name is a valid "namespace/name". The suffix ".git"
// is reserved because it is optional in URLs.
func ValidateName(name string) error {
	namespace, base, _ := strings.Cut(name, "/")
	if !isNamePart(namespace) || !isNamePart(base) {
		return fmt.Errorf("repository name %.220q is invalid: expected namespace/name, each part %s", name, nameRule)
	}
	if strings.HasSuffix(base, ".git") {
		return fmt.Errorf("repository name %q is invalid: the suffix .git belongs to the URL, not to the name", name)
	}
	return nil
}

func isNamePart(part string) bool {
	for i := range len(part) {
		c := part[i]
		isAlphanumeric := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		if !isAlphanumeric && (i == 0 || c != '.' && c != '_' && c != '-') {
			return false
		}
	}
	return part != "" && len(part) <= maxNamePartLength
}

// Page sizes of the endpoints that take a limit parameter.
const (
	DefaultPageSize = 100
	MaxPageSize     = 1000
)

// ParseLimit converts the value of a limit parameter, which may be empty.
func ParseLimit(text string) (int, error) {
	if text == "" {
		return DefaultPageSize, nil
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 || limit > MaxPageSize {
		return 0, fmt.Errorf("limit is %.40q: expected an integer from 1 to %d", text, MaxPageSize)
	}
	return limit, nil
}

// ParseFlag returns the Boolean parameter name, or false if query lacks it. An empty or repeated
// parameter is an error, because its sender may have meant true.
func ParseFlag(query url.Values, name string) (bool, error) {
	text := strings.Join(query[name], ",")
	value, err := strconv.ParseBool(text)
	if err != nil && query.Has(name) {
		return false, fmt.Errorf("%s is %.40q: expected true or false", name, text)
	}
	return value, nil
}

// BackupMediaType is the type of the requests and responses of /v1/backup.
const BackupMediaType = "application/vnd.gitfleet.backup.v1"
