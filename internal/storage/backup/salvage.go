package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/objectstore"
)

// Disk is the data directory of a stopped node. It is implemented by *salvage.Disk, which documents the methods.
type Disk interface {
	Cluster
	GetNodeName() string
	ListFindings() (damage, warnings []string)
	ListVersions(listed *model.Repository) iter.Seq[*model.Repository]
	ListSharedVersions() iter.Seq[model.LayerID]
}

// SalvageReport is the result of Salvage.
type SalvageReport struct {
	*Summary
	// Damage describes pushes that may be missing besides those of Summary.Omitted, and Warnings other differences.
	Damage   []string `json:"damage,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

// diskCluster makes each failure of a disk final, because no repetition can succeed.
type diskCluster struct{ Disk }

func (d diskCluster) CallBackupOperation(ctx context.Context, operation string, message []byte, openFiles func() io.Reader) ([]byte, error) {
	response, err := d.Disk.CallBackupOperation(ctx, operation, message, openFiles)
	if err != nil {
		return nil, &client.Error{Message: err.Error()}
	}
	return response, nil
}

// salvager is the copier of a backup that reads a Disk.
type salvager struct {
	*creation
	disk Disk
	refs *refVerifier

	mutex  sync.Mutex
	report SalvageReport
}

// Salvage backs up the repositories of disk. What that lacks, such as the ancestors of a fork,
// comes from the earlier backups in store. The result has StatusPartial if neither has a repository's data.
func Salvage(ctx context.Context, disk Disk, store objectstore.Store, log LogFunc) (*SalvageReport, error) {
	s := &salvager{disk: disk}
	summary, err := runCreation(ctx, diskCluster{disk}, store, CreateOptions{Log: log}, s.prepareCreation)
	if err != nil {
		return nil, err
	}
	damage, warnings := disk.ListFindings()
	slices.Sort(s.report.Damage)
	slices.Sort(s.report.Warnings)
	return &SalvageReport{Summary: summary, Damage: slices.Concat(damage, s.report.Damage), Warnings: slices.Concat(warnings, s.report.Warnings)}, nil
}

// prepareCreation makes every intact layer of the store reusable, and copies the versions that forks may inherit.
// Those serve the forks of a later salvage of another node too.
func (s *salvager) prepareCreation(ctx context.Context, c *creation, ids, _ []string) error {
	s.creation, c.copyVersion, c.manifest.SalvagedNode = c, s.copyNewestVersion, s.disk.GetNodeName()
	s.refs = newRefVerifier(c.records, c.layers)
	sizes, err := listBundleSizes(ctx, c.store)
	if err != nil {
		return err
	}
	verifier := newVerifier(c.store)
	for _, id := range ids {
		err := s.loadWholeBase(ctx, path.Join(manifestDirectory, id), sizes, verifier)
		if errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) {
			c.reportDamage(err)
		} else if err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentExports)
	for layerID := range s.disk.ListSharedVersions() {
		group.Go(func() error {
			if err := c.copyInheritedLayer(ctx, layerID); !isClusterError(err) {
				return err
			}
			return ctx.Err() // The repositories that need the layer report the failure.
		})
	}
	return group.Wait()
}

// loadWholeBase is loadBase that also reuses the bundles that are less than half used, because they may have the only copy.
func (s *salvager) loadWholeBase(ctx context.Context, name string, sizes bundleSizes, verifier *verifier) error {
	base, err := readManifest(ctx, s.store, name)
	if err != nil {
		return err
	}
	for _, usage := range base.Bundles {
		if sizes.checkBundles(usage) == nil {
			s.reusableBundles[usage.Bundle] = usage.Size
		}
	}
	return s.loadBase(ctx, name, sizes, verifier)
}

func (s *salvager) addFinding(findings *[]string, format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*findings = append(*findings, fmt.Sprintf(format, arguments...))
}

// copyNewestVersion returns the newest record of listed whose layers are all in the backup.
func (s *salvager) copyNewestVersion(ctx context.Context, listed *model.Repository) (*model.Repository, error) {
	var newestSeq uint64
	var firstErr error
	for version := range s.disk.ListVersions(listed) {
		if firstErr != nil && version.State.Seq == 0 && version.ParentID.IsZero() {
			break // An empty repository would only take the name.
		}
		// The catalog has no record of such a version, so its lineage may be another one.
		isInferred := version.State.Seq > listed.State.Seq || listed.CreatedAt == 0
		copied, err := s.copyLayers(ctx, *version, isInferred)
		if !isClusterError(err) || ctx.Err() != nil {
			if err == nil && firstErr != nil {
				s.addFinding(&s.report.Damage, "%s is saved at version %d instead of %d: %v", listed.Name, version.State.Seq, newestSeq, firstErr)
			}
			return copied, cmp.Or(ctx.Err(), err)
		}
		newestSeq, firstErr = max(newestSeq, version.State.Seq), cmp.Or(firstErr, err)
	}
	return nil, firstErr
}

// copyLayers returns record with the lineage that the backup has. It checks a lineage that is inferred, or that it changes.
func (s *salvager) copyLayers(ctx context.Context, record model.Repository, isInferred bool) (*model.Repository, error) {
	if record.State.Seq > 0 {
		if err := s.copyInheritedLayer(ctx, record.State.GetLayerID()); err != nil {
			return nil, err
		}
	}
	var replaced []model.LayerID
	recordedAncestors := record.State.Lineage.Ancestors
	for _, layerIDs := range []*[]model.LayerID{&record.State.Lineage.Ancestors, &record.State.Lineage.Flattened} {
		*layerIDs = slices.Clone(*layerIDs)
		for index, inherited := range *layerIDs {
			copied, err := s.copyAncestor(ctx, inherited)
			if err != nil {
				return nil, err
			}
			if (*layerIDs)[index] = copied; copied != inherited {
				replaced = append(replaced, inherited)
			}
		}
	}
	if isInferred || len(replaced) > 0 {
		// A later version of an ancestor is complete in itself. Only the layers that build on it can lack an object.
		intactCount := len(recordedAncestors)
		if index := slices.IndexFunc(recordedAncestors, func(id model.LayerID) bool { return slices.Contains(replaced, id) }); index >= 0 {
			intactCount = index + 1
		}
		if err := s.checkLinks(ctx, &record, intactCount); err != nil {
			return nil, err
		}
	}
	for _, inherited := range replaced {
		s.addFinding(&s.report.Warnings, "%s inherits a later version of repository %s in place of the missing version %d, so it can have later refs and objects of that ancestor",
			record.Name, inherited.Repo, inherited.Seq)
	}
	return &record, nil
}

// copyAncestor returns inherited or, if that is nowhere, the next version of its repository that the store has.
// A cluster discards the version once it has lost the fork, but a later one usually has the history that the fork builds on.
func (s *salvager) copyAncestor(ctx context.Context, inherited model.LayerID) (model.LayerID, error) {
	copyErr := s.copyInheritedLayer(ctx, inherited)
	if !isClusterError(copyErr) {
		return inherited, copyErr
	}
	var later []string
	for _, layers := range []scratchTable{s.layers, s.baseLayers} {
		prefix := string(inherited.Repo[:])
		err := layers.selectPrefix(prefix).visitEntries(func(entry tableEntry) error {
			if parseLayerKey(prefix+entry.Key).Seq > inherited.Seq {
				later = append(later, prefix+entry.Key)
			}
			return nil
		})
		if err != nil {
			return inherited, err
		}
	}
	if len(later) == 0 {
		return inherited, fmt.Errorf("it inherits version %d of repository %s; first salvage a node that has that repository, or back up the cluster, into this store: %w",
			inherited.Seq, inherited.Repo, copyErr)
	}
	next := parseLayerKey(slices.Min(later))
	return next, s.copyInheritedLayer(ctx, next)
}
