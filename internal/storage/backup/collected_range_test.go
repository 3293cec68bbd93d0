package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestTranslateRange_includesTheImportStepsAfterACollectedVersion(t *testing.T) {
	versions := []model.VersionMapping{
		{Source: model.LayerID{Seq: 10}, Restored: model.LayerID{Seq: 1}},
		{Source: model.LayerID{Seq: 30}, Restored: model.LayerID{Seq: 4}},
	}
	collected := model.CollectedVersions{Start: 1, End: 20}
	require.Equal(t, model.CollectedVersions{Start: 1, End: 4}, translateRange(collected, versions, 6))
	require.Equal(t, model.CollectedVersions{Start: 1, End: 3}, translateRange(collected, versions[:1], 3))
}
