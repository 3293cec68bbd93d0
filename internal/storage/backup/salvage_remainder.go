package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
)

// saveRemainder saves newest without its unreadable packs, because the writes after a lost pack may not depend on it. That is
// no true version, so it gets another id and name. It saves nothing if the refs of newest are unreadable too.
func (s *salvager) saveRemainder(ctx context.Context, newest model.Repository) error {
	original, name := newest.State.GetLayerID(), newest.Name
	copier := s.newLayerCopier()
	exported, err := copier.exportLayer(ctx, &backupapi.ExportCall{LayerID: original})
	if isClusterError(err) {
		return ctx.Err()
	} else if err != nil {
		return err
	}
	exported.Packs = slices.DeleteFunc(exported.Packs, func(part backupapi.Part) bool {
		readErr := copier.storeExtents(ctx, []backupapi.Part{part})
		if !isClusterError(readErr) {
			err = cmp.Or(err, readErr)
		}
		return readErr != nil
	})
	const shardBytes = 4
	digest := sha256.Sum256([]byte("remainder " + makeLayerKey(original)))
	copy(newest.State.ID[shardBytes:], digest[:])
	newest.Name, exported.LayerID.Repo = "salvaged/"+newest.State.ID.String(), newest.State.ID
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return err
	}
	if err := copier.storeLayer(ctx, exported); err != nil {
		return err
	}
	changes, err := s.copyLineage(ctx, &newest.State)
	if err != nil {
		return err
	}
	s.addDamage(newest.Name, append(changes, fmt.Sprintf("it is version %d of %s without the lost packs, so only the branches that do not need those can be fetched", original.Seq, name))...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unlistedRecords = append(s.unlistedRecords, newest.SelectBackedUpFields())
	return nil
}

// addUnlistedRecords merges c.unlistedRecords into the finished table of repositories.
func (c *creation) addUnlistedRecords(ctx context.Context) error {
	if len(c.unlistedRecords) == 0 {
		return nil
	}
	merged, records := c.scratch.getTable("u"), tableWriter{storePage: c.storePage}
	err := c.manifest.Repositories.visitEntries(ctx, c.writer, "", func(entry tableEntry) error { return merged.putValue(entry.Key, entry.Value) })
	for _, record := range c.unlistedRecords {
		// A repository that has the name was restored from an earlier salvage of the same version.
		existing, readErr := merged.getValue(record.Name)
		if err = cmp.Or(err, readErr); existing == nil && err == nil {
			err = merged.putValue(record.Name, encodeValue(&record))
			c.manifest.RepositoryCount++
		}
	}
	if err == nil {
		err = merged.visitEntries(func(entry tableEntry) error { return records.addEntry(entry.Key, slices.Clone(entry.Value)) })
	}
	err = cmp.Or(err, records.endPage())
	c.manifest.Repositories = records.pages
	return err
}
