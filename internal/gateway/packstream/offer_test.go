package packstream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

func TestNamePack_dependsOnEverythingThatDeterminesTheBytes(t *testing.T) {
	changes := map[string]func(*model.Plan){
		"none":   func(*model.Plan) {},
		"format": func(p *model.Plan) { p.Format = object.SHA256 },
		"count":  func(p *model.Plan) { p.ObjectCount++ },
		"extent": func(p *model.Plan) { p.Extents[0].ID[5]++ },
		"rows":   func(p *model.Plan) { p.Extents[0].Repo[5]++ },
		"offset": func(p *model.Plan) { p.Segments[0].Offset++ },
		"length": func(p *model.Plan) { p.Segments[0].Length++ },
		"inline": func(p *model.Plan) { p.Segments[1].Inline[0]++ },
		"order":  func(p *model.Plan) { p.Segments[0], p.Segments[1] = p.Segments[1], p.Segments[0] },
	}
	names := map[[32]byte]string{}
	for description, change := range changes {
		plan := &model.Plan{
			Format: object.SHA1, Extents: []model.Extent{{ID: model.UploadID{Shard: 1}.NewExtentID(0)}}, Segments: []model.Segment{{Length: 10}, {Inline: []byte("entry")}},
		}
		change(plan)
		for _, sideBand := range []bool{false, true} {
			name, isShared := namePack(plan, sideBand)
			require.True(t, isShared)
			require.NotContains(t, names, name, "%s equals %s", description, names[name])
			names[name] = description
		}
	}
}
