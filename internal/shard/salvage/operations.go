package salvage

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/shardapi"
)

// CallBackupOperation answers those operations of package backupapi that only read.
func (d *Disk) CallBackupOperation(ctx context.Context, operation string, message []byte, _ func() io.Reader) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	switch operation {
	case backupapi.ListOperation:
		return serveCall(message, d.listRecords)
	case backupapi.ExportOperation:
		return serveCall(message, d.exportLayer)
	case backupapi.ListRevocationsOperation:
		return serveCall(message, d.listRevocations)
	case backupapi.DescribeAncestorOperation: // The ancestors' shards may be on other nodes.
		return new(backupapi.Ancestor).MarshalMsg(nil)
	case backupapi.ReadOperation:
		var call backupapi.ReadCall
		if _, err := call.UnmarshalMsg(message); err != nil {
			return nil, err
		}
		return d.readExtent(call.Extent, call.Offset, min(call.Extent.Size, call.Offset+backupapi.MaxReadBytes))
	}
	return nil, fmt.Errorf("a stopped node does not serve the operation %s", operation)
}

func serveCall[Q any, P interface {
	*Q
	msgp.Unmarshaler
}](message []byte, handle func(P) (msgp.Marshaler, error)) ([]byte, error) {
	call := P(new(Q))
	if _, err := call.UnmarshalMsg(message); err != nil {
		return nil, err
	}
	response, err := handle(call)
	if err != nil {
		return nil, err
	}
	return response.MarshalMsg(nil)
}

// listRecords ignores call.Prefix, which a backup does not set.
func (d *Disk) listRecords(call *backupapi.ListCall) (msgp.Marshaler, error) {
	start := sort.Search(len(d.records), func(index int) bool { return d.records[index].Name > call.AfterName })
	return shardapi.Repositories(d.records[start:min(start+call.Limit, len(d.records))]), nil
}

// exportLayer exports call.LayerID, whether or not the catalog still retains it.
func (d *Disk) exportLayer(call *backupapi.ExportCall) (msgp.Marshaler, error) {
	exported, err := d.loadLayer(call.LayerID)
	if err != nil {
		return nil, err
	}
	response := &backupapi.ExportResponse{LayerID: call.LayerID, Totals: exported.Totals}
	response.Repository.Name = getFallbackName(call.LayerID.Repo)
	if record := d.getRecord(call.LayerID.Repo); record != nil {
		response.Repository = *record
	}
	response.RefParts, response.Packs = backupapi.SplitLayer(exported, call.KnownHashes)
	return response, nil
}

// listRevocations merges the pages of all shards, of which any may lag.
func (d *Disk) listRevocations(call *backupapi.Revocations) (msgp.Marshaler, error) {
	var tokens []model.TokenID
	for _, c := range d.catalogs {
		tokens = append(tokens, c.ListNamespaceRevocations(call.After, backupapi.MaxRevocations)...)
	}
	slices.SortFunc(tokens, func(a, b model.TokenID) int { return strings.Compare(string(a[:]), string(b[:])) })
	tokens = slices.Compact(tokens)
	return &backupapi.Revocations{Tokens: tokens[:min(len(tokens), backupapi.MaxRevocations)]}, nil
}
