package salvage

import (
	"fmt"
	"math"
	"slices"

	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb"
)

// loggedEffect locates an effect. Effect ids are random and each effect names its predecessor, so the id of a version
// selects one history, whatever else the log or the database has at the same sequence numbers.
type loggedEffect struct {
	parentID uint64
	location wal.Location
}

// walkLog returns the oldest version that the logged effects lead from to snapshot, but none before seq.
// It also returns those effects, newest first.
func (d *Disk) walkLog(layerID model.LayerID, seq uint64) (base model.LayerID, locations []wal.Location) {
	for base = layerID; base.Seq > seq; {
		effect, found := d.effects[base.EffectID]
		if !found {
			break
		}
		base.Seq, base.EffectID, locations = base.Seq-1, effect.parentID, append(locations, effect.location)
	}
	return base, locations
}

// findVersion returns the version at seq of the history that the catalog has.
func (d *Disk) findVersion(id model.RepoID, seq uint64) (model.LayerID, error) {
	if record := d.getRecord(id); record != nil {
		if base, _ := d.walkLog(record.State.GetLayerID(), seq); base.Seq == seq {
			return base, nil
		}
	}
	stored, err := readFirstDirectory(d.listDatabaseRoots(id), func(root string) (*layer.Layer, error) {
		return repodb.Load(nil, root, model.LayerID{Repo: id, Seq: seq}, seq)
	})
	if err != nil {
		return model.LayerID{}, err
	}
	return stored.GetSnapshot(id), nil
}

// loadNewestStoredLayer skips a final version, because the earlier ones have the objects that forks inherit.
func (d *Disk) loadNewestStoredLayer(id model.RepoID) (*layer.Layer, error) {
	root := d.getDatabaseRoot(id)
	newest, err := repodb.Load(nil, root, model.LayerID{Repo: id, Seq: math.MaxInt64}, 0)
	if err != nil || !isFinalVersion(newest) {
		return newest, err
	}
	versions, err := repodb.ListVersions(root, id)
	if err != nil || len(versions) < 2 {
		return newest, err
	}
	return repodb.Load(nil, root, versions[len(versions)-2], 0)
}

// isFinalVersion reports whether loaded results from a catalog.Commit with IsFinal.
func isFinalVersion(loaded *layer.Layer) bool { return loaded.Totals == layer.FinalTotals }

// loadLayer applies logged effects to the newest version that the database has in common with snapshot.
func (d *Disk) loadLayer(layerID model.LayerID) (_ *layer.Layer, err error) {
	layerID = d.resolveAlias(layerID)
	if layerID.EffectID == 0 && layerID.Seq > 0 { // The first release stored no id in a lineage.
		if layerID, err = d.findVersion(layerID.Repo, layerID.Seq); err != nil {
			return nil, err
		}
	}
	return readFirstDirectory(d.listDatabaseRoots(layerID.Repo), func(root string) (*layer.Layer, error) { return d.loadLayerFrom(root, layerID) })
}

func (d *Disk) loadLayerFrom(databaseRoot string, layerID model.LayerID) (loaded *layer.Layer, err error) {
	if stored, err := repodb.Load(nil, databaseRoot, layerID, 0); err == nil {
		if base, locations := d.walkLog(layerID, stored.Seq); base == stored.GetSnapshot(layerID.Repo) {
			return d.applyEffects(stored, locations)
		}
	}
	// The database is absent, damaged or of another history, so as much as possible comes from the log.
	base, locations := d.walkLog(layerID, 0)
	if loaded = new(layer.Layer); base.Seq > 0 {
		if loaded, err = repodb.Load(nil, databaseRoot, base, base.Seq); err != nil {
			return nil, err
		}
	}
	if loaded.EffectID != base.EffectID {
		return nil, fmt.Errorf("version %d of repository %s has the effect id %x, expected %x", base.Seq, base.Repo, loaded.EffectID, base.EffectID)
	}
	return d.applyEffects(loaded, locations)
}

// applyEffects takes a result of walkLog. It applies each effect by itself, so that retired packs do not add up in memory.
func (d *Disk) applyEffects(base *layer.Layer, locations []wal.Location) (*layer.Layer, error) {
	for _, location := range slices.Backward(locations) {
		command, err := d.readCommand(location)
		if err != nil {
			return nil, err
		}
		effects, err := layer.DecodeEffects([][]byte{command.GetEffect().Data})
		if err == nil {
			base, err = base.Apply(effects)
		}
		if err != nil {
			return nil, err
		}
	}
	return base, nil
}

// readExtent returns the verified bytes [start, end) of extent. start is a multiple of 64 KiB.
func (d *Disk) readExtent(extent model.Extent, start, end int64) ([]byte, error) {
	if !extent.IsRows() {
		data := make([]byte, end-start)
		return readFirstDirectory(d.extentDirectories, func(directory string) ([]byte, error) {
			return data, filestore.ReadExtent(directory, extent, data, start)
		})
	}
	location, isLogged := d.rowExtents[extent.ID]
	if !isLogged {
		return readFirstDirectory(d.listDatabaseRoots(extent.Repo), func(root string) ([]byte, error) { return repodb.ReadChunks(root, extent, start, end) })
	}
	command, err := d.readCommand(location)
	if err != nil {
		return nil, err
	}
	_, position := extent.GetRowKey()
	return command.GetEffect().Rows[position].Data[start:end], nil
}
