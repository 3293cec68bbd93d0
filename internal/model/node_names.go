package model

import (
	"log/slog"
	"strconv"
	"sync"
)

// nodeNames maps a NodeID to its name. An id is a hash of the name, so an entry is valid in every cluster.
var nodeNames sync.Map

// RegisterNodeName makes the id of the node with the given name print as that name.
func RegisterNodeName(name string) { nodeNames.LoadOrStore(NewNodeID(name), name) }

// String returns the node's name, or its decimal id if no name is registered. Messages format ids with %v.
func (id NodeID) String() string {
	name, found := nodeNames.Load(id)
	if !found {
		return strconv.FormatUint(uint64(id), 10)
	}
	return name.(string)
}

// LogValue implements slog.LogValuer.
func (id NodeID) LogValue() slog.Value { return slog.StringValue(id.String()) }
