package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/model"
)

const omittedPrefix = "it is not in this backup, because the cluster could not supply it: "

// restorePlan is what a restore has to do. Its keys are repository ids and layer keys of the backup.
type restorePlan struct {
	// records has the selected repositories whose names are free, and names the new name of every selected one.
	records, names scratchTable
	// sharedLayers has a key for each layer that one of records inherits.
	sharedLayers scratchTable
	// ancestors maps each repository that this or an earlier run pins to the key of one of its layers.
	ancestors scratchTable
	// layers has the layerEntry of each layer that the other tables lead to.
	layers scratchTable
	// collectedVersions has the model.CollectedVersions of each selected repository that has some.
	collectedVersions scratchTable
	// layerlessParents has a key for the parent of each selected fork that inherits no layer of it, and for its copy sources.
	layerlessParents scratchTable
	// restoredForks has the backed-up record of each fork that an earlier run has restored, with its name in the cluster,
	// under its id and its ParentID in the cluster.
	restoredForks scratchTable
	// unselectedForks has the records that are not selected, but whose parent is.
	unselectedForks scratchTable
}

func (o *RestoreOptions) selectsOneRepository() bool { return strings.Contains(o.Selection, "/") }

func (o *RestoreOptions) validate() error {
	validateName := api.ValidateNamespace
	switch {
	case o.Selection == "" && o.NewName != "":
		return errors.New("a new name needs the repository or namespace to restore")
	case o.Selection == "":
		return nil
	case o.selectsOneRepository():
		validateName = api.ValidateName
	}
	return cmp.Or(validateName(o.Selection), validateName(cmp.Or(o.NewName, o.Selection)))
}

// getPrefixes returns the start of the selected names, and what replaces it. The replacement keeps their order.
func (o *RestoreOptions) getPrefixes() (source, target string) {
	source, target = o.Selection, cmp.Or(o.NewName, o.Selection)
	if source != "" && !o.selectsOneRepository() {
		return source + "/", target + "/"
	}
	return source, target
}

// getNewName returns "" unless name is selected.
func (o *RestoreOptions) getNewName(name string) string {
	source, target := o.getPrefixes()
	if rest, found := strings.CutPrefix(name, source); found && (rest == "" || !o.selectsOneRepository()) {
		return target + rest
	}
	return ""
}

// buildPlan compares the selected records with those of the cluster. Both are in name order.
func (r *restoration) buildPlan(ctx context.Context, m *manifest) error {
	sourcePrefix, targetPrefix := r.options.getPrefixes()
	existing, err := openRecordScanner(ctx, r.cluster, targetPrefix)
	if err != nil {
		return err
	}
	for _, omitted := range m.Omitted {
		if r.options.getNewName(omitted.Name) != "" {
			r.report.addFailure(omitted.Name, omittedPrefix+omitted.Error)
		}
	}
	for _, damage := range m.Damage {
		if name := r.options.getNewName(damage.Name); name != "" || damage.Name == "" {
			r.report.Damage = append(r.report.Damage, Failure{Name: name, Error: damage.Error})
		}
	}
	isFound := r.options.Selection == ""
	err = m.Repositories.visitIntactEntries(ctx, r.store, sourcePrefix, r.report.addDamagedPage, func(entry tableEntry) error {
		name := r.options.getNewName(entry.Key)
		if name == "" {
			return nil
		}
		isFound = true
		holder, err := existing.seekRecord(ctx, name)
		source, err := decodeValue[model.Repository](entry.Value, err)
		if err != nil {
			return err
		}
		isFree := holder == nil || holder.Name != name
		if !isFree {
			if err := cmp.Or(r.recordTakenName(ctx, source, holder), r.addRestoredFork(source, holder)); err != nil {
				return err
			}
		}
		return r.plan.addRepository(source, name, isFree)
	})
	if err == nil && !isFound && r.report.FailedCount == 0 {
		return fmt.Errorf("backup %s has no repository or namespace %s", r.report.ID, r.options.Selection)
	} else if err != nil {
		return err
	}
	if err := r.addUnselectedForks(ctx, m); err != nil {
		return err
	}
	return r.plan.loadLayerEntries(ctx, r.store, m.Layers)
}

func (p *restorePlan) addRepository(source *model.Repository, name string, isFree bool) error {
	id := string(source.State.ID[:])
	err := p.names.putValue(id, []byte(name))
	for _, layerID := range source.State.Lineage.ListLayerIDs() {
		key := makeLayerKey(layerID)
		err = cmp.Or(err, p.layers.putValue(key, nil), p.ancestors.putValue(string(layerID.Repo[:]), []byte(key)))
		if isFree {
			err = cmp.Or(err, p.sharedLayers.putValue(key, nil))
		}
	}
	if !source.State.Collected.IsZero() {
		err = cmp.Or(err, p.collectedVersions.putValue(id, encodeValue(&source.State.Collected)))
	}
	if lacksParentLayer(source) {
		err = cmp.Or(err, p.layerlessParents.putValue(string(source.ParentID[:]), nil))
	}
	for _, ancestor := range source.CopySources {
		if !ancestor.IsEmpty && !hasLayerOf(source, ancestor.ID) {
			err = cmp.Or(err, p.layerlessParents.putValue(string(ancestor.ID[:]), nil))
		}
	}
	if isFree {
		err = cmp.Or(err, p.records.putValue(id, encodeValue(source)), p.layers.putValue(makeLayerKey(source.State.GetLayerID()), nil))
	}
	return err
}

// lacksParentLayer reports whether fork has copied the layer of its parent, or preceded the parent's first write.
// A backup does not record which version such a fork pinned.
func lacksParentLayer(fork *model.Repository) bool {
	return !fork.ParentID.IsZero() && !hasLayerOf(fork, fork.ParentID)
}

func hasLayerOf(fork *model.Repository, ancestor model.RepoID) bool {
	return slices.ContainsFunc(fork.State.Lineage.ListLayerIDs(), func(layer model.LayerID) bool { return layer.Repo == ancestor })
}

// mayRetainCollectedObjects returns backupapi.FinishCall.PinsVersionZero for the backed-up record fork.
func (p *restorePlan) mayRetainCollectedObjects(fork *model.Repository) (bool, error) {
	if !lacksParentLayer(fork) {
		return false, nil
	}
	collected, err := decodeValue[model.CollectedVersions](p.collectedVersions.getValue(string(fork.ParentID[:])))
	// Before cluster version 3, effects set neither CopiedBytes nor ForkPoint.
	mayHaveCopies := fork.CopiedBytes > 0 || fork.State.Seq > 0 && fork.State.ForkPoint == nil
	return collected != nil && (mayHaveCopies || collected.Contains(0)), err
}

// loadLayerEntries gives the keys of p.layers their values. It reads only the pages that have one of them.
func (p *restorePlan) loadLayerEntries(ctx context.Context, source rangeReader, layers table) error {
	var pages table
	err := p.layers.visitEntries(func(entry tableEntry) error {
		if index := layers.searchPage(entry.Key); index < len(layers) && (pages == nil || pages[len(pages)-1].LastKey < entry.Key) {
			pages = append(pages, layers[index])
		}
		return nil
	})
	if err != nil {
		return err
	}
	return pages.visitIntactEntries(ctx, source, "", ignoreLayerPage, func(entry tableEntry) error {
		if value, err := p.layers.getValue(entry.Key); value == nil {
			return err
		}
		return p.layers.putValue(entry.Key, entry.Value)
	})
}

// findName returns the name under which a repository is imported, or "" if it is neither selected nor an ancestor.
func (p *restorePlan) findName(id model.RepoID) (string, error) {
	if name, err := p.names.getValue(string(id[:])); name != nil || err != nil {
		return string(name), err
	}
	key, err := p.ancestors.getValue(string(id[:]))
	if key == nil {
		return "", err
	}
	encodedEntry, err := p.layers.getValue(string(key))
	if len(encodedEntry) == 0 && err == nil {
		return "unknown/ancestor", nil // Its page is damaged, which the import reports.
	}
	entry, err := decodeValue[layerEntry](encodedEntry, err)
	if err != nil {
		return "", err
	}
	return entry.Name, nil
}

// listSharedVersions returns the layers of a repository that restored forks inherit, oldest first.
func (p *restorePlan) listSharedVersions(id model.RepoID) (versions []model.LayerID, err error) {
	err = p.sharedLayers.selectPrefix(string(id[:])).visitEntries(func(entry tableEntry) error {
		versions = append(versions, parseLayerKey(string(id[:])+entry.Key))
		return nil
	})
	return versions, err
}
