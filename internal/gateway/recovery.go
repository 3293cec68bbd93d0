package gateway

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/support/status"
)

const (
	forceRecoverPath = "/v1/cluster/force-recover"
	// lossScanTimeout covers a check of every database of the recovered shards.
	lossScanTimeout = 10 * time.Minute
)

func (s *Server) forceRecover(c *call) error {
	acceptsDataLoss, err := c.parseFlag("accept_data_loss")
	if err != nil {
		return err
	}
	lost := strings.Split(c.query.Get("lost"), ",")
	if slices.Contains(lost, "") {
		return status.Errorf(status.Invalid, "lost is %.100q: expected the names of the nodes whose disks are given up, separated by commas", c.query.Get("lost"))
	}
	survivorCount, err := c.parseSurvivorCount()
	if err != nil {
		return err
	}
	if !acceptsDataLoss {
		return status.Errorf(status.Invalid, "writes that only the lost nodes store will be lost: confirm with accept_data_loss=true")
	}
	recoverShards := func() error { return s.config.Cluster.ForceRecover(c.ctx, lost, survivorCount) }
	if c.isReplay, err = s.config.Cluster.RunOnce(c.ctx, c.getIdempotency(), func() error { return s.auditOperation(c, recoverShards) }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, lossScanTimeout)
	defer cancel()
	result, err := s.config.Cluster.DescribeLosses(ctx)
	if err != nil {
		return status.Errorf(status.OutcomeUnknown, "the shards are recovered; repeat the command to list the unreadable repositories: %v", err)
	}
	return c.sendJSON(http.StatusOK, result)
}

func (c *call) parseSurvivorCount() (int, error) {
	count, err := strconv.Atoi(c.query.Get("survivors"))
	if err != nil || count < 1 {
		return 0, status.Errorf(status.Invalid, "survivors is %.100q: expected the number of nodes that are running on their own disks", c.query.Get("survivors"))
	}
	return count, nil
}

// checkRecoveryID lets a load balancer exclude the nodes that a forced recovery has banned, which
// may not know that: they can form a quorum among themselves.
func (s *Server) checkRecoveryID(header http.Header) error {
	if id := smarthttp.GetField(header, api.RecoveryIDHeader); id != "" && id != api.NoRecoveryID && !s.config.Cluster.HasRecovery(id) {
		return status.Errorf(status.Unavailable, "%s is %.40q, but this node has taken no part in that recovery", api.RecoveryIDHeader, id)
	}
	return nil
}

// announceRecoveryID tells a health check, which has passed checkRecoveryID, of a later recovery than it has named.
func (s *Server) announceRecoveryID(writer http.ResponseWriter, request *http.Request) {
	if id := s.config.Cluster.GetRecoveryID(); id != "" && id != smarthttp.GetField(request.Header, api.RecoveryIDHeader) {
		writer.Header().Set(api.RecoveryIDHeader, id)
	}
}

// writeRefusal answers a request that the node does not serve. A load balancer gets 502, which no other
// answer of a node has, so that it can pass a read to another node and avoid this one.
func writeRefusal(writer http.ResponseWriter, request *http.Request, err error) {
	_, _, isGit := smarthttp.MatchRoute(request.Method, request.URL.Path, request.URL.RawQuery)
	switch {
	case smarthttp.GetField(request.Header, api.RecoveryIDHeader) != "":
		http.Error(writer, err.Error(), http.StatusBadGateway)
	case isGit:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	default:
		writeJSONError(writer, err)
	}
}

// NewBannedServer returns the server of a node whose disk is banned. It answers /healthz, so that no supervisor
// restarts the node, and refuses everything else with reason. It has a TLS configuration if certificatePath is set.
func NewBannedServer(ctx context.Context, reason, certificatePath, keyPath string) (*http.Server, error) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", serveHealth)
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		writeRefusal(writer, request, status.Errorf(status.Unavailable, "%s", reason))
	})
	tlsConfig, err := newTLSConfig(ctx, certificatePath, keyPath)
	return &http.Server{Handler: mux, TLSConfig: tlsConfig, ReadTimeout: stallTimeout, WriteTimeout: stallTimeout}, err
}
