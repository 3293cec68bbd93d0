package catalog

import (
	"reflect"
	"slices"
	"strings"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// version1Keys lists the MessagePack keys of a Command that a replica of cluster version 1 reads,
// nested keys joined by dots. It never changes: such a replica would skip any other key.
var version1Keys = strings.Fields(`
	t a i i.k i.f k cr cr.s cr.s.i cr.s.s cr.s.e cr.s.f cr.s.b cr.s.d cr.s.l cr.s.l.a cr.s.l.a.r cr.s.l.a.s
	cr.s.l.a.e cr.s.l.n cr.s.l.o cr.s.l.f cr.s.l.f.r cr.s.l.f.s cr.s.l.f.e cr.n cr.h cr.p cr.q cr.r cr.c cr.x
	cr.t cr.z cr.y cr.k pi pi.p pi.f ff ff.r ff.p ff.p.s ff.p.l ff.p.l.a ff.p.l.a.r ff.p.l.a.s ff.p.l.a.e
	ff.p.l.n ff.p.l.o ff.p.l.f ff.p.l.f.r ff.p.l.f.s ff.p.l.f.e ff.p.f ff.p.b ff.p.z ff.e ff.e.c ff.e.c.e
	ff.e.c.z ff.e.c.a ff.e.c.a.i ff.e.c.a.z ff.e.c.a.n ff.e.c.r ff.e.c.l ff.e.c.l.a ff.e.c.l.a.r ff.e.c.l.a.s
	ff.e.c.l.a.e ff.e.c.l.n ff.e.c.l.o ff.e.c.l.f ff.e.c.l.f.r ff.e.c.l.f.s ff.e.c.l.f.e ff.e.d af up up.r up.s
	up.s.t up.s.b up.s.r up.s.d de un un.p un.f pu co co.r co.s co.b co.d co.e co.e.c co.e.c.e co.e.c.z co.e.c.a
	co.e.c.a.i co.e.c.a.z co.e.c.a.n co.e.c.r co.e.c.l co.e.c.l.a co.e.c.l.a.r co.e.c.l.a.s co.e.c.l.a.e
	co.e.c.l.n co.e.c.l.o co.e.c.l.f co.e.c.l.f.r co.e.c.l.f.s co.e.c.l.f.e co.e.d co.p co.p.r co.p.i co.p.i.k
	co.p.i.f co.p.c co.g os ds rs rv rv.t rv.x pr ex
`)

// SetVersion prepares the command for a cluster at version. It fails with status.Unavailable if the
// command sets a field that a replica of that version does not read.
func (c *Command) SetVersion(version model.ClusterVersion) error {
	c.Version = version
	if version >= model.ClusterVersion2 {
		return nil
	}
	if key := findVersion2Key(reflect.ValueOf(c), ""); key != "" {
		return status.Errorf(status.Unavailable, "log command key %q requires cluster version 2; finish upgrading every node", key)
	}
	return nil
}

// findVersion2Key returns the first key below prefix that is set in value and not in version1Keys.
func findVersion2Key(value reflect.Value, prefix string) string {
	switch value = reflect.Indirect(value); {
	case value.Kind() == reflect.Slice && value.Type().Elem().Kind() != reflect.Uint8:
		for index := range value.Len() {
			if key := findVersion2Key(value.Index(index), prefix); key != "" {
				return key
			}
		}
	case value.Kind() == reflect.Struct:
		for field, member := range value.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("msg"), ",")
			if name == "" || name == "-" || member.IsZero() {
				continue
			}
			if !slices.Contains(version1Keys, prefix+name) {
				return prefix + name
			}
			if key := findVersion2Key(member, prefix+name+"."); key != "" {
				return key
			}
		}
	}
	return ""
}
