package backupapi

import (
	"cmp"
	"fmt"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
)

// Validate refuses an invalid name, and a version that is no layer of Source.
func (c *BeginCall) Validate() error {
	for _, version := range c.SharedVersions {
		if version.Repo != c.Source || version.Seq == 0 {
			return fmt.Errorf("SharedVersions has seq %d of repository %s, expected a layer of %s", version.Seq, version.Repo, c.Source)
		}
	}
	return api.ValidateName(c.Name)
}

// Validate refuses a step whose effect a replica could not store. It does not check Git objects.
func (c *StepCall) Validate() error {
	for index := range c.Refs {
		if err := protocol.ValidateRefName(c.Refs[index].Ref.Name); err != nil {
			return err
		}
	}
	if len(c.ListFileSizes()) > 0 && len(c.Packs) > 1 || len(c.Packs) > MaxStepPacks {
		return fmt.Errorf("the step has %d packs, expected at most %d, or 1 with files", len(c.Packs), MaxStepPacks)
	}
	free := c.Ordinals
	for _, imported := range c.Packs {
		if !free.Contains(imported.Ordinal) {
			return fmt.Errorf("a pack has ordinal %d, expected one in [%d, %d)", imported.Ordinal, free.Start, free.End)
		}
		free.Start = imported.Ordinal + 1
		if err := imported.validate(); err != nil {
			return fmt.Errorf("pack %d: %w", imported.Ordinal, err)
		}
	}
	return nil
}

// MaxStepPacks is below the number of row extents that one effect can have.
const MaxStepPacks = 255

// maxTagListPackBytes bounds the largest inline pack, which is a fork's list of 100,000 SHA-256 tags.
const maxTagListPackBytes = 4 << 20

func (p *ImportedPack) validate() error {
	maxDataBytes := maxTagListPackBytes
	if p.IsRows {
		maxDataBytes = model.MaxRowMergeBytes
	}
	isFile := p.FileBytes > 0 && p.IndexFileBytes >= 0 && len(p.Data) == 0 && !p.IsRows
	isLogged := p.FileBytes == 0 && p.IndexFileBytes == 0 && len(p.Data) <= maxDataBytes
	if !isFile && !isLogged {
		return fmt.Errorf("%d bytes of Data, FileBytes %d and IndexFileBytes %d describe no pack", len(p.Data), p.FileBytes, p.IndexFileBytes)
	}
	if p.IndexFileBytes > 0 {
		return nil
	}
	index, err := pack.ParseIndex(p.Index)
	if size := cmp.Or(p.FileBytes, int64(len(p.Data))); err == nil && index.GetPackSize() != size {
		return fmt.Errorf("it has %d bytes, but its index describes %d", size, index.GetPackSize())
	}
	return err
}

// Validate refuses a record that an actor could not open.
func (c *FinishCall) Validate() error {
	if c.Repository == nil {
		return nil
	}
	state := &c.Repository.State
	if count := state.Lineage.RestrictedCount; count < 0 || count > len(state.Lineage.Ancestors) || count > 0 && state.Lineage.Root == nil {
		return fmt.Errorf("the lineage has %d ancestors, RestrictedCount %d and Root %v", len(state.Lineage.Ancestors), count, state.Lineage.Root)
	}
	if state.Format > object.SHA256 || c.Repository.Origin == nil {
		return fmt.Errorf("the record has object format %d and Origin %v", state.Format, c.Repository.Origin)
	}
	return protocol.ValidateRefName(protocol.BranchPrefix + state.DefaultBranch)
}
