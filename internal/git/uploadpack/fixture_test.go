package uploadpack_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
)

type refList = protocol.SortedRefs

// server is a store filled from a real repository, and an Environment with extents in memory.
type server struct {
	t              testing.TB
	source         *gittest.Repository
	store          *odb.Store
	refs           refList
	rebuiltEntries *odb.Cache

	extents      []*memoryExtent
	derived      map[string][]byte
	changeTables map[pack.Key][]byte
	neighbors    []*uploadpack.DerivedPack
	readCount    int
	costErr      error
	checkedCost  revwalk.Cost
}

func newServer(t testing.TB) *server {
	return &server{
		t:              t,
		source:         gittest.NewRepository(t, object.SHA1),
		store:          odb.NewStore(object.SHA1, odb.NewCache(16<<20, t.TempDir()), nil),
		rebuiltEntries: odb.NewCache(4<<20, ""),
		changeTables:   map[pack.Key][]byte{},
		derived:        map[string][]byte{},
	}
}

type memoryExtent struct {
	bytes.Buffer
	server *server
	extent model.Extent
}

func (b *memoryExtent) ReadAt(buffer []byte, offset int64) (int, error) {
	b.server.readCount++
	return bytes.NewReader(b.Bytes()).ReadAt(buffer, offset)
}

func (b *memoryExtent) Commit() (model.Extent, error) {
	b.server.extents = append(b.server.extents, b)
	b.extent = model.Extent{Node: model.NodeID(len(b.server.extents)), Size: int64(b.Len())}
	return b.extent, nil
}

func (b *memoryExtent) Abort()       {}
func (b *memoryExtent) Close() error { return nil }

func (s *server) CheckCost(spent revwalk.Cost) error {
	s.checkedCost = spent
	return s.costErr
}

func (s *server) GetPackExtent(source *odb.Pack) model.Extent {
	return source.Data.(*memoryExtent).extent
}
func (s *server) CreateExtent() (uploadpack.ExtentWriter, error) {
	return &memoryExtent{server: s}, nil
}

func (s *server) OpenExtent(extent model.Extent) (uploadpack.ExtentReader, error) {
	return s.extents[extent.Node-1], nil
}

func (s *server) Derive(derivedKey *uploadpack.DerivedPackKey) (*uploadpack.DerivedPack, error) {
	key, err := derivedKey.MarshalMsg(nil)
	require.NoError(s.t, err)
	if s.derived[string(key)] == nil {
		built, err := derivedKey.Build(s.store, s, s.neighbors, s.rebuiltEntries, s.openChangeTable)
		if err != nil {
			return nil, err
		}
		s.derived[string(key)], err = built.MarshalMsg(nil)
		require.NoError(s.t, err)
	}
	var derived uploadpack.DerivedPack
	_, err = derived.UnmarshalMsg(s.derived[string(key)])
	return &derived, err
}

func (s *server) openChangeTable(packIndex int) (io.ReadCloser, error) {
	key := s.store.ListPacks()[packIndex].Index.GetKey()
	if s.changeTables[key] == nil {
		var table bytes.Buffer
		require.NoError(s.t, revwalk.NewWalker(s.store, s.CheckCost).WriteChangeTable(&table, packIndex))
		s.changeTables[key] = table.Bytes()
	}
	return io.NopCloser(bytes.NewReader(s.changeTables[key])), nil
}

// storePack adds a pack as an extent, so that readCount counts the reads of it.
func (s *server) storePack(data []byte) {
	encodedIndex, _, err := ingest.IndexSmallPack(s.t.Context(), s.store, data)
	require.NoError(s.t, err)
	index, err := pack.ParseIndex(encodedIndex)
	require.NoError(s.t, err)
	extent := &memoryExtent{Buffer: *bytes.NewBuffer(data), server: s}
	_, err = extent.Commit()
	require.NoError(s.t, err)
	s.store = s.store.WithPack(odb.NewPack(index, extent))
}

// pushMain stores the commits of main that the server lacks, and returns the tip.
func (s *server) pushMain() string {
	revisions := "main"
	if len(s.refs) > 0 {
		revisions += " ^" + s.refs[0].ID.String()
	}
	s.storePack(s.source.CreatePack(revisions, "--thin", "--delta-base-offset"))
	s.refs = refList{{Name: "refs/heads/main", ID: s.source.ResolveID("main")}}
	return s.refs[0].ID.String()
}

func (s *server) clearObjectCache() {
	s.store = odb.NewStore(object.SHA1, odb.NewCache(16<<20, ""), s.store.ListPacks()).WithRestriction(s.store.GetRestriction())
	s.readCount = 0
}

func (s *server) serve(body []byte, protocolV2 bool) (uploadpack.Response, error) {
	repository := uploadpack.Repository{
		Store: s.store, Visibility: visibility.NewChecker(context.Background(), s.store), Refs: s.refs, DefaultBranch: "main", RebuiltEntries: s.rebuiltEntries,
	}
	return uploadpack.Serve(repository, s, uploadpack.Request{Body: body, ProtocolV2: protocolV2})
}

// encodeLines frames each line, except for the special packets "0000" and "0001".
func encodeLines(lines ...string) (body []byte) {
	for _, line := range lines {
		if line == pktline.FlushPacket || line == pktline.DelimiterPacket {
			body = append(body, line...)
		} else if strings.HasPrefix(strings.TrimPrefix(line, "un"), "shallow ") {
			body = pktline.End(append(body, "0000"+line...), len(body))
		} else {
			body = pktline.AppendLine(body, line)
		}
	}
	return body
}

func encodeFetch(arguments ...string) []byte {
	return encodeLines(slices.Concat([]string{"command=fetch", "0001", "no-progress"}, arguments, []string{"0000"})...)
}

// fetchInto runs a v2 fetch, checks the pack and has git index it in client, and returns the plan.
func (s *server) fetchInto(client *gittest.Repository, arguments ...string) *model.Plan {
	response, err := s.serve(encodeFetch(append(arguments, "done")...), true)
	require.NoError(s.t, err)
	require.NotNil(s.t, response.Plan, "%s", response.Prefix)
	requireStructure(s.t, client, s.encodePack(response.Plan), arguments)
	return response.Plan
}

func (s *server) encodePack(plan *model.Plan) []byte {
	var data bytes.Buffer
	data.Write(pack.AppendHeader(nil, plan.ObjectCount))
	for _, segment := range plan.Segments {
		data.Write(segment.Inline)
		if segment.Inline == nil {
			extent := s.extents[plan.Extents[segment.ExtentIndex].Node-1]
			_, err := io.CopyN(&data, bytes.NewReader(extent.Bytes()[segment.Offset:]), segment.Length)
			require.NoError(s.t, err)
		}
	}
	return pack.AppendChecksum(data.Bytes(), object.SHA1)
}

func listStoredObjects(repository *gittest.Repository) []string {
	return strings.Fields(repository.RunGit("cat-file", "--batch-all-objects", "--batch-check=%(objectname)"))
}

func (s *server) listExpectedObjects(revListArguments string) []string {
	arguments := strings.Fields("rev-list --objects --no-object-names " + revListArguments)
	return slices.Sorted(strings.FieldsSeq(s.source.RunGit(arguments...)))
}

// requireClone checks that a clone receives each object that rev-list lists once, and no other.
func (s *server) requireClone(revListArguments string, arguments ...string) *model.Plan {
	client := gittest.NewRepository(s.t, object.SHA1)
	plan := s.fetchInto(client, arguments...)
	expected := s.listExpectedObjects(revListArguments)
	require.Equal(s.t, expected, listStoredObjects(client))
	require.EqualValues(s.t, len(expected), plan.ObjectCount)
	return plan
}
