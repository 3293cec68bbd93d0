package sqlitefile

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrStop is returned by a visitor to end a scan.
var ErrStop = errors.New("stop the scan")

// The first byte of a B-tree page. A WITHOUT ROWID table consists of index pages.
const (
	interiorIndexPage = 2
	interiorTablePage = 5
	leafIndexPage     = 10
	leafTablePage     = 13
)

const (
	cellCountField = 3
	leafHeaderSize = 8
	pageNumberSize = 4
	// maxDepth is SQLite's own limit.
	maxDepth = 20
)

// node is a page of a B-tree.
type node struct {
	page            []byte
	isLeaf, isTable bool
	// cellOffsets has two bytes for each cell.
	cellOffsets []byte
	rightChild  uint32
}

// cell is an entry of a node. Which fields are set depends on the type of the page.
type cell struct {
	leftChild   uint32
	rowID       int64
	payloadSize int64
	// content starts with the payload and extends to the end of the page.
	content []byte
}

func (f *File) readNode(number uint32, depth int) (node, error) {
	page, err := f.readPage(number)
	if err != nil {
		return node{}, err
	}
	kind := page[0]
	n := node{page: page, isLeaf: kind == leafIndexPage || kind == leafTablePage, isTable: kind == interiorTablePage || kind == leafTablePage}
	start, cellCount := leafHeaderSize, int(binary.BigEndian.Uint16(page[cellCountField:]))
	if !n.isLeaf {
		n.rightChild, start = binary.BigEndian.Uint32(page[start:]), start+pageNumberSize
	}
	if !n.isLeaf && !n.isTable && kind != interiorIndexPage || start+2*cellCount > len(page) || depth > maxDepth {
		return node{}, newInvalidError("page %d at depth %d has type %d and %d cells", number, depth, kind, cellCount)
	}
	n.cellOffsets = page[start : start+2*cellCount]
	return n, nil
}

func (n *node) countCells() int { return len(n.cellOffsets) / 2 }

// hasRows is false for the interior pages of a rowid table, which hold only keys.
func (n *node) hasRows() bool { return n.isLeaf || !n.isTable }

func (n *node) parseCell(index int) (c cell, err error) {
	offset := int(binary.BigEndian.Uint16(n.cellOffsets[2*index:]))
	if offset+pageNumberSize > len(n.page) {
		return c, newInvalidError("cell %d has offset %d", index, offset)
	}
	c.content = n.page[offset:]
	if !n.isLeaf {
		c.leftChild, c.content = binary.BigEndian.Uint32(c.content), c.content[pageNumberSize:]
	}
	if n.hasRows() {
		c.payloadSize, c.content, err = parseVarint(c.content)
	}
	if n.isTable && err == nil {
		c.rowID, c.content, err = parseVarint(c.content)
	}
	return c, err
}

// ScanTable calls visit with each row of the table at rootPage, in key order, until it returns
// an error. ErrStop ends the scan without one.
func (f *File) ScanTable(rootPage uint32, visit func(*Row) error) error {
	return f.ScanTableFrom(rootPage, math.MinInt64, visit)
}

// ScanTableFrom is ScanTable for the rows whose ID is at least firstID.
func (f *File) ScanTableFrom(rootPage uint32, firstID int64, visit func(*Row) error) error {
	return f.runScan(rootPage, scan{firstID: firstID, visit: visit})
}

// ScanIndex is ScanTable for a WITHOUT ROWID table. If skipsRowsBefore returns true for a later
// row, the scan may omit the rows between the last visited one and that one.
func (f *File) ScanIndex(rootPage uint32, skipsRowsBefore func(*Row) bool, visit func(*Row) error) error {
	return f.runScan(rootPage, scan{skipsRowsBefore: skipsRowsBefore, visit: visit})
}

type scan struct {
	firstID         int64
	skipsRowsBefore func(*Row) bool
	visit           func(*Row) error
}

func (f *File) runScan(rootPage uint32, s scan) error {
	f.remainingReadCount = 2 * f.pageCount // skipsRowsBefore and visit may read the same overflow pages.
	if err := f.scanNode(rootPage, 1, s); !errors.Is(err, ErrStop) {
		return err
	}
	return nil
}

func (f *File) scanNode(number uint32, depth int, s scan) error {
	n, err := f.readNode(number, depth)
	for index := 0; err == nil && index < n.countCells(); index++ {
		var c cell
		if c, err = n.parseCell(index); err != nil || c.rowID < s.firstID {
			continue
		}
		skipsChild := n.isLeaf
		if !skipsChild && n.hasRows() && s.skipsRowsBefore != nil {
			err = f.visitRow(&c, n.isTable, func(row *Row) error {
				skipsChild = s.skipsRowsBefore(row)
				return nil
			})
		}
		if err == nil && !skipsChild {
			err = f.scanNode(c.leftChild, depth+1, s)
		}
		if err == nil && n.hasRows() {
			err = f.visitRow(&c, n.isTable, s.visit)
		}
	}
	if err != nil || n.isLeaf {
		return err
	}
	return f.scanNode(n.rightChild, depth+1, s)
}

// ReadLastRow calls visit with the last row of the table at rootPage, unless that is empty.
func (f *File) ReadLastRow(rootPage uint32, visit func(*Row) error) error {
	f.remainingReadCount = f.pageCount
	n, err := f.readNode(rootPage, 1)
	for depth := 2; err == nil && !n.isLeaf; depth++ {
		n, err = f.readNode(n.rightChild, depth)
	}
	if err != nil || n.countCells() == 0 {
		return err
	}
	last, err := n.parseCell(n.countCells() - 1)
	if err != nil {
		return err
	}
	return f.visitRow(&last, n.isTable, visit)
}

// parseVarint decodes SQLite's big-endian integer of one to nine bytes.
func parseVarint(data []byte) (value int64, rest []byte, err error) {
	for index, part := range data {
		if index == 8 {
			return value<<8 | int64(part), data[index+1:], nil
		}
		if value = value<<7 | int64(part&0x7f); part < 0x80 {
			return value, data[index+1:], nil
		}
	}
	return 0, nil, newInvalidError("a varint is truncated after %d bytes", len(data))
}
