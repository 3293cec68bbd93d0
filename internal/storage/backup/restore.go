package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/objectstore"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:ignore RestoreOptions RestoreReport restoration inheritedFailure

const (
	maxConcurrentImports = 64
	// maxLoggedBytes bounds the steps that are on their way into the logs, and maxConcurrentFiles the other ones.
	maxLoggedBytes     = 8 << 20
	maxConcurrentFiles = 4
	// expiredLifetime is the lifetime of a restored repository whose expiry has passed.
	expiredLifetime = 24 * time.Hour
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// ID is empty for the newest backup.
	ID string
	// Selection is a repository, a namespace, or empty for everything. NewName, unless it is empty, replaces it.
	Selection, NewName string
	Log                LogFunc
}

// RestoreReport is the result of Restore.
type RestoreReport struct {
	ID            string `json:"id"`
	RestoredCount int64  `json:"restored_count"`
	// PresentCount counts the repositories that an earlier run has restored, and those that the cluster has unchanged.
	PresentCount int64 `json:"present_count"`
	// ExtendedCount counts the restored repositories whose expiry had passed.
	ExtendedCount int64 `json:"extended_expiry_count"`
	FailureList
}

// restoration is a running restore.
type restoration struct {
	cluster Cluster
	store   objectstore.Store
	options RestoreOptions
	plan    restorePlan
	marker  *restoreMarker
	records *recordCache
	refs    *refVerifier
	// outcomes has an importOutcome for each finished repository id, and versions the model.LayerID that replaces each shared layer.
	outcomes, versions scratchTable
	// damagedVersions has the inheritedFailure of each shared layer that does not match its checksums.
	damagedVersions scratchTable
	// exportErrors has the result of each version that getExportError has requested. It is empty for a success.
	exportErrors           scratchTable
	repositoryLocks        keyedMutex
	loggedBytes, fileSlots *semaphore.Weighted

	mutex               sync.Mutex
	report              RestoreReport
	clusterFailureCount int
	loggedAt            time.Time
}

type importOutcome struct {
	// ParentID is the repository that the forks of the imported one get as their parent, or zero.
	ParentID model.RepoID
	// Failure is empty, or why those forks cannot be restored.
	Failure string
	// IsTransient is set if a repetition of the restore may succeed. Even forks that need no layer then wait for it, to get their link.
	IsTransient bool
}

// inheritedFailure is the importOutcome.Failure of an ancestor.
type inheritedFailure string

func (f inheritedFailure) Error() string { return string(f) }

// Restore creates the selected repositories. It can be repeated after an interruption, and changes an existing one only by linkRestoredForks.
// A repository whose name is taken or whose data is damaged is in the report, and does not stop the others.
func Restore(ctx context.Context, cluster Cluster, store objectstore.Store, options RestoreOptions) (*RestoreReport, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	target, err := getClusterStatus(ctx, cluster)
	if err != nil {
		return nil, err
	}
	marker, err := writeRestoreMarker(ctx, store, target.ID, &options)
	if err != nil {
		return nil, err
	}
	isUnfinished := marker.isContinued
	defer func() { marker.close(isUnfinished) }()
	id, m, err := openBackup(ctx, store, marker.backupID)
	if err != nil {
		return nil, err
	}
	if version := m.getSourceVersion(); target.ClusterVersion < int(version) {
		return nil, fmt.Errorf("backup %s requires cluster version %d, but the cluster has version %d; finish upgrading every node", id, version, target.ClusterVersion)
	}
	scratch, err := openScratchDatabase()
	if err != nil {
		return nil, err
	}
	defer scratch.remove()
	r := &restoration{
		cluster: cluster, store: store, records: newRecordCache(store), options: options, marker: marker, report: RestoreReport{ID: id}, loggedAt: time.Now(),
		plan: restorePlan{
			records: scratch.getTable("r"), names: scratch.getTable("n"), sharedLayers: scratch.getTable("s"),
			ancestors: scratch.getTable("a"), layers: scratch.getTable("l"), collectedVersions: scratch.getTable("c"), layerlessParents: scratch.getTable("p"),
			restoredForks: scratch.getTable("f"), unselectedForks: scratch.getTable("u"),
		},
		outcomes: scratch.getTable("o"), versions: scratch.getTable("v"), damagedVersions: scratch.getTable("d"), exportErrors: scratch.getTable("e"),
		loggedBytes: semaphore.NewWeighted(maxLoggedBytes), fileSlots: semaphore.NewWeighted(maxConcurrentFiles),
	}
	r.refs = newRefVerifier(r.records, r.plan.layers)
	if err := r.buildPlan(ctx, m); err != nil {
		return nil, err
	}
	isUnfinished = true
	options.Log("restoring backup %s", id)
	if err := r.restoreRevocations(ctx, m.RevokedTokens); err != nil {
		return nil, err
	}
	err = visitConcurrently(ctx, r.plan.records, func(ctx context.Context, id model.RepoID) error {
		_, err := r.importOnce(ctx, id, "")
		return err
	})
	if err == nil {
		err = r.linkRestoredForks(ctx)
	}
	// If a repetition may restore more forks, it needs the pins of this run.
	if err == nil && r.clusterFailureCount == 0 {
		err = visitConcurrently(ctx, r.plan.ancestors, r.releaseVersions)
	}
	if err != nil {
		return nil, fmt.Errorf("the restore stopped after %d repositories; run the command again with --backup %s to continue it: %w", r.report.RestoredCount, id, err)
	}
	isUnfinished = r.clusterFailureCount > 0
	r.report.sortFailures()
	return &r.report, nil
}

func visitConcurrently(ctx context.Context, ids scratchTable, visit func(context.Context, model.RepoID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentImports)
	err := ids.visitEntries(func(entry tableEntry) error {
		group.Go(func() error { return visit(ctx, model.RepoID([]byte(entry.Key))) })
		return context.Cause(ctx)
	})
	return cmp.Or(group.Wait(), err)
}

func (r *restoration) computeImportKey(id model.RepoID) [16]byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %s", r.report.ID, r.options.Selection, r.options.NewName, id))
	return [16]byte(digest[:])
}

func (r *restoration) releaseVersions(ctx context.Context, id model.RepoID) error {
	name, err := r.plan.findName(id)
	if err == nil {
		_, err = callWithRetries(ctx, r.cluster, backupapi.ReleaseOperation, &backupapi.ReleaseCall{Key: r.computeImportKey(id), Name: name})
	}
	return err
}

func (r *restoration) updateReport(update func(*RestoreReport)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.report)
	if time.Since(r.loggedAt) > progressInterval {
		r.loggedAt = time.Now()
		r.options.Log("restored %d repositories, %d were present, %d failed", r.report.RestoredCount, r.report.PresentCount, r.report.FailedCount)
	}
}

func (r *restoration) recordTakenName(ctx context.Context, source, holder *model.Repository) error {
	failure := "a repository with this name already exists: delete it, or restore under another name with --as"
	layerID := source.State.GetLayerID()
	isRestored := holder.Origin != nil && holder.Origin.Source == layerID
	if isRestored && r.isWrittenBeforeThisRestore(source, holder) {
		failure = "an earlier restore has created it, and it has been written since: to get the backed-up state, restore under another name with --as"
	} else if isRestored || holder.State.GetLayerID() == layerID {
		failure = r.checkOwnPacks(ctx, holder)
		for _, ancestor := range holder.State.Lineage.ListLayerIDs() {
			if message, err := r.getExportError(ctx, ancestor); err != nil {
				return err
			} else if message != "" && r.mayInherit(ctx, holder, ancestor) {
				failure = "the repository with this name cannot read what it inherits; if that lasts, purge it and restore again: " + message
			}
		}
	}
	r.updateReport(func(report *RestoreReport) {
		if failure == "" {
			report.PresentCount++
		} else {
			report.addFailure(holder.Name, failure)
		}
	})
	return context.Cause(ctx)
}

// isWrittenBeforeThisRestore reports whether holder, which was restored from source, has had a push, and none since the first
// run of this restore. Its version does not tell that, because compaction changes it too.
func (r *restoration) isWrittenBeforeThisRestore(source, holder *model.Repository) bool {
	isWritten := holder.State.GetLayerID() != holder.Origin.Restored && holder.LastPushAt != source.LastPushAt
	return isWritten && (!r.marker.isContinued || holder.LastPushAt < r.marker.startedAt)
}

// checkOwnPacks returns why holder does not count as present, or "".
func (r *restoration) checkOwnPacks(ctx context.Context, holder *model.Repository) (failure string) {
	if holder.State.Seq == 0 {
		return ""
	}
	if current, err := r.exportCurrentVersion(ctx, holder); err != nil {
		return "the repository with this name could not be checked; run the command again: " + err.Error()
	} else if current.HasLostPack {
		return "the repository with this name has lost a pack: purge it, and restore again"
	}
	return ""
}

func (r *restoration) exportCurrentVersion(ctx context.Context, holder *model.Repository) (*backupapi.ExportResponse, error) {
	call := &backupapi.ExportCall{Name: holder.Name, LayerID: holder.State.GetLayerID()}
	return decodeValue[backupapi.ExportResponse](callWithRetries(ctx, r.cluster, backupapi.ExportOperation, call))
}

// mayInherit reads the record of fork again, because a fork releases an ancestor after copying it.
func (r *restoration) mayInherit(ctx context.Context, fork *model.Repository, ancestor model.LayerID) bool {
	current, err := r.exportCurrentVersion(ctx, fork)
	return err != nil || slices.Contains(current.Repository.State.Lineage.ListLayerIDs(), ancestor)
}

// getExportError returns why the cluster cannot read version, or "". It asks once for each version.
func (r *restoration) getExportError(ctx context.Context, version model.LayerID) (string, error) {
	message, err := r.exportErrors.getValue(makeLayerKey(version))
	if message == nil && err == nil {
		call := &backupapi.ExportCall{LayerID: version}
		if exported, err := decodeValue[backupapi.ExportResponse](callWithRetries(ctx, r.cluster, backupapi.ExportOperation, call)); err != nil {
			message = []byte(err.Error())
		} else if exported.HasLostPack {
			message = fmt.Appendf(nil, "version %d of repository %s has lost a pack", version.Seq, exported.Repository.Name)
		}
		err = cmp.Or(context.Cause(ctx), r.exportErrors.putValue(makeLayerKey(version), message))
	}
	return string(message), err
}

// importOnce imports a selected repository or an ancestor, after those that it depends on. Those are older, so
// the locks form no cycle. defaultName is for a parent that the plan does not know. An error ends the restore.
func (r *restoration) importOnce(ctx context.Context, id model.RepoID, defaultName string) (*importOutcome, error) {
	defer r.repositoryLocks.lock(id)()
	outcome, err := decodeValue[importOutcome](r.outcomes.getValue(string(id[:])))
	if outcome != nil || err != nil {
		return outcome, err
	}
	name, nameErr := r.plan.findName(id)
	source, sourceErr := decodeValue[model.Repository](r.plan.records.getValue(string(id[:])))
	versions, err := r.plan.listSharedVersions(id)
	if err := cmp.Or(nameErr, sourceErr, err); err != nil {
		return nil, err
	}
	call := &backupapi.BeginCall{Key: r.computeImportKey(id), Source: id, Name: cmp.Or(name, defaultName), IsPublished: source != nil, SharedVersions: versions}
	if outcome, err = r.importIntactVersions(ctx, *call, source); err != nil {
		return nil, err
	}
	return outcome, r.outcomes.putValue(string(id[:]), encodeValue(outcome))
}

// importDependency is importOnce for a repository that another one refers to, which inherits a transient failure.
func (r *restoration) importDependency(ctx context.Context, id model.RepoID, defaultName string) (*importOutcome, error) {
	outcome, err := r.importOnce(ctx, id, defaultName)
	if err == nil && outcome.IsTransient {
		return nil, clusterError{inheritedFailure(outcome.Failure)}
	}
	return outcome, err
}

// recordFailure returns the importOutcome.Failure, or cause if that is not confined to one repository and its forks.
func (r *restoration) recordFailure(call *backupapi.BeginCall, cause error) (failure string, err error) {
	inherited, isInherited := errors.AsType[inheritedFailure](cause)
	if !isInherited && !isClusterError(cause) && !errors.Is(cause, errDamaged) {
		return "", cause
	}
	r.updateReport(func(report *RestoreReport) {
		if call.IsPublished {
			report.addFailure(call.Name, cause.Error())
		}
		if isClusterError(cause) && !isInherited {
			r.clusterFailureCount++
		}
		if r.clusterFailureCount >= maxConcurrentImports {
			err = cause
		}
	})
	return cmp.Or(string(inherited), formatInheritedFailure(call.Name, cause)), err
}

func formatInheritedFailure(ancestorName string, cause error) string {
	return fmt.Sprintf("it inherits from %s: %v", ancestorName, cause)
}

// importRepository returns importOutcome.ParentID. source is nil if only forks need the repository.
func (r *restoration) importRepository(ctx context.Context, call *backupapi.BeginCall, source *model.Repository) (id model.RepoID, err error) {
	var published *model.Repository
	var copySources []model.CopySource
	if source != nil {
		if published, err = r.translateRecord(ctx, *source, call.Name); err != nil {
			return id, err
		}
		if copySources, err = r.translateCopySources(ctx, source.CopySources, published); err != nil {
			return id, err
		}
	}
	begun, err := decodeValue[backupapi.BeginResponse](callWithRetries(ctx, r.cluster, backupapi.BeginOperation, call))
	if err != nil {
		return id, err
	}
	holder, versions := begun.Holder, begun.Versions
	if holder != nil {
		published = nil
	}
	if begun.Import != nil {
		if versions, err = r.importLayers(ctx, begun, call.SharedVersions, source, published, copySources); err != nil {
			return id, err
		}
		id = begun.Import.Repo
	}
	for _, version := range versions {
		id = version.Restored.Repo
		err = cmp.Or(err, r.versions.putValue(makeLayerKey(version.Source), []byte(makeLayerKey(version.Restored))))
	}
	if holder != nil && source != nil {
		err = cmp.Or(err, r.recordTakenName(ctx, source, holder))
	}
	if holder != nil && (holder.State.ID == call.Source || holder.Origin != nil && holder.Origin.Source.Repo == call.Source) {
		id = holder.State.ID
	}
	return id, err
}

// translateRecord imports the parent and the ancestors of record, and returns it with their new ids.
func (r *restoration) translateRecord(ctx context.Context, record model.Repository, name string) (*model.Repository, error) {
	record.Name, record.CopySources, record.Origin = name, nil, &model.VersionMapping{Source: record.State.GetLayerID()}
	for _, layerIDs := range []*[]model.LayerID{&record.State.Lineage.Ancestors, &record.State.Lineage.Flattened} {
		*layerIDs = slices.Clone(*layerIDs)
		for index, layerID := range *layerIDs {
			ancestor, err := r.importDependency(ctx, layerID.Repo, "")
			if err != nil {
				return nil, err
			} else if ancestor.Failure != "" {
				return nil, inheritedFailure(ancestor.Failure)
			}
			if failure, err := r.damagedVersions.getValue(makeLayerKey(layerID)); failure != nil || err != nil {
				return nil, cmp.Or[error](err, inheritedFailure(failure))
			}
			key, err := r.versions.getValue(makeLayerKey(layerID))
			if err != nil {
				return nil, err
			}
			(*layerIDs)[index] = parseLayerKey(string(key))
		}
	}
	if record.ParentID.IsZero() {
		return &record, nil
	}
	parent, err := r.importDependency(ctx, record.ParentID, record.ParentName)
	if err != nil {
		return nil, err
	}
	parentName, err := r.plan.findName(record.ParentID)
	record.ParentID, record.ParentName = parent.ParentID, cmp.Or(parentName, record.ParentName)
	return &record, err
}

// importLayers sends the shared versions and then, unless published is nil, the current one, and finishes the import.
// published is the result of translateRecord for record.
func (r *restoration) importLayers(ctx context.Context, begun *backupapi.BeginResponse, shared []model.LayerID, record, published *model.Repository, copySources []model.CopySource) (versions []model.VersionMapping, err error) {
	id, start := *begun.Import, time.Now()
	// The clock of this machine may be wrong, and the cluster's decides when the repository expires.
	getClusterTime := func() int64 { return cmp.Or(begun.Time, start.UnixMilli()) + time.Since(start).Milliseconds() }
	importer := &layerImporter{restoration: r, id: id, current: model.LayerID{Repo: id.Repo}}
	for _, source := range shared {
		if err := importer.importVersion(ctx, source, true); err != nil {
			return nil, err
		}
		versions = append(versions, model.VersionMapping{Source: source, Restored: importer.current})
	}
	call, isExpired := &backupapi.FinishCall{Import: id, Repository: published, CopySources: copySources}, false
	var brokenRef string
	if published != nil {
		if source := published.Origin.Source; source.Seq > 0 && !slices.Contains(shared[max(len(shared)-1, 0):], source) {
			if err := importer.importVersion(ctx, source, false); err != nil {
				return nil, err
			}
		}
		published.Origin.Restored = importer.current
		if published.State.Collected, err = r.translateCollected(&record.State, versions, importer.current.Seq); err != nil {
			return nil, err
		}
		if call.PinsVersionZero, err = r.plan.mayRetainCollectedObjects(record); err != nil {
			return nil, err
		}
		// A damaged ancestor has not been imported, so the cluster has supplied it.
		if brokenRef, err = r.refs.describeBrokenRef(ctx, &record.State); err != nil && !errors.Is(err, errDamaged) {
			return nil, err
		}
		isExpired = published.ExpiresAt != 0 && published.ExpiresAt <= getClusterTime()
	}
	if isExpired {
		published.ExpiresAt = getClusterTime() + expiredLifetime.Milliseconds()
	}
	_, err = callWithRetries(ctx, r.cluster, backupapi.FinishOperation, call)
	// The ref may have been broken before the backup, and the other refs may exist nowhere else.
	if client.GetCode(err) == client.CodeInvalid {
		brokenRef, call.AllowsBrokenRefs = cmp.Or(brokenRef, err.Error()), true
		_, err = callWithRetries(ctx, r.cluster, backupapi.FinishOperation, call)
	}
	if client.GetCode(err) == client.CodeInvalid {
		return nil, fmt.Errorf("%w: %s", errDamaged, err.Error()) // No repetition can succeed, so it is no clusterError.
	}
	if err == nil && published != nil {
		r.updateReport(func(report *RestoreReport) {
			if brokenRef != "" {
				report.addFailure(published.Name, "it was restored, but cannot be cloned until its broken refs are deleted: "+brokenRef)
				return
			}
			report.RestoredCount++
			if isExpired {
				report.ExtendedCount++
			}
		})
	}
	return versions, err
}

// translateCollected is translateRange, with version 0 for the forks that have backupapi.FinishCall.PinsVersionZero.
func (r *restoration) translateCollected(source *model.RepoState, versions []model.VersionMapping, currentSeq uint64) (model.CollectedVersions, error) {
	translated := translateRange(source.Collected, versions, currentSeq)
	entry, err := r.plan.layerlessParents.getValue(string(source.ID[:]))
	if entry != nil && !source.Collected.IsZero() {
		if translated.Start > 1 {
			translated.Gaps = slices.Insert(translated.Gaps, 0, model.SeqRange{Start: 1, End: translated.Start})
		}
		translated.Start, translated.End = 0, max(translated.End, 1)
	}
	return translated, err
}

// translateRange returns the range before currentSeq with the restored versions whose source is in
// collected, and with the import steps after them, which can still have their packs.
func translateRange(collected model.CollectedVersions, versions []model.VersionMapping, currentSeq uint64) (translated model.CollectedVersions) {
	for _, version := range versions {
		if collected.Contains(version.Source.Seq) && version.Restored.Seq < currentSeq {
			if 0 < translated.End && translated.End < version.Restored.Seq {
				translated.Gaps = append(translated.Gaps, model.SeqRange{Start: translated.End, End: version.Restored.Seq})
			}
			translated.Start, translated.End = cmp.Or(translated.Start, version.Restored.Seq), currentSeq
		} else {
			translated.End = min(translated.End, version.Restored.Seq)
		}
	}
	return translated
}
