package catalog

import (
	"iter"
	"strings"

	"gitfleet/internal/model"
)

func makeLabelPrefix(label string) string { return labelTable + label + "\x00" }

func (c *Catalog) indexLabels(repository *model.Repository) {
	for _, label := range repository.Labels {
		c.insertRow(makeLabelPrefix(label)+repository.Name, new(numberRow))
	}
}

func (c *Catalog) unindexLabels(repository *model.Repository) {
	for _, label := range repository.Labels {
		c.removeRow(makeLabelPrefix(label) + repository.Name)
	}
}

// ListByLabels is ListByName for the repositories that have every one of labels. It seeks each
// label's index to the last name found in another, so the rarest label determines its cost.
func (c *Catalog) ListByLabels(labels model.Labels, prefix, afterName string) iter.Seq[*model.Repository] {
	if len(labels) == 0 {
		return c.ListByName(prefix, afterName)
	}
	return func(yield func(*model.Repository) bool) {
		candidate, matchCount := max(prefix, afterName+"\x00"), 0
		for index := 0; ; index = (index + 1) % len(labels) {
			name, row := findFirstRow[numberRow](&c.overlay, makeLabelPrefix(labels[index]), candidate)
			if row == nil || !strings.HasPrefix(name, prefix) {
				return
			}
			if name != candidate {
				candidate, matchCount = name, 0
			}
			matchCount++
			if matchCount < len(labels) {
				continue
			}
			if repository := c.FindRepository(name); repository.Phase == model.Live && !yield(repository) {
				return
			}
			candidate, matchCount = name+"\x00", 0
		}
	}
}
