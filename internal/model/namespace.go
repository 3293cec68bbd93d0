package model

import "strings"

// GetNamespace returns the namespace of a repository name. A namespace is returned unchanged.
func GetNamespace(name string) string {
	namespace, _, _ := strings.Cut(name, "/")
	return namespace
}
