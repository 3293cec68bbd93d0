package backup

import (
	"context"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	// meanPageEntries is the mean distance between the keys that end a page. Because keys choose
	// the boundaries, a page without a change has the same content in the next backup.
	meanPageEntries = 256
	maxPageBytes    = 4 << 20
)

// tableWriter receives entries in key order.
type tableWriter struct {
	storePage func(content []byte) (block, error)
	pages     table
	page      tablePage
	pageBytes int
}

func (w *tableWriter) addEntry(key string, value []byte) error {
	w.page = append(w.page, tableEntry{Key: key, Value: value})
	w.pageBytes += len(key) + len(value)
	if xxhash.Sum64String(key)%meanPageEntries == 0 || w.pageBytes >= maxPageBytes {
		return w.endPage()
	}
	return nil
}

func (w *tableWriter) endPage() error {
	if len(w.page) == 0 {
		return nil
	}
	stored, err := w.storePage(encodeValue(w.page))
	w.pages = append(w.pages, pageLocation{LastKey: w.page[len(w.page)-1].Key, Block: stored})
	w.page, w.pageBytes = nil, 0
	return err
}

// searchPage returns the index of the first page that has a key of at least key.
func (t table) searchPage(key string) int {
	index, _ := slices.BinarySearchFunc(t, key, func(page pageLocation, key string) int { return strings.Compare(page.LastKey, key) })
	return index
}

// visitEntries calls visit, in order, with the entries whose key has prefix, which is text.
func (t table) visitEntries(ctx context.Context, source rangeReader, prefix string, visit func(tableEntry) error) error {
	if prefix != "" {
		t = t[t.searchPage(prefix):min(t.searchPage(prefix+"\xff")+1, len(t))]
	}
	blocks := make([]block, len(t))
	for index := range t {
		blocks[index] = t[index].Block
	}
	pages := &blockStream{ctx: ctx, source: source, blocks: blocks}
	for range blocks {
		page, err := decodeValue[tablePage](pages.readNext())
		if err != nil {
			return err
		}
		for _, entry := range *page {
			if !strings.HasPrefix(entry.Key, prefix) {
				continue
			}
			if err := visit(entry); err != nil {
				return err
			}
		}
	}
	return nil
}
