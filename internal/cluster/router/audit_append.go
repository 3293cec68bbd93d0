package router

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// A record without a log entry of its own may have to wait for a quorum. Meanwhile a file has its call, which names a
// shard before that can have the record. So a node that has crashed repeats it only there, under the same key.

const (
	auditProbeTimeout = 500 * time.Millisecond
	// auditFileSuffix has the version of the files.
	auditFileSuffix = ".v1"
)

// OpenAuditDirectory precedes the first request. It returns a function that stores the records which an earlier
// process has left in directory, oldest first, until its context ends.
func (r *Router) OpenAuditDirectory(directory string) (resume func(context.Context)) {
	r.auditDirectory = directory
	entries, _ := os.ReadDir(directory) // The first record creates it.
	return func(ctx context.Context) {
		for _, entry := range entries {
			if filepath.Ext(entry.Name()) != auditFileSuffix {
				continue
			}
			call, err := decodeResult[shardapi.AppendAuditCall](os.ReadFile(filepath.Join(directory, entry.Name())))
			for err == nil && r.directory.GetShardCount() == 0 {
				if !wait.Sleep(ctx, time.Second) {
					return
				}
			}
			if err == nil {
				err = r.sendAuditCall(ctx, entry.Name(), call)
			}
			if err != nil && ctx.Err() == nil {
				slog.Warn("an audit record of an earlier process is not stored", "file", filepath.Join(directory, entry.Name()), "error", err)
			}
		}
	}
}

// AppendAuditRecord implements shardapi.Backend.
func (r *Router) AppendAuditRecord(ctx context.Context, record *model.AuditRecord) error {
	call := &shardapi.AppendAuditCall{Record: *record}
	rand.Read(call.Key[:])
	fileName := fmt.Sprintf("%020d-%x%s", time.Now().UnixNano(), call.Key, auditFileSuffix)
	r.writeAuditFile(fileName, call)
	return r.sendAuditCall(ctx, fileName, call)
}

// sendAuditCall stores call.Record in call.Shard, or in any shard if that is 0. It then removes the file fileName.
func (r *Router) sendAuditCall(ctx context.Context, fileName string, call *shardapi.AppendAuditCall) error {
	shards := listDataShards(r.directory)
	if len(shards) == 0 {
		return errNoPlacementMap
	}
	isBound := call.Shard != 0 // Once a shard may have stored the record, only that shard can prevent a duplicate.
	// The records of one request are in order if they share a shard.
	call.Shard = cmp.Or(call.Shard, model.FindShard(call.Record.RequestID, len(shards)))
	for backoff := (wait.Backoff{Initial: initialRetryDelay, Max: time.Second}); ; {
		var err error
		if !isBound {
			// A read finds a shard that has a quorum. One without could hold the write for long, with an unknown outcome.
			probeCtx, cancel := context.WithTimeout(ctx, auditProbeTimeout)
			_, err = Call(probeCtx, r, shardapi.ReadAudit, &shardapi.ReadAuditCall{Shards: []model.ShardID{call.Shard}})
			if cancel(); err == nil {
				r.writeAuditFile(fileName, call)
			}
		}
		if err == nil {
			_, err = CallRepeatableWrite(ctx, r, shardapi.AppendAudit, call)
			isBound = isBound || !status.IsRefusal(err)
		}
		if err == nil {
			r.removeAuditFile(fileName)
		}
		if err == nil || !backoff.Wait(ctx) {
			return err
		}
		if !isBound {
			call.Shard = shards[mathrand.N(len(shards))]
		}
	}
}

// writeAuditFile only warns of a failure, because a full disk must not keep the record from a shard.
func (r *Router) writeAuditFile(fileName string, call *shardapi.AppendAuditCall) {
	if r.auditDirectory == "" {
		return
	}
	data, _ := call.MarshalMsg(nil) // Only interface and extension fields can fail.
	if err := cmp.Or(
		os.MkdirAll(r.auditDirectory, 0o700), durable.SyncDirectory(filepath.Dir(r.auditDirectory)), durable.WriteFile(filepath.Join(r.auditDirectory, fileName), data),
	); err != nil {
		slog.Warn("an audit record is only in memory until a shard has stored it", "request_id", call.Record.RequestID, "error", err)
	}
}

// removeAuditFile ignores errors, because the key of a remaining file prevents a duplicate.
func (r *Router) removeAuditFile(fileName string) {
	if r.auditDirectory != "" && os.Remove(filepath.Join(r.auditDirectory, fileName)) == nil {
		_ = durable.SyncDirectory(r.auditDirectory)
	}
}
