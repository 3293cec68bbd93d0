package uploadpack_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/model"
)

// newLinearServer returns a server with the commits C1, C2 and C3, and the tag v1 on C1.
// The function encodes a message written as lines separated by "|" with those names as ids.
func newLinearServer(t testing.TB) (*server, func(message string) []byte) {
	s := newServer(t)
	s.source.AddCommits(3, 2, 10)
	s.pushMain()
	s.source.RunGit("tag", "-m", "Version 1", "v1", "main~2")
	s.storePack(s.source.CreatePack("v1 ^main"))
	s.refs = append(s.refs, model.Ref{Name: "refs/tags/v1", ID: s.source.ResolveID("v1"), Peeled: s.source.ResolveID("main~2")})
	replacements := []string{"UNKNOWN", strings.Repeat("1", 40), "FETCH", "command=fetch|0001|no-progress"}
	for name, revision := range map[string]string{"C1": "main~2", "C2": "main~1", "C3": "main", "TAG": "v1"} {
		replacements = append(replacements, name, s.source.ResolveID(revision).String())
	}
	return s, func(message string) []byte {
		return encodeLines(strings.Split(strings.NewReplacer(replacements...).Replace(message), "|")...)
	}
}

var exchangeCases = []struct {
	request, expected string
	hasPack           bool
}{
	{"want C3|0000|done", "NAK", true},
	{"want C3|0000|have C2|have C1|done", "ACK C2", true},
	{"want C3|0000|have C2|0000", "ACK C2", false},
	{"want C3 multi_ack_detailed no-done|0000|have UNKNOWN|0000", "NAK", false},
	{"want C3 multi_ack_detailed no-done|0000|have C2|0000", "ACK C2 common|ACK C2 ready|NAK|ACK C2", true},
	{"want C3 multi_ack_detailed|0000|have C2|have C1|0000", "ACK C2 common|ACK C1 common|ACK C2 ready|NAK", false},
	{"want C1 multi_ack_detailed no-done|0000|have C2|0000", "ACK C2 common|NAK", false},
	{"want C3|deepen 2|0000", "shallow C2|0000", false},
	{"want C3|deepen 9|0000|done", "0000|NAK", true},
	{"want C3 deepen-relative|shallow C3|deepen 1|0000", "shallow C2|unshallow C3|0000", false},
	{"want C3|shallow C2|deepen 2147483647|0000", "unshallow C2|0000", false},
	{"want C3|deepen-not v1|0000", "shallow C2|0000", false},
	{"want C3|shallow C2|deepen-since 0|0000", "unshallow C2|0000", false},
	{"want C3|deepen 1|deepen-since 0|0000", "ERR deepen cannot be combined with deepen-since or deepen-not", false},
	{"want C3|deepen 0|0000|done", "NAK", true},
	{"want C3|deepen-since 1700000003|0000", "shallow C3|0000", false},
	{"want C3|deepen-since 1700000004|0000", "ERR no commits selected for shallow requests", false},
	{"want C3|deepen-not v2|0000", `ERR deepen-not "v2" matches 0 refs instead of one`, false},
	{"want UNKNOWN|0000|done", "ERR upload-pack: not our ref UNKNOWN", false},
	{"FETCH|want C3|done|0000", "packfile", true},
	{"FETCH|want C3|have UNKNOWN|0000", "acknowledgments|NAK|0000", false},
	{"FETCH|want C3|have C1|deepen 1|0000", "acknowledgments|ACK C1|ready|0001|shallow-info|shallow C3|0001|packfile", true},
	{"FETCH|wait-for-done|have C2|have C1|0000", "acknowledgments|ACK C2|ACK C1|0000", false},
	{"FETCH|want C3|filter tree:1|0000", `ERR filter "tree:1" is not supported; use blob:none, blob:limit=N or tree:0`, false},
	{"command=ls-refs|0000", "C3 HEAD|C3 refs/heads/main|TAG refs/tags/v1|0000", false},
	{"command=ls-refs|0001|peel|symrefs|ref-prefix refs/tags/v|ref-prefix refs/tags/|ref-prefix HEAD|0000",
		"C3 HEAD symref-target:refs/heads/main|TAG refs/tags/v1 peeled:C1|0000", false},
}

func TestServe_messages(t *testing.T) {
	t.Parallel()
	s, encodeMessage := newLinearServer(t)
	for _, testCase := range exchangeCases {
		response, err := s.serve(encodeMessage(testCase.request), !strings.HasPrefix(testCase.request, "want"))
		require.NoError(t, err)
		require.Equal(t, string(encodeMessage(testCase.expected)), string(response.Prefix), testCase.request)
		require.Equal(t, testCase.hasPack, response.Plan != nil, testCase.request)
	}
}

func TestReplaceFinalNAK_changesOnlyTheLastRoundWithHaves(t *testing.T) {
	t.Parallel()
	s, encodeMessage := newLinearServer(t)
	zeroAcknowledgment := "ACK " + strings.Repeat("0", 40)
	for request, expected := range map[string]string{
		"want C3 multi_ack_detailed|0000|have UNKNOWN|done":          zeroAcknowledgment,
		"want C3 multi_ack_detailed|deepen 1|0000|have UNKNOWN|done": "shallow C3|0000|" + zeroAcknowledgment,
		"want C3 multi_ack_detailed|0000|have UNKNOWN|0000":          "NAK",
		"want C3 multi_ack_detailed|0000|done":                       "NAK",
		"want C3|0000|have UNKNOWN|done":                             "NAK",
		"want C3 multi_ack_detailed no-done|0000|have C2|0000":       "ACK C2 common|ACK C2 ready|NAK|ACK C2",
	} {
		response, err := s.serve(encodeMessage(request), false)
		require.NoError(t, err)
		require.Equal(t, string(encodeMessage(expected)), string(uploadpack.ReplaceFinalNAK(response.Prefix, encodeMessage(request), object.SHA1)), request)
	}
}

func TestServe_unbornHead(t *testing.T) {
	t.Parallel()
	response, err := newServer(t).serve(encodeLines("command=ls-refs", "0001", "symrefs", "unborn", "0000"), true)
	require.NoError(t, err)
	require.Equal(t, encodeLines("unborn HEAD symref-target:refs/heads/main", "0000"), response.Prefix)
}

func FuzzServe(f *testing.F) {
	s, encodeMessage := newLinearServer(f)
	for _, testCase := range exchangeCases {
		f.Add(encodeMessage(testCase.request), !strings.HasPrefix(testCase.request, "want"))
	}
	f.Fuzz(func(t *testing.T, body []byte, protocolV2 bool) {
		_, err := s.serve(body, protocolV2)
		require.NoError(t, err, "a client's mistake must be an ERR packet")
	})
}
