package ingest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
)

// maxListedViolations keeps the push option that names them all within one packet.
const maxListedViolations = 1000

// violations collects the objects that fail a check and that the push does not admit.
// It is safe for concurrent use.
type violations struct {
	// admitted is sorted.
	admitted []object.ID

	mutex        sync.Mutex
	descriptions map[object.ID]string
	isTruncated  bool
}

func (v *violations) isAdmitted(id object.ID) bool {
	_, found := slices.BinarySearchFunc(v.admitted, id, object.ID.Compare)
	return found
}

func (v *violations) add(objectType object.Type, id object.ID, violation *object.Violation) {
	if v.isAdmitted(id) {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.descriptions == nil {
		v.descriptions = map[object.ID]string{}
	}
	if len(v.descriptions) == maxListedViolations {
		v.isTruncated = true
		return
	}
	v.descriptions[id] = fmt.Sprintf("%s %s: %v", objectType, id, violation)
}

// getError returns nil, or an error with one line per object and then the way to admit them.
func (v *violations) getError() error {
	if len(v.descriptions) == 0 {
		return nil
	}
	var lines, ids []string
	for _, id := range slices.SortedFunc(maps.Keys(v.descriptions), object.ID.Compare) {
		lines, ids = append(lines, v.descriptions[id]), append(ids, id.String())
	}
	if v.isTruncated {
		lines = append(lines, fmt.Sprintf("Only %d objects are listed; the next attempt lists more.", maxListedViolations))
	}
	option := protocol.AdmitObjectsOption + "=" + strings.Join(ids, ",")
	lines = append(lines, "To store these objects as they are, use a namespace write token or the admin token, and add",
		"  to git push:             -o "+option,
		"  to gitfleet repo import: --"+option)
	return fmt.Errorf("%w: %s", pack.ErrInvalid, strings.Join(lines, "\n"))
}
