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

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/objectstore"
)

// Disk is the data directory of a stopped node. It is implemented by *salvage.Disk, which documents the methods.
type Disk interface {
	CallBackupOperation(ctx context.Context, operation string, message []byte, openFiles func() io.Reader) ([]byte, error)
	GetNodeName() string
	ListFindings() (damage, warnings []string)
	ListVersions(listed *model.Repository) iter.Seq[*model.Repository]
	ListSharedVersions() iter.Seq[model.LayerID]
}

// SalvageReport is the result of Salvage.
type SalvageReport struct {
	*Summary
	// Damage describes guessed lineages, and pushes that may be missing besides those of Summary.Omitted. Warnings has other differences.
	Damage   []string `json:"damage,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

// diskCluster makes each failure of a disk final, because no repetition can succeed.
type diskCluster struct {
	Disk
	version model.ClusterVersion
}

func (d diskCluster) DescribeBackupCluster(context.Context) (*api.Cluster, error) {
	return &api.Cluster{ClusterVersion: int(d.version)}, nil
}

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

	// linkResults caches the results of checkLayers.
	linkResults sync.Map
	linkLocks   keyedMutex

	// mutex protects warnings, unlistedRecords and manifest.Damage.
	mutex    sync.Mutex
	warnings []string
}

// Salvage backs up the repositories of disk, which has the given cluster version. What that lacks, such as the ancestors of
// a fork, comes from the earlier backups in store. It saves whatever is readable, and each guess makes the result StatusPartial.
func Salvage(ctx context.Context, disk Disk, version model.ClusterVersion, store objectstore.Store, log LogFunc) (*SalvageReport, error) {
	s := &salvager{disk: disk}
	summary, err := runCreation(ctx, diskCluster{disk, version}, store, CreateOptions{Log: log}, s.prepareCreation)
	if err != nil {
		return nil, err
	}
	_, warnings := disk.ListFindings()
	report := &SalvageReport{Summary: summary, Warnings: slices.Concat(warnings, slices.Sorted(slices.Values(s.warnings)))}
	for _, damage := range s.manifest.Damage {
		report.Damage = append(report.Damage, damage.Describe())
	}
	slices.Sort(report.Damage)
	return report, nil
}

// prepareCreation makes every intact layer of the store reusable, and copies the versions that forks may inherit.
// Those serve the forks of a later salvage of another node too.
func (s *salvager) prepareCreation(ctx context.Context, c *creation, ids, _ []string) error {
	s.creation, c.copyVersion, c.manifest.SalvagedNode = c, s.copyNewestVersion, s.disk.GetNodeName()
	s.refs = newRefVerifier(c.records, c.layers)
	damage, _ := s.disk.ListFindings()
	s.addDamage("", damage...)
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
	s.manifest.SourceVersion = max(s.manifest.SourceVersion, base.getSourceVersion()) // A fork may inherit its layers.
	for _, usage := range base.Bundles {
		if sizes.checkBundles(usage) == nil {
			s.reusableBundles[usage.Bundle] = usage.Size
		}
	}
	return s.loadBase(ctx, name, sizes, verifier)
}

func (s *salvager) addDamage(name string, descriptions ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, description := range descriptions {
		s.manifest.Damage = append(s.manifest.Damage, Failure{Name: name, Error: description})
	}
}

func (s *salvager) addWarning(format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.warnings = append(s.warnings, fmt.Sprintf(format, arguments...))
}

// copyNewestVersion returns the newest record of listed whose own layer is readable.
func (s *salvager) copyNewestVersion(ctx context.Context, listed *model.Repository) (saved *model.Repository, _ error) {
	var newest *model.Repository
	var firstErr error
	var savedSeq uint64
	for version := range s.disk.ListVersions(listed) {
		if firstErr != nil && version.State.Seq == 0 && version.ParentID.IsZero() {
			break // An empty repository would only take the name.
		}
		copied, damage, err := s.copyLayers(ctx, *version, listed)
		if isClusterError(err) && ctx.Err() == nil {
			newest, firstErr = cmp.Or(newest, version), cmp.Or(firstErr, err)
			continue
		} else if err := cmp.Or(ctx.Err(), err); err != nil {
			return nil, err
		}
		if saved, savedSeq = copied, version.State.Seq; firstErr != nil {
			damage = append(damage, fmt.Sprintf("it is saved at version %d instead of %d: %v", savedSeq, newest.State.Seq, firstErr))
		}
		s.addDamage(listed.Name, damage...)
		firstErr = nil
		break
	}
	if newest != nil && newest.State.Seq > savedSeq+1 {
		if err := s.saveRemainder(ctx, *newest); err != nil {
			return nil, err
		}
	}
	return saved, firstErr
}

// copyLayers returns record, which is a version of listed, with the lineage that the backup has. Only a catalog knows the
// lineage of a version, so any other is damage: it may expose what the repository had pruned or never had.
func (s *salvager) copyLayers(ctx context.Context, record model.Repository, listed *model.Repository) (_ *model.Repository, damage []string, err error) {
	if record.State.Seq > 0 {
		if err := s.copyInheritedLayer(ctx, record.State.GetLayerID()); err != nil {
			return nil, nil, err
		}
	}
	hasRecord := listed.CreatedAt != 0
	isInferred := record.State.Seq > listed.State.Seq || !hasRecord
	switch {
	case !hasRecord:
		damage = append(damage, "its lineage is a guess, because the disk has no record of it: it lacks whatever it inherited")
	case isInferred && len(record.State.Lineage.ListLayerIDs()) > 0:
		damage = append(damage, fmt.Sprintf("its lineage is a guess, because version %d has only the record of version %d: it may serve inherited objects that it has pruned since",
			record.State.Seq, listed.State.Seq))
	}
	changes, err := s.copyLineage(ctx, &record.State)
	if damage = append(damage, changes...); err != nil || !isInferred && len(damage) == 0 {
		return &record, nil, err
	}
	if isInferred {
		s.addWarning("%s has the settings of its last record, or the defaults", record.Name)
		if err := s.inferLFSMode(ctx, &record.State); err != nil {
			return nil, nil, err
		}
	}
	missing, err := s.checkLinks(ctx, &record.State)
	return &record, append(damage, missing...), err
}

// inferLFSMode sets the mode that the first upload has set, if the own layer of state has an LFS object.
func (s *salvager) inferLFSMode(ctx context.Context, state *model.RepoState) error {
	return s.refs.visitIndexes(ctx, state.GetLayerID(), func(index *pack.Index) bool {
		state.LFSMode = state.LFSMode.Advance(&model.Change{HasLFSUpload: index.HasLFSEntries()})
		return state.LFSMode == model.LFSUnset
	})
}

// copyLineage copies the ancestors of state, replaces or removes the missing ones, and describes those changes.
// It fails for a missing ancestor only if state has no data of its own.
func (s *salvager) copyLineage(ctx context.Context, state *model.RepoState) (changes []string, _ error) {
	lineage := &state.Lineage
	for _, layerIDs := range []*[]model.LayerID{&lineage.Ancestors, &lineage.Flattened} {
		*layerIDs = slices.Clone(*layerIDs)
		for index, inherited := range *layerIDs {
			copied, err := s.copyAncestor(ctx, inherited)
			switch {
			case isClusterError(err) && state.Seq > 0:
				copied, changes = model.LayerID{}, append(changes, err.Error())
			case err != nil:
				return nil, err
			case copied != inherited:
				changes = append(changes, fmt.Sprintf("its lineage is a guess: it inherits a later version of repository %s in place of the missing version %d, "+
					"so it can have later refs and objects of that ancestor", inherited.Repo, inherited.Seq))
			}
			(*layerIDs)[index] = copied
		}
	}
	isMissing := func(layerID model.LayerID) bool { return layerID == model.LayerID{} }
	// Without all of the restricted layers, nothing tells which of their objects are visible.
	if slices.ContainsFunc(slices.Concat(lineage.Ancestors[:lineage.RestrictedCount], lineage.Flattened), isMissing) {
		*lineage = model.Lineage{Ancestors: lineage.Ancestors[lineage.RestrictedCount:]}
	}
	lineage.Ancestors = slices.DeleteFunc(lineage.Ancestors, isMissing)
	return changes, nil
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
