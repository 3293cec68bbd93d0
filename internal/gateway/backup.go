package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"mime"
	"net/http"
	"strconv"

	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/cluster/router"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/status"
)

// backupCall is one request of `gitfleet backup`. Its body is the length of message in 4 bytes,
// message, and the files of an import step.
type backupCall struct {
	*call
	server  *Server
	message []byte
	files   io.Reader
}

var backupHandlers = map[string]func(*backupCall) ([]byte, error){
	backupapi.ListOperation: (*backupCall).listRecords,
	backupapi.ReadOperation: (*backupCall).readExtent,
	backupapi.StepOperation: (*backupCall).importStep,

	api.DescribeClusterOperation: (*backupCall).describeCluster,

	backupapi.ListRevocationsOperation:    (*backupCall).listRevocations,
	backupapi.RestoreRevocationsOperation: (*backupCall).restoreRevocations,

	backupapi.ExportOperation: func(c *backupCall) ([]byte, error) {
		return forwardToOwner(c, backupapi.Export, func(*backupapi.ExportCall) error { return nil })
	},
	backupapi.DescribeAncestorOperation: func(c *backupCall) ([]byte, error) {
		return forwardToOwner(c, backupapi.DescribeAncestor, func(*backupapi.ExportCall) error { return nil })
	},
	backupapi.BeginOperation: func(c *backupCall) ([]byte, error) {
		return forwardToOwner(c, backupapi.Begin, (*backupapi.BeginCall).Validate)
	},
	backupapi.FinishOperation: func(c *backupCall) ([]byte, error) { return forwardToOwner(c, backupapi.Finish, c.validateFinish) },
	backupapi.LinkOperation:   func(c *backupCall) ([]byte, error) { return forwardToOwner(c, backupapi.Link, c.validateLink) },
	backupapi.ReleaseOperation: func(c *backupCall) ([]byte, error) {
		return forwardToOwner(c, backupapi.Release, func(*backupapi.ReleaseCall) error { return nil })
	},
}

func (s *Server) serveBackupCall(c *call) error {
	handler := backupHandlers[c.request.PathValue("operation")]
	if handler == nil {
		return status.Errorf(status.Invalid, "%.80q is not a backup operation; /v1/openapi.yaml lists them", c.request.PathValue("operation"))
	}
	if err := s.config.Network.GetFault(); err != nil {
		return err
	}
	body := openBody(c.ctx, c.writer, c.request)
	var size uint32
	if err := binary.Read(body, binary.BigEndian, &size); err != nil {
		return admission.NewReadError(0, err)
	}
	if size > backupapi.MaxRequestBytes {
		return status.Errorf(status.Invalid, "the body does not start with a message length of at most %d bytes", backupapi.MaxRequestBytes)
	}
	message, err := c.Reservation.ReadBody(c.ctx, io.LimitReader(body, int64(size)), int64(size), int64(size))
	if err != nil {
		return err
	}
	if err := c.ConfirmTokenKey(c.ctx); err != nil {
		return err
	}
	if err := checkCommandVersion(c.request); err != nil {
		return err
	}
	response, err := handler(&backupCall{call: c, server: s, message: message, files: body})
	if err != nil {
		return err
	}
	// The call may have been applied, so a refusal only ends the wait.
	_ = limiter.Get().WaitForCPU(c.ctx, backupapi.LimiterKey, limiter.RequestCost+limiter.EstimateStreamCost(int64(len(message)+len(response))))
	c.writer.Header().Set("Content-Length", strconv.Itoa(len(response)))
	c.beginResponse(http.StatusOK, api.BackupMediaType)
	_, err = c.writer.Write(response)
	return err
}

// This compiles only while the two versions are equal.
var _ [api.BackupCommandVersion]struct{} = [model.SupportedClusterVersion]struct{}{}

// checkCommandVersion refuses a command that is older than this node, because it drops the fields of a record that it does not know.
// The code is not status.Invalid, which earlier commands take for an operation that they can omit.
func checkCommandVersion(request *http.Request) error {
	_, parameters, _ := mime.ParseMediaType(request.Header.Get("Content-Type")) // An invalid header declares no version.
	declared := parameters[api.BackupVersionParameter]
	if version, err := strconv.Atoi(declared); err != nil || version < api.BackupCommandVersion {
		return status.Errorf(status.Forbidden, "this `gitfleet backup` is older than the cluster and would lose data: it declares version %.20q, expected at least %d; "+
			"replace its binary with that of the nodes", declared, api.BackupCommandVersion)
	}
	return nil
}

func (c *backupCall) decodeMessage(request msgp.Unmarshaler) error {
	// Skip finds a list that is longer than the message before the decoder allocates it.
	_, err := msgp.Skip(c.message)
	if err == nil {
		_, err = request.UnmarshalMsg(c.message)
	}
	return markInvalid(err)
}

func (c *backupCall) checkShard(shard model.ShardID) error {
	if count := c.server.config.Directory.GetShardCount(); shard == model.SystemShard || int(shard) > count {
		return status.Errorf(status.Invalid, "the request names shard %d, expected 1 to %d", shard, count)
	}
	return nil
}

func forwardToOwner[Q, R any, P interface {
	shardapi.Routable[Q]
	msgp.Unmarshaler
}](c *backupCall, method transport.Method[Q, R], validate func(P) error) ([]byte, error) {
	request := P(new(Q))
	if err := c.decodeMessage(request); err != nil {
		return nil, err
	}
	if err := cmp.Or(markInvalid(validate(request)), c.checkShard(request.FindShard(c.server.config.Directory.GetShardCount()))); err != nil {
		return nil, err
	}
	send := router.Call[Q, R, P]
	if c.input != nil { // validate sets it for a change that a user can see.
		send = router.CallRepeatableWrite
	}
	response, err := send(c.ctx, c.server.config.Router, method, request)
	if err != nil {
		return nil, err
	}
	return any(response).(msgp.Marshaler).MarshalMsg(nil)
}

func (c *backupCall) validateFinish(request *backupapi.FinishCall) error {
	published := request.Repository
	request.Audit = nil
	if err := request.Validate(); err != nil || published == nil {
		return err
	}
	c.input = map[string]string{"name": published.Name, "id": request.Import.Repo.String(), "source_id": published.Origin.Source.Repo.String()}
	request.Audit = c.newAuditRecord(model.GetNamespace(published.Name))
	var err error
	if !published.ParentID.IsZero() {
		err = c.checkShard(published.ParentID.Shard())
	}
	for _, layerID := range published.State.Lineage.ListLayerIDs() {
		err = cmp.Or(err, c.checkShard(layerID.Repo.Shard()))
	}
	for _, source := range request.CopySources {
		err = cmp.Or(err, c.checkShard(source.ID.Shard()))
	}
	return err
}

func (c *backupCall) validateLink(request *backupapi.LinkCall) error {
	c.input = map[string]string{"id": request.Fork.String(), "parent_id": request.Parent.String()}
	request.Audit = c.newAuditRecord("") // The catalog sets the namespace.
	return c.checkShard(request.Parent.Shard())
}

// describeCluster asks the placement leader, because this node may learn of a rise later than the owner of a shard.
func (c *backupCall) describeCluster() ([]byte, error) {
	cluster, err := c.server.config.Cluster.GetStatus(c.ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(&api.Cluster{ID: cluster.ID, ClusterVersion: cluster.ClusterVersion})
}

func (c *backupCall) listRecords() ([]byte, error) {
	var request backupapi.ListCall
	if err := c.decodeMessage(&request); err != nil {
		return nil, err
	}
	if request.Limit < 1 || request.Limit > backupapi.MaxListedRecords {
		return nil, status.Errorf(status.Invalid, "Limit is %d, expected 1 to %d", request.Limit, backupapi.MaxListedRecords)
	}
	var records shardapi.Repositories
	for len(records) < request.Limit {
		limit := min(request.Limit-len(records), api.MaxPageSize) // More records can exceed transport.MaxPayloadBytes.
		page, err := c.server.listShards(c.call, shardapi.ListRequest{Prefix: request.Prefix, AfterName: request.AfterName, Limit: limit})
		if err != nil {
			return nil, err
		}
		if records = append(records, page.Repositories...); len(page.Repositories) < limit {
			break
		}
		request.AfterName = records[len(records)-1].Name
	}
	if err := limiter.Get().WaitForCPU(c.ctx, backupapi.LimiterKey, limiter.EstimateMessageCost(len(records)*listedRecordBytes)); err != nil {
		return nil, err
	}
	return records.MarshalMsg(nil)
}

func (c *backupCall) readExtent() ([]byte, error) {
	var request backupapi.ReadCall
	if err := c.decodeMessage(&request); err != nil {
		return nil, err
	}
	if request.Offset < 0 || request.Offset >= request.Extent.Size || request.Offset%backupapi.MaxReadBytes != 0 {
		return nil, status.Errorf(status.Invalid, "Offset is %d, expected a multiple of %d below %d", request.Offset, backupapi.MaxReadBytes, request.Extent.Size)
	}
	if err := c.checkShard(request.Extent.ID.UploadID().Shard); err != nil {
		return nil, err
	}
	data := make([]byte, min(request.Extent.Size-request.Offset, backupapi.MaxReadBytes))
	return data, c.server.config.Chunks.ReadWithoutCaching(c.ctx, request.Extent, data, request.Offset)
}

// importStep spools the files of a step while the replicas copy them.
func (c *backupCall) importStep() ([]byte, error) {
	var request backupapi.StepCall
	if err := c.decodeMessage(&request); err != nil {
		return nil, err
	}
	if err := cmp.Or(markInvalid(request.Validate()), c.checkShard(request.Import.Repo.Shard())); err != nil {
		return nil, err
	}
	sizes := request.ListFileSizes()
	var spools []*filestore.Spool
	request.Spools = nil
	for range sizes {
		spool, err := c.server.config.Extents.CreateSpool()
		if err != nil {
			return nil, status.Errorf(status.Unavailable, "create a temporary file: %v", err)
		}
		defer spool.Remove()
		spools, request.Spools = append(spools, spool), append(request.Spools, spool.Extent())
	}
	ctx, cancel := context.WithCancel(c.ctx)
	var forwarding errgroup.Group
	forwarding.Go(func() error {
		_, err := router.Call(ctx, c.server.config.Router, backupapi.Step, &request)
		return err
	})
	defer func() {
		cancel()
		_ = forwarding.Wait() // Its result has been returned, or follows from the error of a spool.
	}()
	for index, spool := range spools {
		size, err := io.CopyN(spool, c.files, sizes[index])
		spool.Finish(err)
		if err != nil {
			return nil, status.Errorf(status.Unavailable, "receive byte %d of a file of %d bytes: %v", size, sizes[index], err)
		}
	}
	if err := forwarding.Wait(); err != nil {
		return nil, err
	}
	return backupapi.Empty{}.MarshalMsg(nil)
}
