package content

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

func newSearch(expression string, ignoresCase bool) (*search, error) {
	s := &search{request: &request{ctx: context.Background(), query: url.Values{"q": {expression}, "regex": {"true"}, "ignore_case": {fmt.Sprint(ignoresCase)}}}}
	return s, s.parseQuery()
}

func TestSearch_parseQuery_findsLongestRequiredLiteral(t *testing.T) {
	for expression, expected := range map[string]string{`\w+Handler\(`: "Handler(", `^a.(bcd){2}`: "bcd", `(abc)?d`: "d", `ab|cd`: "", `(?i)abc`: ""} {
		s, err := newSearch(expression, false)
		require.NoError(t, err)
		require.Equal(t, expected, string(s.literal), expression)
	}
}

func TestSearch_containsLiteral_acceptsEveryMatchingLine(t *testing.T) {
	characters := []string{"s", "S", "ſ", "k", "\u212a", "\ufffd"}
	operators := []string{".", "*", "+", "?", "|", "{0,2}", "{2}", "(?i)", "(sk)", "(S|k)", "[sS]"}
	propertytest.Check(t, func(t *rapid.T) {
		expression := "^" + strings.Join(rapid.SliceOfN(rapid.SampledFrom(append(operators, characters...)), 1, 4).Draw(t, "expression"), "")
		s, err := newSearch(expression, rapid.Bool().Draw(t, "ignoresCase"))
		if err != nil {
			t.Skip(err)
		}
		for _, first := range append(characters, "\xff") {
			for _, second := range characters {
				line := []byte(strings.Repeat(first+second, 2))
				match, err := s.findMatch(line)
				require.NoError(t, err)
				require.True(t, s.containsLiteral(line) || match == nil, "%q", line)
			}
		}
	})
}

func TestSearch_searchLines_endsPageAfterTheWorkOfALargeExpression(t *testing.T) {
	const lineCount, matchingNumber = 400, 300
	lines := slices.Repeat([]string{strings.Repeat("b", 1000)}, lineCount)
	lines[matchingNumber-1] = strings.Repeat("x", 4000)
	var position cursor
	var numbers []int
	pageCount := 0
	for err := errPageFull; err != nil; pageCount++ {
		require.ErrorIs(t, err, errPageFull)
		s, parseErr := newSearch("^"+strings.Repeat("[xy]{1000}", 4), false)
		require.NoError(t, parseErr)
		s.ctx, s.limit, s.position = t.Context(), lineCount, position
		err = s.searchLines("file", []byte(strings.Join(lines, "\n")), 1)
		position = s.position
		for _, match := range s.matches {
			numbers = append(numbers, match.Line)
		}
	}
	require.Greater(t, pageCount, 1)
	require.Equal(t, []int{matchingNumber}, numbers)
}
