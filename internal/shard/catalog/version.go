package catalog

import (
	"reflect"
	"slices"
	"strings"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// minVersionKeys lists, sorted, the MessagePack keys of a Command that a replica of model.MinClusterVersion
// reads, nested keys joined by dots. Such a replica would skip any other key.
var minVersionKeys = strings.Fields(`
	a af ar as au au.a au.b au.c au.i au.k au.l au.m au.n au.o au.p au.q au.r au.s au.t cf cl co co.LF co.LM co.b co.c
	co.c.b co.c.n co.c.o co.d co.e co.e.c co.e.c.B co.e.c.C co.e.c.DB co.e.c.F co.e.c.LF co.e.c.OF co.e.c.R co.e.c.S
	co.e.c.T co.e.c.T.i co.e.c.T.r co.e.c.T.u co.e.c.a co.e.c.a.i co.e.c.a.n co.e.c.a.r co.e.c.a.z co.e.c.e co.e.c.g
	co.e.c.g.n co.e.c.g.r co.e.c.g.s co.e.c.g.y co.e.c.l co.e.c.l.a co.e.c.l.a.e co.e.c.l.a.r co.e.c.l.a.s co.e.c.l.f
	co.e.c.l.f.e co.e.c.l.f.r co.e.c.l.f.s co.e.c.l.n co.e.c.l.o co.e.c.l.t co.e.c.r co.e.c.u co.e.c.y co.e.c.z co.e.d
	co.e.r co.e.r.d co.g co.m co.p co.p.c co.p.i co.p.i.f co.p.i.k co.p.i.t co.p.i.x co.p.r co.r co.s co.v cr cr.A cr.B
	cr.C cr.CS cr.CS.e cr.CS.i cr.CS.n cr.CT cr.CT.i cr.CT.r cr.CT.u cr.D cr.EC cr.FC cr.FC.c cr.FC.l cr.FC.l.m
	cr.FC.l.t cr.FC.x cr.FU cr.FU.b cr.FU.d cr.FU.r cr.G cr.I cr.L cr.LI cr.M cr.MF cr.O cr.O.r cr.O.r.e cr.O.r.r
	cr.O.r.s cr.O.s cr.O.s.e cr.O.s.r cr.O.s.s cr.P cr.R cr.RI cr.RO cr.SP cr.SR cr.TK cr.U cr.U.l cr.U.s cr.U.t cr.X
	cr.X.e cr.X.r cr.X.s cr.Z cr.c cr.h cr.k cr.n cr.p cr.q cr.r cr.s cr.s.AD cr.s.E cr.s.E.e cr.s.E.s cr.s.F cr.s.FB
	cr.s.LF cr.s.LM cr.s.P cr.s.P.e cr.s.P.g cr.s.P.g.e cr.s.P.g.s cr.s.P.s cr.s.R cr.s.b cr.s.d cr.s.e cr.s.f cr.s.i
	cr.s.l cr.s.l.a cr.s.l.a.e cr.s.l.a.r cr.s.l.a.s cr.s.l.f cr.s.l.f.e cr.s.l.f.r cr.s.l.f.s cr.s.l.n cr.s.l.o
	cr.s.l.t cr.s.ot cr.s.s cr.s.w cr.t cr.x cr.y cr.z ct ct.c ct.h ct.r de dn dn.a dn.a.a dn.a.b dn.a.c dn.a.i dn.a.k
	dn.a.l dn.a.m dn.a.n dn.a.o dn.a.p dn.a.q dn.a.r dn.a.s dn.a.t dn.e dn.i dn.k dn.n ds dt dt.d dt.i dt.x ex fa fa.e
	fa.e.c fa.e.d fa.e.e fa.e.l fa.e.n fa.e.r fa.e.t fa.e.y fa.o fa.o.e fa.o.i fc fc.c fc.c.c fc.c.l fc.c.l.m fc.c.l.t
	fc.c.x fc.f fd fd.c fd.c.e fd.c.p fd.s ff ff.e ff.e.c ff.e.c.B ff.e.c.C ff.e.c.DB ff.e.c.F ff.e.c.LF ff.e.c.OF
	ff.e.c.R ff.e.c.S ff.e.c.T ff.e.c.T.i ff.e.c.T.r ff.e.c.T.u ff.e.c.a ff.e.c.a.i ff.e.c.a.n ff.e.c.a.r ff.e.c.a.z
	ff.e.c.e ff.e.c.g ff.e.c.g.n ff.e.c.g.r ff.e.c.g.s ff.e.c.g.y ff.e.c.l ff.e.c.l.a ff.e.c.l.a.e ff.e.c.l.a.r
	ff.e.c.l.a.s ff.e.c.l.f ff.e.c.l.f.e ff.e.c.l.f.r ff.e.c.l.f.s ff.e.c.l.n ff.e.c.l.o ff.e.c.l.t ff.e.c.r ff.e.c.u
	ff.e.c.y ff.e.c.z ff.e.d ff.e.r ff.e.r.d ff.p ff.p.AD ff.p.D ff.p.LF ff.p.LM ff.p.RO ff.p.b ff.p.f ff.p.l ff.p.l.a
	ff.p.l.a.e ff.p.l.a.r ff.p.l.a.s ff.p.l.f ff.p.l.f.e ff.p.l.f.r ff.p.l.f.s ff.p.l.n ff.p.l.o ff.p.l.t ff.p.s ff.p.u
	ff.p.z ff.r fk fl fr fr.b fr.r hc hc.e hc.r hc.s hf hf.i hf.r hf.t hl hl.f hl.l hl.l.e hl.l.r hl.l.s hm hr hz i i.f
	i.k i.t i.x im im.b im.c im.c.A im.c.B im.c.C im.c.CS im.c.CS.e im.c.CS.i im.c.CS.n im.c.CT im.c.CT.i im.c.CT.r
	im.c.CT.u im.c.D im.c.EC im.c.FC im.c.FC.c im.c.FC.l im.c.FC.l.m im.c.FC.l.t im.c.FC.x im.c.FU im.c.FU.b im.c.FU.d
	im.c.FU.r im.c.G im.c.I im.c.L im.c.LI im.c.M im.c.MF im.c.O im.c.O.r im.c.O.r.e im.c.O.r.r im.c.O.r.s im.c.O.s
	im.c.O.s.e im.c.O.s.r im.c.O.s.s im.c.P im.c.R im.c.RI im.c.RO im.c.SP im.c.SR im.c.TK im.c.U im.c.U.l im.c.U.s
	im.c.U.t im.c.X im.c.X.e im.c.X.r im.c.X.s im.c.Z im.c.c im.c.h im.c.k im.c.n im.c.p im.c.q im.c.r im.c.s im.c.s.AD
	im.c.s.E im.c.s.E.e im.c.s.E.s im.c.s.F im.c.s.FB im.c.s.LF im.c.s.LM im.c.s.P im.c.s.P.e im.c.s.P.g im.c.s.P.g.e
	im.c.s.P.g.s im.c.s.P.s im.c.s.R im.c.s.b im.c.s.d im.c.s.e im.c.s.f im.c.s.i im.c.s.l im.c.s.l.a im.c.s.l.a.e
	im.c.s.l.a.r im.c.s.l.a.s im.c.s.l.f im.c.s.l.f.e im.c.s.l.f.r im.c.s.l.f.s im.c.s.l.n im.c.s.l.o im.c.s.l.t
	im.c.s.ot im.c.s.s im.c.s.w im.c.t im.c.x im.c.y im.c.z im.e im.e.c im.e.c.B im.e.c.C im.e.c.DB im.e.c.F im.e.c.LF
	im.e.c.OF im.e.c.R im.e.c.S im.e.c.T im.e.c.T.i im.e.c.T.r im.e.c.T.u im.e.c.a im.e.c.a.i im.e.c.a.n im.e.c.a.r
	im.e.c.a.z im.e.c.e im.e.c.g im.e.c.g.n im.e.c.g.r im.e.c.g.s im.e.c.g.y im.e.c.l im.e.c.l.a im.e.c.l.a.e
	im.e.c.l.a.r im.e.c.l.a.s im.e.c.l.f im.e.c.l.f.e im.e.c.l.f.r im.e.c.l.f.s im.e.c.l.n im.e.c.l.o im.e.c.l.t
	im.e.c.r im.e.c.u im.e.c.y im.e.c.z im.e.d im.e.r im.e.r.d im.f im.g im.i im.i.k im.i.n im.i.r im.l im.l.A im.l.B
	im.l.C im.l.CS im.l.CS.e im.l.CS.i im.l.CS.n im.l.CT im.l.CT.i im.l.CT.r im.l.CT.u im.l.D im.l.EC im.l.FC im.l.FC.c
	im.l.FC.l im.l.FC.l.m im.l.FC.l.t im.l.FC.x im.l.FU im.l.FU.b im.l.FU.d im.l.FU.r im.l.G im.l.I im.l.L im.l.LI
	im.l.M im.l.MF im.l.O im.l.O.r im.l.O.r.e im.l.O.r.r im.l.O.r.s im.l.O.s im.l.O.s.e im.l.O.s.r im.l.O.s.s im.l.P
	im.l.R im.l.RI im.l.RO im.l.SP im.l.SR im.l.TK im.l.U im.l.U.l im.l.U.s im.l.U.t im.l.X im.l.X.e im.l.X.r im.l.X.s
	im.l.Z im.l.c im.l.h im.l.k im.l.n im.l.p im.l.q im.l.r im.l.s im.l.s.AD im.l.s.E im.l.s.E.e im.l.s.E.s im.l.s.F
	im.l.s.FB im.l.s.LF im.l.s.LM im.l.s.P im.l.s.P.e im.l.s.P.g im.l.s.P.g.e im.l.s.P.g.s im.l.s.P.s im.l.s.R im.l.s.b
	im.l.s.d im.l.s.e im.l.s.f im.l.s.i im.l.s.l im.l.s.l.a im.l.s.l.a.e im.l.s.l.a.r im.l.s.l.a.s im.l.s.l.f
	im.l.s.l.f.e im.l.s.l.f.r im.l.s.l.f.s im.l.s.l.n im.l.s.l.o im.l.s.l.t im.l.s.ot im.l.s.s im.l.s.w im.l.t im.l.x
	im.l.y im.l.z im.p im.p.r im.p.r.e im.p.r.r im.p.r.s im.p.s im.p.s.e im.p.s.r im.p.s.s im.s im.x k lf lf.k lf.k.f
	lf.k.p lf.p ml ml.b ml.r os pi pi.f pi.p pi.u pr ps ps.a ps.e ps.f ps.g ps.j ps.n ps.q ps.r ps.s ps.t ps.u pu qc
	qc.b qc.r ra ra.D ra.k ra.k.f ra.k.p ra.s rc rc.e rc.p rp rp.D rp.k rp.k.f rp.k.p rp.s rr rs rt rt.n rt.t rv rv.f
	rv.k rv.m rv.t rv.x rw se se.s se.v se.v.a se.v.a.i se.v.a.n se.v.a.r se.v.a.z se.v.b se.v.l se.v.l.e se.v.l.r
	se.v.l.s se.v.z sp t te tk ul ul.b ul.r un un.f un.p up up.r up.s up.s.LC up.s.LC.d up.s.LC.k up.s.LC.v up.s.LF
	up.s.LM up.s.b up.s.d up.s.l up.s.m up.s.r up.s.t uw
`)

// SetVersion prepares the command for a cluster at version. It fails with status.Unavailable if the
// command sets a field that a replica of that version does not read.
func (c *Command) SetVersion(version model.ClusterVersion) error {
	c.Version = version
	if version == model.SupportedClusterVersion {
		return nil
	}
	if key := findUnknownKey(reflect.ValueOf(c), "", minVersionKeys); key != "" {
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
