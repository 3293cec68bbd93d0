package layer

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"
)

// A run has the MessagePack encoding of a []RefEntry. It never builds that slice, which with its names needs twice the memory of the run.

// MarshalMsg implements msgp.Marshaler.
func (r *run) MarshalMsg(output []byte) (_ []byte, err error) {
	output = msgp.AppendArrayHeader(output, uint32(r.getLength()))
	var entry RefEntry
	for index := 0; index < r.getLength() && err == nil; index++ {
		r.getEncoded(index).decode(&entry)
		output, err = entry.MarshalMsg(output)
	}
	return output, err
}

// Msgsize implements msgp.Sizer.
func (r *run) Msgsize() int {
	size := msgp.ArrayHeaderSize
	var entry RefEntry
	for index := range r.getLength() {
		r.getEncoded(index).decode(&entry)
		size += entry.Msgsize()
	}
	return size
}

// UnmarshalMsg implements msgp.Unmarshaler for a new run, which does not alias input. The entries must be sorted by name.
func (r *run) UnmarshalMsg(input []byte) ([]byte, error) {
	var count, size int
	if _, err := visitEncodedEntries(input, func(entry *RefEntry) { count, size = count+1, size+measureEntry(entry) }); err != nil {
		return input, err
	}
	builder := newRunBuilder(count, size)
	rest, err := visitEncodedEntries(input, builder.addEntry)
	built := builder.finish()
	r.data, r.offsets = built.data, built.offsets
	return rest, err
}

// visitEncodedEntries decodes the []RefEntry at the start of input. The argument of visit is valid only during that call.
func visitEncodedEntries(input []byte, visit func(*RefEntry)) (rest []byte, err error) {
	count, rest, err := msgp.ReadArrayHeaderBytes(input)
	var entry RefEntry
	for ; count > 0 && err == nil; count-- {
		if rest, err = entry.unmarshalInPlace(rest); err == nil {
			visit(&entry)
		}
	}
	return rest, err
}

// unmarshalInPlace is UnmarshalMsg with a name that aliases input.
func (e *RefEntry) unmarshalInPlace(input []byte) (rest []byte, err error) {
	const tupleHeaders = "\x92\x93" // Those of a RefEntry and of its model.Ref.
	if headers := input[:min(len(input), len(tupleHeaders))]; string(headers) != tupleHeaders {
		return input, fmt.Errorf("a ref entry starts with %x, expected %x", headers, tupleHeaders)
	}
	name, rest, err := msgp.ReadStringZC(input[len(tupleHeaders):])
	if err != nil {
		return input, err
	}
	e.Ref.Name = msgp.UnsafeString(name)
	if rest, err = e.Ref.ID.UnmarshalMsg(rest); err != nil {
		return input, err
	}
	if rest, err = e.Ref.Peeled.UnmarshalMsg(rest); err != nil {
		return input, err
	}
	e.HidesInherited, rest, err = msgp.ReadBoolBytes(rest)
	return rest, err
}
