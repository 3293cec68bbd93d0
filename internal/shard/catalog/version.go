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

// version3Keys lists the keys that cluster version 3 added to version2Keys. It never changes either.
var version3Keys = strings.Fields(`
	rw cr.s.P cr.s.P.s cr.s.P.e cr.s.F cr.s.R cr.Z cr.C cr.U cr.U.s cr.U.t cr.U.l cr.L cr.M cr.B cr.I cr.G cr.P
	cr.D cr.O cr.O.s cr.O.s.r cr.O.s.s cr.O.s.e cr.O.r cr.O.r.r cr.O.r.s cr.O.r.e pi.u ff.p.u ff.p.D ff.e.c.y
	ff.e.c.B ff.e.c.F ff.e.c.R ff.e.c.u ff.e.c.g ff.e.c.g.s ff.e.c.g.y ff.e.c.g.n up.s.l up.s.m rt rt.n rt.t im
	im.i im.i.k im.i.n im.i.r im.x im.b im.c im.c.s im.c.s.i im.c.s.s im.c.s.e im.c.s.f im.c.s.b im.c.s.d im.c.s.l
	im.c.s.l.a im.c.s.l.a.r im.c.s.l.a.s im.c.s.l.a.e im.c.s.l.n im.c.s.l.o im.c.s.l.t im.c.s.l.f im.c.s.l.f.r
	im.c.s.l.f.s im.c.s.l.f.e im.c.s.E im.c.s.E.e im.c.s.E.s im.c.s.P im.c.s.P.s im.c.s.P.e im.c.s.F im.c.s.R
	im.c.s.w im.c.n im.c.h im.c.p im.c.q im.c.r im.c.c im.c.x im.c.t im.c.z im.c.y im.c.k im.c.A im.c.Z im.c.C
	im.c.U im.c.U.s im.c.U.t im.c.U.l im.c.L im.c.M im.c.B im.c.I im.c.G im.c.P im.c.D im.c.O im.c.O.s im.c.O.s.r
	im.c.O.s.s im.c.O.s.e im.c.O.r im.c.O.r.r im.c.O.r.s im.c.O.r.e im.e im.e.c im.e.c.e im.e.c.z im.e.c.a
	im.e.c.a.i im.e.c.a.z im.e.c.a.n im.e.c.a.r im.e.c.r im.e.c.l im.e.c.l.a im.e.c.l.a.r im.e.c.l.a.s im.e.c.l.a.e
	im.e.c.l.n im.e.c.l.o im.e.c.l.t im.e.c.l.f im.e.c.l.f.r im.e.c.l.f.s im.e.c.l.f.e im.e.c.y im.e.c.B im.e.c.F
	im.e.c.R im.e.c.u im.e.c.g im.e.c.g.s im.e.c.g.y im.e.c.g.n im.e.d im.e.r im.e.r.d im.s im.g im.p im.p.s
	im.p.s.r im.p.s.s im.p.s.e im.p.r im.p.r.r im.p.r.s im.p.r.e im.f im.l im.l.s im.l.s.i im.l.s.s im.l.s.e
	im.l.s.f im.l.s.b im.l.s.d im.l.s.l im.l.s.l.a im.l.s.l.a.r im.l.s.l.a.s im.l.s.l.a.e im.l.s.l.n im.l.s.l.o
	im.l.s.l.t im.l.s.l.f im.l.s.l.f.r im.l.s.l.f.s im.l.s.l.f.e im.l.s.E im.l.s.E.e im.l.s.E.s im.l.s.P im.l.s.P.s
	im.l.s.P.e im.l.s.F im.l.s.R im.l.s.w im.l.n im.l.h im.l.p im.l.q im.l.r im.l.c im.l.x im.l.t im.l.z im.l.y
	im.l.k im.l.A im.l.Z im.l.C im.l.U im.l.U.s im.l.U.t im.l.U.l im.l.L im.l.M im.l.B im.l.I im.l.G im.l.P im.l.D
	im.l.O im.l.O.s im.l.O.s.r im.l.O.s.s im.l.O.s.e im.l.O.r im.l.O.r.r im.l.O.r.s im.l.O.r.e rr co.e.c.y co.e.c.B
	co.e.c.F co.e.c.R co.e.c.u co.e.c.g co.e.c.g.s co.e.c.g.y co.e.c.g.n co.v rv.k rv.f dt dt.i dt.d dt.x fa fa.o
	fa.o.e fa.o.i fa.e fa.e.r fa.e.n fa.e.t fa.e.d fk rp.D ra.D ul ul.r ul.b hr hz hf hf.r hf.t hf.i hc hc.r hc.s
	hc.e ct ct.r ct.c ct.h
`)

// version4Keys lists the keys that cluster version 4 added to version3Keys. It never changes either.
var version4Keys = strings.Fields(`
	i.t i.x sp uw tk ps ps.n ps.t ps.e ps.r ps.s ps.a ps.g ps.q ps.u ps.f ps.j fl cr.s.P.g cr.s.P.g.s cr.s.P.g.e
	cr.s.FB cr.R cr.SR cr.CT cr.CT.i cr.CT.u cr.CT.r cr.RI cr.CS cr.CS.i cr.CS.n cr.CS.e cr.X cr.X.r cr.X.s cr.X.e
	cr.TK cr.SP cr.EC ff.e.c.C ff.e.c.S ff.e.c.T ff.e.c.T.i ff.e.c.T.u ff.e.c.T.r ff.e.c.g.r im.c.s.P.g im.c.s.P.g.s
	im.c.s.P.g.e im.c.s.FB im.c.R im.c.SR im.c.CT im.c.CT.i im.c.CT.u im.c.CT.r im.c.RI im.c.CS im.c.CS.i im.c.CS.n
	im.c.CS.e im.c.X im.c.X.r im.c.X.s im.c.X.e im.c.TK im.c.SP im.c.EC im.e.c.C im.e.c.S im.e.c.T im.e.c.T.i
	im.e.c.T.u im.e.c.T.r im.e.c.g.r im.l.s.P.g im.l.s.P.g.s im.l.s.P.g.e im.l.s.FB im.l.R im.l.SR im.l.CT im.l.CT.i
	im.l.CT.u im.l.CT.r im.l.RI im.l.CS im.l.CS.i im.l.CS.n im.l.CS.e im.l.X im.l.X.r im.l.X.s im.l.X.e im.l.TK
	im.l.SP im.l.EC co.e.c.C co.e.c.S co.e.c.T co.e.c.T.i co.e.c.T.u co.e.c.T.r co.e.c.g.r co.m co.p.i.t co.p.i.x
	co.c co.c.n co.c.o co.c.b fa.e.e fa.e.c fd fd.s fd.c fd.c.e fd.c.p qc qc.r qc.b hm hl hl.f hl.l hl.l.r hl.l.s
	hl.l.e
`)

// sortedKeysByVersion has all the keys that a replica of each released cluster version reads.
var sortedKeysByVersion = map[model.ClusterVersion][]string{
	model.ClusterVersion2: slices.Sorted(slices.Values(version2Keys)),
	model.ClusterVersion3: slices.Sorted(slices.Values(slices.Concat(version2Keys, version3Keys))),
	model.ClusterVersion4: slices.Sorted(slices.Values(slices.Concat(version2Keys, version3Keys, version4Keys))),
}

// SetVersion prepares the command for a cluster at version. It fails with status.Unavailable if the
// command sets a field that a replica of that version does not read.
func (c *Command) SetVersion(version model.ClusterVersion) error {
	c.Version = version
	if version == model.SupportedClusterVersion {
		return nil
	}
	if key := findUnknownKey(reflect.ValueOf(c), "", sortedKeysByVersion[version]); key != "" {
		return status.Errorf(status.Unavailable, "log command key %q requires cluster version %d or later; finish upgrading every node", key, version+1)
	}
	return nil
}

// findUnknownKey returns the first key below prefix that is set in value and not in sortedKeys.
func findUnknownKey(value reflect.Value, prefix string, sortedKeys []string) string {
	switch value = reflect.Indirect(value); {
	case value.Kind() == reflect.Slice && value.Type().Elem().Kind() != reflect.Uint8:
		for index := range value.Len() {
			if key := findUnknownKey(value.Index(index), prefix, sortedKeys); key != "" {
				return key
			}
		}
	case value.Kind() == reflect.Struct:
		for field, member := range value.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("msg"), ",")
			if name == "" || name == "-" || member.IsZero() {
				continue
			}
			if _, isKnown := slices.BinarySearch(sortedKeys, prefix+name); !isKnown {
				return prefix + name
			}
			if key := findUnknownKey(member, prefix+name+".", sortedKeys); key != "" {
				return key
			}
		}
	}
	return ""
}
