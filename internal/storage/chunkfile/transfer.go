package chunkfile

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const (
	// A response is a sequence of frames: length, checksum (4 bytes each) and chunk data.
	frameHeaderBytes = 8
	queryFormat      = "id=%x&size=%d&node=%d&first=%d&count=%d"
	// repoParameter follows for a row extent.
	repoParameter = "&repo="
	// sendTimeout bounds the time for which a stalled receiver occupies a send buffer.
	sendTimeout = 15 * time.Second
	// AllChunks as Request.Count selects the rest of a file.
	AllChunks = math.MaxInt32
)

// SentBytes counts the content sent to other nodes, by the sender's role.
var SentBytes = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "gitfleet_blob_sent_bytes_total", Help: "Extent bytes sent as replica, spool, origin of a node-local extent, or cache_peer.",
}, []string{"role"})

// bufferQuota limits the chunk buffers of one activity. The quotas total 20 MB, plus 7 MB
// of TLS records. They cannot deadlock: a sender borrows only once its chunk is readable,
// and a receiver only once its sender has started to write.
type bufferQuota chan struct{}

type transferBuffers struct{ send, receive bufferQuota }

var (
	// Whole files have their own quotas, because their buffers wait for the limiter.
	fileBuffers   = transferBuffers{send: make(bufferQuota, 10), receive: make(bufferQuota, 4)}
	chunkBuffers  = transferBuffers{send: make(bufferQuota, 12), receive: make(bufferQuota, 10)}
	verifyBuffers = make(bufferQuota, 4)
	bufferPool    = sync.Pool{New: func() any { return new([frameHeaderBytes + ChunkBytes]byte) }}
)

func (q bufferQuota) runWithBuffer(ctx context.Context, use func(buffer []byte) error) error {
	select {
	case q <- struct{}{}:
	case <-ctx.Done():
		return status.Errorf(status.Unavailable, "wait for a chunk buffer: %v", ctx.Err())
	}
	defer func() { <-q }()
	buffer := bufferPool.Get().(*[frameHeaderBytes + ChunkBytes]byte)
	defer bufferPool.Put(buffer)
	return use(buffer[:])
}

// Source provides the chunks of one file.
type Source interface {
	// WaitForChunk blocks until ReadChunk needs only the local disk.
	WaitForChunk(ctx context.Context, index int) error
	// ReadChunk returns a verified chunk at the start of buffer.
	ReadChunk(index int, buffer []byte) (Chunk, error)
}

// Request selects up to Count chunks of Extent from the index First.
type Request struct {
	Extent       model.Extent
	First, Count int
}

func (r Request) getBuffers() transferBuffers {
	if r.Count == AllChunks {
		return fileBuffers
	}
	return chunkBuffers
}

// Fetch requests chunks from the handler at path on node, and passes each to consume after
// verifying it. Chunk.Data is valid until consume returns.
func (r Request) Fetch(ctx context.Context, network *transport.Network, node model.NodeID, path string, consume func(Chunk) error) error {
	query := fmt.Sprintf(queryFormat, r.Extent.ID[:], r.Extent.Size, r.Extent.Node, r.First, r.Count)
	if r.Extent.IsRows() {
		query += repoParameter + r.Extent.Repo.String()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, path+"?"+query, nil)
	if err != nil {
		return err
	}
	response, err := network.DoHTTP(node, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for count, ended := 0, false; count < r.Count && !ended; count++ {
		err := r.receiveChunk(ctx, response.Body, func(chunk Chunk) error {
			ended = chunk.IsLast()
			return consume(chunk)
		})
		if err != nil {
			return fmt.Errorf("receive chunk %d from node %v: %w", r.First+count, node, err)
		}
	}
	_, _ = response.Body.Read(make([]byte, 1)) // Reaching EOF makes the connection reusable.
	return nil
}

func (r Request) receiveChunk(ctx context.Context, body io.Reader, consume func(Chunk) error) error {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(body, header[:]); err != nil {
		return err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > ChunkBytes {
		return status.Errorf(status.Unavailable, "chunk has %d bytes, the limit is %d", length, ChunkBytes)
	}
	return r.getBuffers().receive.runWithBuffer(ctx, func(buffer []byte) error {
		chunk := Chunk{Data: buffer[:length], Checksum: binary.BigEndian.Uint32(header[4:])}
		if _, err := io.ReadFull(body, chunk.Data); err != nil {
			return err
		}
		if err := chunk.verify(); err != nil {
			return err
		}
		return consume(chunk)
	})
}

// SendFunc answers a Request from source and adds the bytes sent to SentBytes for role.
type SendFunc func(source Source, role string) error

// NewHandler returns the server side of Request.Fetch. An error after the first chunk
// truncates the response, which the receiver detects.
func NewHandler(serve func(Request, SendFunc) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response := &responseWriter{writer: w}
		request, err := parseRequest(r.URL.RawQuery)
		if err == nil {
			err = serve(request, func(source Source, role string) error {
				return response.sendChunks(r.Context(), request, source, SentBytes.WithLabelValues(role))
			})
		}
		if err != nil && !response.started {
			transport.WriteError(w, err)
		}
	})
}

func parseRequest(query string) (r Request, err error) {
	var id []byte
	_, err = fmt.Sscanf(query, queryFormat, &id, &r.Extent.Size, &r.Extent.Node, &r.First, &r.Count)
	if _, repo, isRows := strings.Cut(query, repoParameter); err == nil && isRows {
		var decoded []byte
		decoded, err = hex.DecodeString(repo)
		copy(r.Extent.Repo[:], decoded)
	}
	if err != nil || len(id) != len(r.Extent.ID) || r.First < 0 || r.First > AllChunks {
		return r, status.Errorf(status.Invalid, "chunk query %.200q is malformed", query)
	}
	r.Extent.ID = model.ExtentID(id)
	return r, nil
}

type responseWriter struct {
	writer  http.ResponseWriter
	started bool
}

func (w *responseWriter) sendChunks(ctx context.Context, request Request, source Source, sentBytes prometheus.Counter) error {
	for index, ended := request.First, false; index-request.First < request.Count && !ended; index++ {
		if err := source.WaitForChunk(ctx, index); err != nil {
			return err
		}
		err := request.getBuffers().send.runWithBuffer(ctx, func(frame []byte) error {
			chunk, err := source.ReadChunk(index, frame[frameHeaderBytes:])
			if err != nil {
				return err
			}
			ended = chunk.IsLast()
			sentBytes.Add(float64(len(chunk.Data)))
			binary.BigEndian.PutUint32(frame, uint32(len(chunk.Data)))
			binary.BigEndian.PutUint32(frame[4:], chunk.Checksum)
			return w.writeFrame(frame[:frameHeaderBytes+len(chunk.Data)])
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *responseWriter) writeFrame(frame []byte) error {
	w.started = true
	controller := http.NewResponseController(w.writer)
	if err := controller.SetWriteDeadline(time.Now().Add(sendTimeout)); err != nil {
		return err
	}
	if _, err := w.writer.Write(frame); err != nil {
		return err
	}
	if err := controller.Flush(); err != nil {
		return err
	}
	return controller.SetWriteDeadline(time.Time{})
}
