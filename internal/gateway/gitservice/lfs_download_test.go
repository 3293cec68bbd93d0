package gitservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestSelectRange_selectsEveryRangeAcrossSegments(t *testing.T) {
	const extent, expected = "..defg.hi", "abcdefghi"
	whole := &model.Plan{Segments: []model.Segment{{Inline: []byte("abc")}, {Offset: 2, Length: 4}, {Offset: 7, Length: 2}}}
	for start := range len(expected) + 1 {
		for end := start; end <= len(expected); end++ {
			actual := ""
			for _, segment := range selectRange(whole, int64(start), int64(end)).Segments {
				actual += string(segment.Inline) + extent[segment.Offset:][:segment.Length]
			}
			require.Equal(t, expected[start:end], actual)
		}
	}
}
