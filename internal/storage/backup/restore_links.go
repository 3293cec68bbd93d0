package backup

import (
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
)

// addUnselectedForks adds the forks of selected repositories that another command has restored, under any name.
func (r *restoration) addUnselectedForks(ctx context.Context, m *manifest) error {
	if r.options.Selection == "" {
		return nil
	}
	hasFork := false
	ignoreDamage := func(pageLocation, error) {} // The forks of that page cannot be selected either.
	err := m.Repositories.visitIntactEntries(ctx, r.store, "", ignoreDamage, func(entry tableEntry) error {
		source, err := decodeValue[model.Repository](entry.Value, nil)
		if err != nil || r.options.getNewName(source.Name) != "" || r.options.getNewName(source.ParentName) == "" {
			return err
		}
		hasFork = true
		return r.plan.unselectedForks.putValue(string(source.State.ID[:]), entry.Value)
	})
	if err != nil || !hasFork {
		return err
	}
	existing, err := openRecordScanner(ctx, r.cluster, "")
	for name := ""; err == nil; {
		var holder, source *model.Repository
		if holder, err = existing.seekRecord(ctx, name); holder == nil {
			break
		}
		if name = holder.Name + "\x00"; holder.Origin == nil {
			continue
		}
		if source, err = decodeValue[model.Repository](r.plan.unselectedForks.getValue(string(holder.Origin.Source.Repo[:]))); source != nil {
			err = r.addRestoredFork(source, holder)
		}
	}
	return err
}

// addRestoredFork adds holder to the plan if it is a fork that was restored from source.
func (r *restoration) addRestoredFork(source, holder *model.Repository) error {
	parentName := r.options.getNewName(source.ParentName)
	if source.ParentID.IsZero() || holder.Origin == nil || holder.Origin.Source.Repo != source.State.ID || holder.ParentName != parentName {
		return nil
	}
	renamed := *source
	renamed.Name = holder.Name
	return r.plan.restoredForks.putValue(string(holder.State.ID[:])+string(holder.ParentID[:]), encodeValue(&renamed))
}

// linkRestoredForks gives each fork that an earlier run has restored without its parent that parent, if the cluster has it now.
func (r *restoration) linkRestoredForks(ctx context.Context) error {
	return r.plan.restoredForks.visitEntries(func(entry tableEntry) error {
		forkID := model.RepoID([]byte(entry.Key))
		source, err := decodeValue[model.Repository](entry.Value, nil)
		if err != nil {
			return err
		}
		if name, err := r.plan.names.getValue(string(source.ParentID[:])); name == nil {
			return err
		}
		parent, err := r.importOnce(ctx, source.ParentID, "")
		if err != nil || parent.ParentID.IsZero() || string(parent.ParentID[:]) == entry.Key[len(forkID):] {
			return err
		}
		call := &backupapi.LinkCall{Fork: forkID, Parent: parent.ParentID, SourceParent: source.ParentID}
		if call.PinsVersionZero, err = r.plan.mayRetainCollectedObjects(source); err != nil {
			return err
		}
		if _, err = callWithRetries(ctx, r.cluster, backupapi.LinkOperation, call); err != nil && !isUnsupported(err) {
			r.updateReport(func(report *RestoreReport) {
				report.addFailure(source.Name, "it is not linked to its parent yet; run the command again: "+err.Error())
			})
		}
		return context.Cause(ctx)
	})
}
