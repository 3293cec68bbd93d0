package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
)

const (
	catalogPath = "/catalogs/"
	// retainParameter asks for a checkpointExport, and names it. Release 06eae7c sends no name.
	retainParameter = "retain"
	// catalogImportKiBCost is the CPU time to decode, compress and index a KiB of rows.
	catalogImportKiBCost = 4 * time.Microsecond
	// catalogExportKiBCost is that to read and encode them.
	catalogExportKiBCost = 2 * time.Microsecond
)

// serveCatalog streams the rows of a shard's last checkpoint.
func (s *Store) serveCatalog(w http.ResponseWriter, request *http.Request) error {
	shard, err := strconv.ParseUint(request.PathValue("shard"), 10, 32)
	if err != nil {
		return err
	}
	r, err := s.getReplica(model.ShardID(shard))
	if err != nil {
		return err
	}
	// The replica, and so the store, stays open until the stream ends.
	if err := r.ViewCatalog(func(*catalog.Catalog) error { r.background.Add(1); return nil }); err != nil {
		return err
	}
	defer r.background.Done()
	defer context.AfterFunc(r.ctx, func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now()) })()
	if !request.URL.Query().Has(retainParameter) {
		transport.AbortStreamOnError(r.rows.Export(w))
		return nil
	}
	ctx, release := context.WithCancel(request.Context())
	defer release()
	name := request.URL.Query().Get(retainParameter)
	s.exportReleases.Store(name, release)
	defer s.exportReleases.Delete(name)
	r.checkpointMutex.Lock() // A running checkpoint has updated databases, but not the rows.
	unlock := sync.OnceFunc(r.checkpointMutex.Unlock)
	defer unlock()
	defer r.beginExport()()
	writer := &exportWriter{streamedWork{ctx: ctx, kibCost: catalogExportKiBCost}, w, unlock}
	err = r.rows.Export(writer)
	writer.stop()
	transport.AbortStreamOnError(errors.Join(err, http.NewResponseController(w).Flush()))
	select {
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
	return nil
}

// releaseExport ends a stream of serveCatalog. Closing its connection does that too, but costs the next snapshot a handshake.
func (s *Store) releaseExport(_ http.ResponseWriter, request *http.Request) error {
	release, found := s.exportReleases.Load(request.URL.Query().Get(retainParameter))
	if !found {
		return errors.New("the export has ended")
	}
	release.(context.CancelFunc)()
	return nil
}

// exportWriter calls beforeWrite before each write.
type exportWriter struct {
	streamedWork
	writer      io.Writer
	beforeWrite func()
}

func (w *exportWriter) Write(data []byte) (int, error) {
	w.beforeWrite()
	return w.transferBytes(w.writer.Write, data)
}

// exportReader is the stream of a catalog that is being imported.
type exportReader struct {
	streamedWork
	reader io.Reader
}

func (r *exportReader) Read(buffer []byte) (int, error) {
	return r.transferBytes(r.reader.Read, buffer)
}

// openExport returns the stream of the catalog of source, which retains the databases of that checkpoint until closeExport is called.
func (r *Replica) openExport(ctx context.Context, source model.NodeID) (export *exportReader, closeExport func(), err error) {
	if err := r.config.Disk.CheckFreeBytes(diskspace.MinForCheckpoints); err != nil {
		return nil, nil, err
	}
	url := fmt.Sprintf("%s%d?%s=%s", catalogPath, r.id, retainParameter, rand.Text())
	ctx, cancel := context.WithCancel(ctx)
	sendRequest := func(method string) (*http.Response, error) {
		request, err := http.NewRequestWithContext(ctx, method, url, nil)
		if err != nil {
			return nil, err
		}
		return r.config.Network.DoHTTP(source, request)
	}
	response, err := sendRequest(http.MethodGet)
	if err != nil {
		cancel()
		return nil, nil, err
	}
	return &exportReader{streamedWork{ctx: ctx, kibCost: catalogImportKiBCost}, response.Body}, func() {
		defer cancel()
		defer time.AfterFunc(transport.ShortTimeout, cancel).Stop()
		defer response.Body.Close()
		if released, err := sendRequest(http.MethodDelete); err == nil { // Release 06eae7c refuses it.
			_, _ = io.Copy(io.Discard, response.Body) // After an error the connection is closed.
			released.Body.Close()
		}
	}, nil
}
