package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/test/faults/history"
)

// Rollback is a period whose writes to some names a forced recovery is going to drop.
type Rollback struct {
	session   *session
	hasName   func(name string) bool
	operation history.Operation
	// parents are written before the period, forked during it and deleted after it.
	parents []*repository
}

// BeginRollback calls stopReplica while no write is running. From then until EndPeriod, the
// names that hasName accepts must be written without that replica.
func (w *Workload) BeginRollback(ctx context.Context, hasName func(name string) bool, stopReplica func()) (*Rollback, error) {
	r := &Rollback{session: w.newSession(ctx), hasName: hasName}
	for _, fileBytes := range []int{smallFileBytes, rowFileBytes, largeFileBytes} {
		parent, operation := r.session.createRepository(history.Operation{Kind: history.Create, Name: r.generateName("parent", true)})
		if parent == nil {
			return nil, fmt.Errorf("create a repository: %s", operation)
		}
		r.session.sendPush(parent, r.session.pickEndpoint(), pushOptions{refs: []int{mainRef}, fileBytes: fileBytes})
		r.parents = append(r.parents, parent)
	}
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	versions := r.readVersions()
	stopReplica()
	w.rollback.Store(r)
	r.operation = history.Operation{Kind: history.Rollback, Start: w.getTime(), Versions: versions}
	return r, nil
}

// readVersions returns history.Operation.Versions. It omits a repository that does not answer, which excuses no loss.
func (r *Rollback) readVersions() map[string]uint64 {
	s, versions := r.session, map[string]uint64{}
	for _, target := range slices.Concat(s.permanent, s.temporary.copyItems(), []*repository{s.chainTip}) {
		if target == nil || !r.hasName(target.name) {
			continue
		}
		var refs api.RefList
		body, err := gitclient.API{Endpoint: s.pickEndpoint(), Token: s.config.AdminToken}.Call(http.MethodGet, "/v1/repos/"+target.name+"/refs", nil)
		if err != nil || json.Unmarshal(body, &refs) != nil {
			continue
		}
		var seq uint64
		if _, err := fmt.Sscanf(refs.EventCursor, api.CursorPrefix+target.id+"-%d", &seq); err == nil {
			versions[target.id] = seq
		}
	}
	return versions
}

// isDroppingWrites reports whether a forced recovery is going to drop a write to one of names.
func (w *Workload) isDroppingWrites(names ...string) bool {
	rollback := w.rollback.Load()
	return rollback != nil && slices.ContainsFunc(names, rollback.hasName)
}

func (r *Rollback) generateName(prefix string, isRolledBack bool) string {
	for {
		if name := r.session.generateName(prefix); r.hasName(name) == isRolledBack {
			return name
		}
	}
}

// CreateForks adds forks that lose nothing but a pin: on their parent, or their parent's record.
func (r *Rollback) CreateForks() {
	s := r.session
	sources := []*repository{r.parents[0], s.forkRepository(r.parents[1], history.Operation{Name: r.generateName("dropped", true)})}
	for _, source := range sources {
		if source != nil {
			s.addTemporary(s.forkRepository(source, history.Operation{Name: r.generateName("fork", false)}))
		}
	}
}

// EndPeriod follows the last acknowledgment that will be dropped, and precedes the recovery.
func (r *Rollback) EndPeriod() {
	for _, operation := range r.session.ListOperations() {
		if operation.Name != "" && r.hasName(operation.Name) && !slices.Contains(r.operation.Names, operation.Name) {
			r.operation.Names = append(r.operation.Names, operation.Name)
		}
	}
	r.session.recordOperation(r.operation, nil)
	r.session.rollback.Store(nil)
}

// DeleteParents deletes the parents of CreateForks.
func (r *Rollback) DeleteParents() {
	for _, parent := range r.parents {
		r.session.deleteRepository(parent)
	}
}
