package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// A restore from a backup builds each repository in the phase model.Importing, in which it has no
// name. The import pins the versions that forks are going to inherit, until it is released or
// expires. A record that it has not published by then is deleted, and so becomes a deleted ancestor
// if forks have pinned it. See journal/design/backup.md.

const (
	// importLifetime bounds the duration of a restore, and how long an abandoned one holds data. It is in milliseconds.
	importLifetime = 7 * 24 * 60 * 60 * 1000
	// maxUnpinsPerExpiry bounds the versions of one import that an Expire command unpins.
	maxUnpinsPerExpiry = 16
)

// Import is a command on an import. Its fields apply in order.
type Import struct {
	ID model.ImportID `msg:"i"`
	// ReleasesKey releases every import with ID.Key.
	ReleasesKey bool `msg:"x,omitempty"`
	// Begins adds the import. Its repository is Create or, if that is nil, an existing one.
	Begins bool              `msg:"b,omitempty"`
	Create *model.Repository `msg:"c,omitempty"`
	// Effect follows ExpectedSeq, and closes Stage unless that is 0.
	Effect      *Effect `msg:"e,omitempty"`
	ExpectedSeq uint64  `msg:"s,omitempty"`
	Stage       uint64  `msg:"g,omitempty"`
	// Pins lists versions that are retained, or the one that Effect produces.
	Pins     []model.VersionMapping `msg:"p,omitempty"`
	Finishes bool                   `msg:"f,omitempty"`
	// Publish has the settings and the lineage with which the repository becomes live.
	Publish *model.Repository `msg:"l,omitempty"`
}

type importRow struct {
	Repo       model.RepoID `msg:"r"`
	ExpiresAt  int64        `msg:"x"`
	IsFinished bool         `msg:"f,omitempty"`
	IsReleased bool         `msg:"d,omitempty"`
}

func makeImportSuffix(id model.ImportID) string { return appendNumber(string(id.Key[:]), id.Nonce) }

// newImportHolder returns the holder that stands for the row of importPinTable at key.
func newImportHolder(key string) model.RepoID {
	digest := sha256.Sum256([]byte(key))
	return newHolder(ImportReference, binary.BigEndian.Uint64(digest[:]))
}

// GetImportingRepository returns the record of an import that accepts steps, or Conflict.
func (c *Catalog) GetImportingRepository(id model.ImportID) (*model.Repository, error) {
	row := getRow[importRow](&c.overlay, importTable+makeImportSuffix(id))
	if row == nil || row.IsFinished || row.IsReleased || row.Repo != id.Repo {
		return nil, status.Errorf(status.Conflict, "the import into repository %s has ended, or the same restore was started again", id.Repo)
	}
	return c.GetRepository(id.Repo), nil
}

func (c *Catalog) checkImport(command *Import) error {
	if command.Begins {
		for _, pin := range command.Pins {
			if !c.RetainsVersion(command.ID.Repo, pin.Restored.Seq) {
				return status.Errorf(status.Unavailable, "version %d of repository %s was removed meanwhile", pin.Restored.Seq, command.ID.Repo)
			}
		}
	}
	if command.ReleasesKey {
		return nil
	}
	repository, err := c.GetImportingRepository(command.ID)
	switch {
	case err != nil:
		return err
	case command.Effect != nil && (repository.State.Seq != command.ExpectedSeq || command.Stage != 0 && c.IsStageClosed(command.Stage)):
		return ErrStale
	case command.Publish != nil:
		return c.checkNameFree(repository.Name)
	}
	return nil
}

func (c *Catalog) applyImport(command *Import, now int64) error {
	if err := c.checkImport(command); err != nil {
		return err
	}
	id, suffix := command.ID.Repo, makeImportSuffix(command.ID)
	if command.ReleasesKey {
		c.releaseImports(command.ID.Key, now)
	}
	if command.Create != nil {
		c.trackRestoredFork(command.Create)
		c.insertRow(makeRepoKey(repositoryTable, id), command.Create)
	}
	if command.Effect != nil {
		repository := *c.GetRepository(id)
		c.appendEffect(&repository, command.Effect)
		c.closeStage(command.Stage, command.Effect.Change.AddedExtents)
		c.putRepository(&repository)
	}
	for _, pin := range command.Pins {
		if key, existing := c.findImportPin(suffix, pin.Source, c.importsVersionsOfOneSeq()); existing == nil {
			c.insertRow(key, &pin)
			c.addReference(new(*c.GetRepository(id)), newImportHolder(key), &Pin{Seq: pin.Restored.Seq, IsDirect: true})
		}
	}
	if command.Begins || command.Finishes {
		c.setImportRow(suffix, &importRow{Repo: id, ExpiresAt: now + importLifetime, IsFinished: command.Finishes})
	}
	if command.Publish != nil {
		c.publishImport(c.GetRepository(id), command.Publish, now)
		if _, pin := findFirstRow[model.VersionMapping](&c.overlay, importPinTable+suffix, ""); pin == nil {
			c.setImportRow(suffix, nil)
		}
	}
	return nil
}

// findImportPin returns the key at which an import pins source, and the row there. A forced recovery lets two
// versions have one Seq. With usesEffectID, the key of the second one ends with its EffectID.
func (c *Catalog) findImportPin(suffix string, source model.LayerID, usesEffectID bool) (string, *model.VersionMapping) {
	key := appendNumber(importPinTable+suffix, source.Seq)
	pin := getRow[model.VersionMapping](&c.overlay, key)
	if pin == nil || pin.Source == source || !usesEffectID {
		return key, pin
	}
	key = appendNumber(key, source.EffectID)
	return key, getRow[model.VersionMapping](&c.overlay, key)
}

// setImportRow replaces the row of an import, or removes it if row is nil.
func (c *Catalog) setImportRow(suffix string, row *importRow) {
	key := importTable + suffix
	if old := getRow[importRow](&c.overlay, key); old != nil {
		c.cancelExpiry(old.ExpiresAt, key)
	}
	if row == nil {
		c.removeRow(key)
		return
	}
	c.putRow(key, row)
	c.scheduleExpiry(row.ExpiresAt, key)
}

// publishImport makes imported live, with the settings and the lineage of source.
func (c *Catalog) publishImport(imported, source *model.Repository, now int64) {
	published := source.SelectBackedUpFields()
	state, hasGarbage := &published.State, published.GarbageMark != nil
	state.ID, state.Seq, state.EffectID, state.Epochs = imported.State.ID, imported.State.Seq, imported.State.EffectID, imported.State.Epochs
	published.Name, published.SizeBytes, published.CopiedTargets = imported.Name, imported.SizeBytes, imported.CopiedTargets
	published.PinCount, published.PinnedAncestors = imported.PinCount, imported.PinnedAncestors
	published.Phase, published.GarbageMark, published.Origin = model.Live, nil, source.Origin
	c.putRepository(&published)
	c.indexRepository(&published)
	c.addLifecycleEvent(model.RepoCreatedEvent, &published, now)
	if hasGarbage {
		c.addGarbageMark(&published, state.Seq, now)
	}
}

// releaseImports makes the imports with key expire at now.
func (c *Catalog) releaseImports(key [16]byte, now int64) {
	var suffixes []string
	var rows []importRow
	for nonce, row := range scanRows[importRow](&c.overlay, importTable+string(key[:]), "") {
		suffixes, rows = append(suffixes, string(key[:])+nonce), append(rows, importRow{Repo: row.Repo, ExpiresAt: now, IsReleased: true})
	}
	for index, suffix := range suffixes {
		c.setImportRow(suffix, &rows[index])
	}
}

// expireImport unpins some versions of an import. Its row stays due until none is left.
func (c *Catalog) expireImport(suffix string) {
	row := *getRow[importRow](&c.overlay, importTable+suffix)
	row.IsReleased = true
	c.putRow(importTable+suffix, &row)
	for range maxUnpinsPerExpiry {
		seq, pin := findFirstRow[model.VersionMapping](&c.overlay, importPinTable+suffix, "")
		if pin == nil {
			c.setImportRow(suffix, nil)
			if repository := c.GetRepository(row.Repo); repository != nil && repository.Phase == model.Importing {
				c.markDeleted(*repository)
			}
			return
		}
		c.removeRow(importPinTable + suffix + seq)
		c.removeReference(new(*c.GetRepository(row.Repo)), newImportHolder(importPinTable+suffix+seq), pin.Restored.Seq)
	}
}

// FindImportedVersions locates sources among the versions that a finished import with key pins. It returns nil unless it finds all.
func (c *Catalog) FindImportedVersions(key [16]byte, sources []model.LayerID) (versions []model.VersionMapping) {
	for nonce, row := range scanRows[importRow](&c.overlay, importTable+string(key[:]), "") {
		if !row.IsFinished || row.IsReleased {
			continue
		}
		for _, source := range sources {
			_, pin := c.findImportPin(string(key[:])+nonce, source, true)
			if pin == nil || pin.Source != source {
				return nil
			}
			versions = append(versions, *pin)
		}
		break
	}
	return versions
}

// FindRetainedVersions locates sources, which are layers of one backed-up repository, in that repository
// itself or in holder, which may be nil. It returns nil unless one of them retains all and has lost no pack.
func (c *Catalog) FindRetainedVersions(holder *model.Repository, sources []model.LayerID) (versions []model.VersionMapping) {
	for _, source := range sources {
		version := model.VersionMapping{Source: source, Restored: source}
		if len(sources) == 1 && holder != nil && holder.Origin != nil && holder.Origin.Source == source {
			version = *holder.Origin
		}
		if !c.RetainsVersion(version.Restored.Repo, version.Restored.Seq) {
			return nil
		}
		versions = append(versions, version)
	}
	for _, row := range scanRows[extentRow](&c.overlay, makeRepoKey(extentTable, versions[0].Restored.Repo), "") {
		if row.IsLost {
			return nil
		}
	}
	return versions
}
