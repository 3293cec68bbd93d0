package repodb

import (
	"maps"
	"slices"

	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
)

// difference accumulates the effects between two kept versions, so that a pack or a ref
// value that no kept version can see is never written.
type difference struct {
	refs         map[string]*layer.RefEntry
	retiredPacks []layer.OrdinalRange
	addedPacks   []*layer.Pack
	// visible is as of the last version that was written.
	visible *visiblePacks
}

func (d *difference) addEffect(effect *layer.Effect) {
	entries := effect.AppendRefEntries(nil)
	for index := range entries {
		d.refs[entries[index].Ref.Name] = &entries[index]
	}
	if retired := effect.RetiredPacks; retired.Start < retired.End {
		d.retiredPacks = append(d.retiredPacks, retired)
		d.addedPacks = slices.DeleteFunc(d.addedPacks, func(pack *layer.Pack) bool { return retired.Contains(pack.Ordinal) })
	}
	d.addedPacks = append(d.addedPacks, effect.AddedPacks...)
}

// applyEffects stores the encoded effects that follow the newest version of the tables.
func (db *database) applyEffects(update *tableUpdate) (err error) {
	current, pending := update.version, difference{refs: make(map[string]*layer.RefEntry), visible: update.visible}
	for _, encoded := range update.effects {
		var effect layer.Effect
		if err := layer.Decode(encoded, &effect); err != nil {
			return err
		}
		if current.Summary, err = current.Summary.Advance(&effect); err != nil {
			return err
		}
		seq := current.Summary.Seq
		event := effect.GetEvent(seq)
		if _, err := db.executeStatement(`INSERT INTO events VALUES (?, ?)`, int64(seq), db.encodeRecord(&event)); err != nil {
			return err
		}
		if seq >= update.firstDroppedSeq {
			if err := db.insertDroppedTargets(&event); err != nil {
				return err
			}
		}
		pending.addEffect(&effect)
		if update.kept.Contains(seq) {
			if err := db.writeVersion(&current, &pending, update.readRows); err != nil {
				return err
			}
			clear(pending.refs)
			pending.retiredPacks, pending.addedPacks = nil, nil
		}
	}
	return nil
}

// writeVersion stores pending as the difference between current and the version before it.
func (db *database) writeVersion(current *version, pending *difference, readRows RowsReader) error {
	if err := db.writeRefs(current, pending); err != nil {
		return err
	}
	if err := db.writePacks(current, pending, readRows); err != nil {
		return err
	}
	current.packSeqs = pending.visible.encodeSeqs()
	_, err := db.executeStatement(`INSERT INTO versions VALUES (?, ?)`, int64(current.Summary.Seq), db.encodeRecord(current))
	return err
}

func (db *database) writeRefs(current *version, pending *difference) error {
	seq := int64(current.Summary.Seq)
	for _, name := range slices.Sorted(maps.Keys(pending.refs)) {
		retiredCount, err := db.executeStatement(`UPDATE refs SET retired_seq = ?1
			WHERE name = ?2 AND added_seq = (SELECT max(added_seq) FROM refs WHERE name = ?2) AND retired_seq > ?1`, seq, []byte(name))
		if err != nil {
			return err
		}
		current.RowCount -= retiredCount
		if entry := pending.refs[name]; entry.IsStored() {
			if _, err := db.executeStatement(`INSERT INTO refs VALUES (?, ?, ?, ?)`, []byte(name), seq, int64(maxSeq), db.encodeRecord(entry)); err != nil {
				return err
			}
			current.RowCount++
		}
	}
	return nil
}

func (db *database) writePacks(current *version, pending *difference, readRows RowsReader) error {
	seq := int64(current.Summary.Seq)
	for _, retired := range pending.retiredPacks {
		expectedCount := pending.visible.retirePacks(retired)
		// With their number known, the scan ends at the oldest retired row.
		retiredCount, err := db.executeStatement(`UPDATE packs SET retired_seq = ?1 WHERE rowid IN
			(SELECT rowid FROM packs WHERE ordinal >= ?2 AND ordinal < ?3 AND retired_seq > ?1 ORDER BY rowid DESC LIMIT ?4)`,
			seq, retired.Start, retired.End, expectedCount)
		if err != nil {
			return err
		}
		if expectedCount >= 0 && retiredCount != expectedCount {
			return status.Errorf(status.Corrupt, "seq %d retires %d packs, expected %d", seq, retiredCount, expectedCount)
		}
		current.RowCount -= retiredCount
	}
	for _, pack := range pending.addedPacks {
		if _, err := db.executeStatement(`INSERT INTO packs VALUES (?, ?, ?, ?)`, pack.Ordinal, seq, int64(maxSeq), db.encodeRecord(pack)); err != nil {
			return err
		}
		pending.visible.addPack(packKey{pack.Ordinal, seq})
		if pack.IsRows() {
			if err := db.writeChunks(pack, seq, readRows); err != nil {
				return err
			}
		}
		current.RowCount++
	}
	return nil
}
