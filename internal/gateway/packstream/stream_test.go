package packstream

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
)

// fixture is a gateway node and the origin node of its extents.
type fixture struct {
	*Streamer
	origin *chunkcache.Cache
	client *chunkcache.Client
}

func newFixture(t testing.TB) *fixture { return newFixtureWithDisk(t, nil) }

// newFixtureWithDisk gives gatewayDisk, which may be nil, to the cache of the gateway.
func newFixtureWithDisk(t testing.TB, gatewayDisk *diskspace.Monitor) *fixture {
	cluster := &transporttest.Cluster{}
	startNode := func(node model.NodeID, disk *diskspace.Monitor) (*chunkcache.Cache, *chunkcache.Client) {
		network := cluster.StartNetwork(t, node)
		store, err := filestore.Open(t.TempDir(), network, cluster)
		require.NoError(t, err)
		t.Cleanup(store.Close)
		cache, err := chunkcache.Open(chunkcache.Config{Directory: t.TempDir(), Store: store, Network: network, Nodes: cluster, Disk: disk})
		require.NoError(t, err)
		t.Cleanup(cache.Close)
		cache.RegisterWorkerMethods(network.Mux())
		return cache, chunkcache.NewClient(network.Mux(), cache.GetWriterDirectories())
	}
	gateway, _ := startNode(1, gatewayDisk)
	origin, client := startNode(2, nil)
	return &fixture{Streamer: New(gateway), origin: origin, client: client}
}

// writePlan returns the plan of a new extent's whole content.
func (f *fixture) writePlan(t testing.TB, content []byte, shared bool) *model.Plan {
	writer, err := f.client.CreateLocal(t.Context(), shared)
	require.NoError(t, err)
	_, err = writer.Write(content)
	require.NoError(t, err)
	extent, err := writer.Commit()
	require.NoError(t, err)
	return &model.Plan{Extents: []model.Extent{extent}, Segments: []model.Segment{{Length: extent.Size}}}
}

func (f *fixture) sendPlan(plan *model.Plan, w io.Writer, sideBand bool) (size int64, err error) {
	stream, err := f.Open(context.Background(), plan)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	return stream.Size(sideBand), stream.Send(w, sideBand, nil)
}

// connectSocket copies a loopback connection to output. finish waits for the last byte.
func connectSocket(t testing.TB, output io.Writer) (writer io.Writer, finish func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	receiver, err := listener.Accept()
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() {
		defer receiver.Close()
		_, err := io.CopyBuffer(struct{ io.Writer }{output}, struct{ io.Reader }{receiver}, make([]byte, bufferBytes))
		result <- err
	}()
	return sender, func() {
		sender.Close()
		require.NoError(t, <-result)
	}
}

func encodePlan(plan *model.Plan, contents [][]byte, sideBand bool) (encoded []byte) {
	data := pack.AppendHeader(nil, plan.ObjectCount)
	for _, segment := range plan.Segments {
		data = append(append(data, segment.Inline...), contents[segment.ExtentIndex][segment.Offset:][:segment.Length]...)
	}
	data = pack.AppendChecksum(data, plan.Format)
	if !sideBand {
		return data
	}
	for payload := range slices.Chunk(data, pktline.MaxBandPayload) {
		encoded = pktline.AppendBand(encoded, pktline.DataBand, payload)
	}
	return encoded
}

// drawSegment returns lengths and offsets near frame, buffer and chunk boundaries.
func drawSegment(t *rapid.T) model.Segment {
	drawSize := func(label string) int64 {
		boundary := rapid.SampledFrom([]int64{0, pktline.MaxBandPayload, bufferBytes, 2 * bufferBytes}).Draw(t, label)
		return max(0, boundary+rapid.Int64Range(-64, 64).Draw(t, label+" distance"))
	}
	if rapid.Bool().Draw(t, "inline") {
		return model.Segment{Inline: bytes.Repeat([]byte{rapid.Byte().Draw(t, "value")}, int(drawSize("length")))}
	}
	return model.Segment{ExtentIndex: rapid.IntRange(0, 1).Draw(t, "extent"), Offset: drawSize("offset"), Length: drawSize("length")}
}

func TestStream_Send_matchesReferenceEncoding(t *testing.T) {
	prerequisite.SkipIfShort(t)
	f := newFixture(t)
	contents := [][]byte{filetest.GenerateContent(2<<20 + 1), filetest.GenerateContent(2 << 20)}
	extents := append(f.writePlan(t, contents[0], true).Extents, f.writePlan(t, contents[1], true).Extents...)
	propertytest.Check(t, func(t *rapid.T) {
		plan := &model.Plan{Extents: extents, Segments: rapid.SliceOfN(rapid.Custom(drawSegment), 1, 12).Draw(t, "segments")}
		// Plans that differ in one field must not share a cached checksum.
		for range 3 {
			switch rapid.IntRange(0, 2).Draw(t, "changed field") {
			case 0:
				plan.ObjectCount++
			case 1:
				plan.Format = object.SHA256
			default:
				plan.Segments[rapid.IntRange(0, len(plan.Segments)-1).Draw(t, "changed segment")] = drawSegment(t)
			}
			sideBand := rapid.Bool().Draw(t, "side band")
			expected := encodePlan(plan, contents, sideBand)
			// The second stream reuses the hash state of the first.
			for range 2 {
				var actual bytes.Buffer
				size, err := f.sendPlan(plan, &actual, sideBand)
				require.NoError(t, err)
				require.EqualValues(t, len(expected), size)
				require.True(t, bytes.Equal(expected, actual.Bytes()))
			}
		}
	})
}

func TestStreamer_Open_rejectsSegmentOutsideExtent(t *testing.T) {
	f := newFixture(t)
	plan := f.writePlan(t, []byte("content"), true)
	for _, segment := range []model.Segment{{ExtentIndex: 1, Length: 1}, {Offset: 7, Length: 1}, {Offset: -1, Length: 1}, {Length: -1}} {
		plan.Segments[0] = segment
		_, err := f.Open(t.Context(), plan)
		require.Equal(t, status.Internal, status.GetCode(err))
	}
}

func TestStream_Close_removesOneOffExtent(t *testing.T) {
	f := newFixture(t)
	plan := f.writePlan(t, []byte("content"), false)
	_, err := f.sendPlan(plan, io.Discard, true)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !f.origin.Holds(plan.Extents[0]) }, time.Minute, time.Millisecond)
	_, err = f.Open(t.Context(), plan)
	require.Equal(t, status.Unavailable, status.GetCode(err))
}

func BenchmarkSend_smallInlinePlan(b *testing.B) {
	f := newFixture(b)
	plan := &model.Plan{Segments: []model.Segment{{Inline: make([]byte, 3000)}}}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := f.sendPlan(plan, io.Discard, true); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkSend_repeatedClone(b *testing.B) {
	f := newFixture(b)
	plan := f.writePlan(b, filetest.GenerateContent(8<<20), true)
	socket, finish := connectSocket(b, io.Discard)
	defer finish()
	b.SetBytes(plan.Extents[0].Size)
	for b.Loop() {
		_, err := f.sendPlan(plan, socket, true)
		require.NoError(b, err)
	}
}
