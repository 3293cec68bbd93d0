package backup

import (
	"context"
	"errors"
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
	t = t.selectPages(prefix)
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

// selectPages returns the pages that can have a key with prefix.
func (t table) selectPages(prefix string) table {
	if prefix == "" {
		return t
	}
	return t[t.searchPage(prefix):min(t.searchPage(prefix+"\xff")+1, len(t))]
}

// visitIntactEntries is visitEntries, but it passes a damaged page to onDamage and continues.
// visit must not return errDamaged.
func (t table) visitIntactEntries(ctx context.Context, source rangeReader, prefix string, onDamage func(pageLocation, error), visit func(tableEntry) error) error {
	for _, page := range t.selectPages(prefix) {
		if err := (table{page}).visitEntries(ctx, source, prefix, visit); errors.Is(err, errDamaged) {
			onDamage(page, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// ignoreLayerPage is an onDamage for the table of layers. The repositories that need an absent layer report it.
func ignoreLayerPage(pageLocation, error) {}
