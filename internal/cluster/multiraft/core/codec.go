package core

import (
	"encoding/binary"
	"errors"

	"gitfleet/internal/model"
)

// Log records and messages are sequences of unsigned varints and length-prefixed byte strings.

var errMalformed = errors.New("truncated or malformed encoding")

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendBytes(buffer, data []byte) []byte {
	return append(appendIntegers(buffer, uint64(len(data))), data...)
}

func appendNodes(buffer []byte, nodes []model.NodeID) []byte {
	buffer = appendIntegers(buffer, uint64(len(nodes)))
	for _, node := range nodes {
		buffer = appendIntegers(buffer, uint64(node))
	}
	return buffer
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// decoder reads from data. After the first failure err is set and every read returns zero.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) setMalformed() { d.data, d.err = nil, errMalformed }

func (d *decoder) readInteger() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.setMalformed()
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readBool() bool { return d.readInteger() != 0 }

// readCount reads the length of a sequence whose elements take at least one byte each.
func (d *decoder) readCount() int {
	count := d.readInteger()
	if count > uint64(len(d.data)) {
		d.setMalformed()
		return 0
	}
	return int(count)
}

// readBytes returns a part of data, or nil for an empty string.
func (d *decoder) readBytes() (value []byte) {
	if size := d.readCount(); size > 0 {
		value, d.data = d.data[:size:size], d.data[size:]
	}
	return value
}

func (d *decoder) readNodes() (nodes []model.NodeID) {
	for range d.readCount() {
		nodes = append(nodes, model.NodeID(d.readInteger()))
	}
	return nodes
}

func (d *decoder) readEntryID() entryID {
	return entryID{index: d.readInteger(), term: d.readInteger()}
}
