package protocol

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

var (
	firstHex, secondHex, zeroHex = strings.Repeat("1", 40), strings.Repeat("2", 40), strings.Repeat("0", 40)
	firstID, secondID            = object.NewID(bytes.Repeat([]byte{0x11}, 20)), object.NewID(bytes.Repeat([]byte{0x22}, 20))
)

func encodeLine(parts ...string) string { return string(pktline.AppendLine(nil, parts...)) }

func TestValidateRefName(t *testing.T) {
	for _, name := range []string{"refs/heads/main", "refs/heads/PACK", "refs/tags/v1.0", "refs/heads/é/@", "refs/a/b.lock.c"} {
		require.NoError(t, ValidateRefName(name))
	}
	for _, name := range []string{"", "HEAD", "refs/main", "heads/a/b"} {
		require.Error(t, ValidateRefName(name), name)
	}
	for _, branch := range []string{
		"", "a/", "a//b", ".a", "a.", "a.lock", "a.lock/b", "a..b", "a@{b", "a b", "a\n", "a\x7f",
		"a~", "a^", "a:", "a?", "a*", "a[", `a\`, strings.Repeat("a", MaxRefNameBytes),
	} {
		require.Error(t, ValidateRefName(BranchPrefix+branch), branch)
	}
}

func TestAppendUploadPackAdvertisement(t *testing.T) {
	list := &model.RefList{Refs: []model.Ref{{Name: "refs/heads/main", ID: firstID}, {Name: "refs/tags/v1", ID: secondID, Peeled: firstID}}}
	expected := encodeLine("# service=git-upload-pack") + "0000" +
		encodeLine(firstHex, " HEAD\x00object-format=sha1 ", uploadPackCapabilities, " symref=HEAD:refs/heads/main") +
		encodeLine(firstHex, " refs/heads/main") + encodeLine(secondHex, " refs/tags/v1") + encodeLine(firstHex, " refs/tags/v1^{}") + "0000"
	require.Equal(t, expected, string(AppendUploadPackAdvertisement(nil, object.SHA1, "main", list)))
}

func TestAppendReceivePackAdvertisement_emptyRepository(t *testing.T) {
	expected := encodeLine("# service=git-receive-pack") + "0000" +
		encodeLine(strings.Repeat("0", 64), " capabilities^{}\x00object-format=sha256 ", receivePackCapabilities) + "0000"
	require.Equal(t, expected, string(AppendReceivePackAdvertisement(nil, object.SHA256, &model.RefList{}, ReceivePackOptions{})))
}

var completePush = encodeLine("shallow ", firstHex) +
	encodeLine(firstHex, " ", secondHex, " refs/heads/PACK\x00 report-status side-band-64k atomic push-options") +
	encodeLine(firstHex, " ", zeroHex, " refs/heads/old") + "0000" + encodeLine("option") + "0000PACK"

func TestReadPushRequest_stopsAtThePack(t *testing.T) {
	body := strings.NewReader(completePush)
	request, err := ReadPushRequest(body)
	require.NoError(t, err)
	require.Equal(t, &PushRequest{
		Updates:     []model.RefUpdate{{Name: "refs/heads/PACK", Old: firstID, New: secondID}, {Name: "refs/heads/old", Old: firstID}},
		FromShallow: true, Atomic: true, ReportStatus: true, SideBand: true, hasOptions: true,
	}, request)
	rest, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Equal(t, "PACK", string(rest))

	report := AppendPushReport(nil, request, &model.PushResult{Rejections: []string{"", "fetch first"}})
	require.Equal(t, "0050\x01000eunpack ok\n0017ok refs/heads/PACK\n0022ng refs/heads/old fetch first\n00000000", string(report))
}

func TestReadPushRequest_statusCodes(t *testing.T) {
	command := encodeLine(firstHex, " ", secondHex, " refs/heads/a")
	for body, expected := range map[string]status.Code{
		"0000": "", "": "", "text": status.Invalid, command: status.Invalid,
		encodeLine(firstHex, " refs/heads/a") + "0000":      status.Invalid,
		strings.Repeat(command, MaxPushCommands+1) + "0000": status.LimitExceeded,
	} {
		_, err := ReadPushRequest(strings.NewReader(body))
		require.Equal(t, expected, status.GetCode(err), "%.100s", body)
	}
}

func FuzzReadPushRequest(f *testing.F) {
	f.Add(completePush)
	f.Fuzz(func(t *testing.T, body string) {
		request, err := ReadPushRequest(strings.NewReader(body))
		if err != nil {
			require.Equal(t, status.Invalid, status.GetCode(err))
			return
		}
		for report := AppendPushReport(nil, request, &model.PushResult{UnpackError: body}); len(report) > 0; {
			_, _, report, err = pktline.Cut(report)
			require.NoError(t, err)
		}
	})
}

func TestParseFilter(t *testing.T) {
	for specification, expected := range map[string]Filter{
		"blob:none": {Kind: OmitBlobs}, "blob:limit=7": {OmitBlobs, 7}, "blob:limit=2M": {OmitBlobs, 2 << 20}, "tree:0": {Kind: OmitTrees},
	} {
		filter, err := parseFilter(specification)
		require.NoError(t, err)
		require.Equal(t, expected, filter)
	}
	for _, specification := range []string{"", "blob:limit=", "blob:limit=k", "blob:limit=-1", "blob:limit=9999999999g", "sparse:oid=a"} {
		_, err := parseFilter(specification)
		require.Error(t, err, specification)
	}
}

// FuzzUploadRequest_Parse checks that a reused request keeps nothing of its previous content.
func FuzzUploadRequest_Parse(f *testing.F) {
	previous := encodeLine("want ", firstHex, " thin-pack") + encodeLine("shallow ", firstHex) + encodeLine("deepen 3") +
		encodeLine("filter blob:limit=1k") + "0000" + encodeLine("have ", secondHex) + encodeLine("done")
	f.Add(previous, false)
	f.Add(encodeLine("command=fetch")+"0001"+encodeLine("want ", firstHex)+encodeLine("deepen-not v1")+"0000", true)
	f.Add(encodeLine("command=ls-refs")+encodeLine("object-format=sha1")+"0001"+encodeLine("ref-prefix HEAD")+"0000", true)
	f.Fuzz(func(t *testing.T, body string, protocolV2 bool) {
		var reused UploadRequest
		require.NoError(t, reused.Parse([]byte(previous), object.SHA1, false))
		fresh := UploadRequest{Wants: []object.ID{}, Haves: []object.ID{}, Shallows: []object.ID{}}
		require.Equal(t, fresh.Parse([]byte(body), object.SHA1, protocolV2), reused.Parse([]byte(body), object.SHA1, protocolV2))
		require.Equal(t, fresh, reused)
	})
}
