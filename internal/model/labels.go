package model

import (
	"slices"
	"strings"
)

// Labels is a sorted list of strings of the form KEY=VALUE. Unlike a map, it has one encoding.
type Labels []string

// NewLabels converts a map whose keys contain no "=".
func NewLabels(values map[string]string) (labels Labels) {
	for key, value := range values {
		labels = append(labels, key+"="+value)
	}
	slices.Sort(labels)
	return labels
}

// ConvertToMap reverses NewLabels. The result is not nil.
func (l Labels) ConvertToMap() map[string]string {
	values := make(map[string]string, len(l))
	for _, label := range l {
		key, value, _ := strings.Cut(label, "=")
		values[key] = value
	}
	return values
}

// ApplyChange returns the labels after change, and does not modify l.
func (l Labels) ApplyChange(change *LabelChange) Labels {
	values := l.ConvertToMap()
	if values[change.Key] = change.Value; change.IsDeletion {
		delete(values, change.Key)
	}
	return NewLabels(values)
}
