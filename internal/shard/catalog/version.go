package catalog

import (
	"reflect"
	"slices"
	"strings"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// version2Keys lists the MessagePack keys of a Command that a replica of cluster version 2 reads,
// nested keys joined by dots. It never changes: such a replica would skip any other key.
var version2Keys = strings.Fields(`
	t a i i.k i.f k cr cr.s cr.s.i cr.s.s cr.s.e cr.s.f cr.s.b cr.s.d cr.s.l cr.s.l.a cr.s.l.a.r cr.s.l.a.s
	cr.s.l.a.e cr.s.l.n cr.s.l.o cr.s.l.t cr.s.l.f cr.s.l.f.r cr.s.l.f.s cr.s.l.f.e cr.s.E cr.s.E.e cr.s.E.s cr.s.w
	cr.n cr.h cr.p cr.q cr.r cr.c cr.x cr.t cr.z cr.y cr.k cr.A pi pi.p pi.f ff ff.r ff.p ff.p.s ff.p.l ff.p.l.a
	ff.p.l.a.r ff.p.l.a.s ff.p.l.a.e ff.p.l.n ff.p.l.o ff.p.l.t ff.p.l.f ff.p.l.f.r ff.p.l.f.s ff.p.l.f.e ff.p.f
	ff.p.b ff.p.z ff.e ff.e.c ff.e.c.e ff.e.c.z ff.e.c.a ff.e.c.a.i ff.e.c.a.z ff.e.c.a.n ff.e.c.a.r ff.e.c.r
	ff.e.c.l ff.e.c.l.a ff.e.c.l.a.r ff.e.c.l.a.s ff.e.c.l.a.e ff.e.c.l.n ff.e.c.l.o ff.e.c.l.t ff.e.c.l.f
	ff.e.c.l.f.r ff.e.c.l.f.s ff.e.c.l.f.e ff.e.d ff.e.r ff.e.r.d af up up.r up.s up.s.t up.s.b up.s.r up.s.d de un
	un.p un.f pu co co.r co.s co.b co.d co.e co.e.c co.e.c.e co.e.c.z co.e.c.a co.e.c.a.i co.e.c.a.z co.e.c.a.n
	co.e.c.a.r co.e.c.r co.e.c.l co.e.c.l.a co.e.c.l.a.r co.e.c.l.a.s co.e.c.l.a.e co.e.c.l.n co.e.c.l.o co.e.c.l.t
	co.e.c.l.f co.e.c.l.f.r co.e.c.l.f.s co.e.c.l.f.e co.e.d co.e.r co.e.r.d co.p co.p.r co.p.i co.p.i.k co.p.i.f
	co.p.c co.g os ds rs rv rv.t rv.x rc rc.e rc.p rp rp.k rp.k.p rp.k.f rp.s ra ra.k ra.k.p ra.k.f ra.s ml ml.r
	ml.b pr cl ex
`)

// SetVersion prepares the command for a cluster at version. It fails with status.Unavailable if the
// command sets a field that a replica of that version does not read.
func (c *Command) SetVersion(version model.ClusterVersion) error {
	c.Version = version
	if version >= model.ClusterVersion3 {
		return nil
	}
	if key := findVersion3Key(reflect.ValueOf(c), ""); key != "" {
		return status.Errorf(status.Unavailable, "log command key %q requires cluster version 3; finish upgrading every node", key)
	}
	return nil
}

// findVersion3Key returns the first key below prefix that is set in value and not in version2Keys.
func findVersion3Key(value reflect.Value, prefix string) string {
	switch value = reflect.Indirect(value); {
	case value.Kind() == reflect.Slice && value.Type().Elem().Kind() != reflect.Uint8:
		for index := range value.Len() {
			if key := findVersion3Key(value.Index(index), prefix); key != "" {
				return key
			}
		}
	case value.Kind() == reflect.Struct:
		for field, member := range value.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("msg"), ",")
			if name == "" || name == "-" || member.IsZero() {
				continue
			}
			if !slices.Contains(version2Keys, prefix+name) {
				return prefix + name
			}
			if key := findVersion3Key(member, prefix+name+"."); key != "" {
				return key
			}
		}
	}
	return ""
}
