package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"

	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/gateway"
	"gitfleet/internal/storage/durable"
)

// A node whose disk a forced recovery has banned may have the only copy of acknowledged writes. It
// closes every component, and opens none at a later start, so that nothing changes its files.

func getBanPath(config *Config) string { return filepath.Join(config.DataDirectory, "banned") }

// checkBan returns the error that stopAfterBan has stored, if any.
func (n *node) checkBan() error {
	reason, err := os.ReadFile(getBanPath(&n.config))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("%w%s", placement.ErrBanned, strings.TrimPrefix(strings.TrimSpace(string(reason)), placement.ErrBanned.Error()))
}

// stopAfterBan ends the running requests at once. The file keeps the node from serving after a restart at which it reaches no survivor.
func (n *node) stopAfterBan(ban error) {
	n.network.SetFault(placement.ErrBanned.Error())
	if err := durable.WriteFile(getBanPath(&n.config), []byte(ban.Error()+"\n")); err != nil {
		slog.Error("cannot store the ban of this disk", "error", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), abortDelay)
	defer cancel()
	_ = n.gateway.Shutdown(ctx) // It fails only to say that it has aborted requests.
}

// serveBan answers every request with 503 until ctx ends.
func serveBan(ctx context.Context, config *Config, ban error) error {
	slog.Error("this node stays unready and changes no file. `gitfleet salvage DATA_DIR STORE` exports its disk as a backup. "+
		"It rejoins the cluster once it is started on an empty directory", "data_directory", config.DataDirectory, "reason", ban)
	server, err := gateway.NewBannedServer(ctx, placement.ErrBanned.Error()+"; see the log of node "+config.Name, config.TLSCertificateFile, config.TLSKeyFile)
	if err != nil {
		return err
	}
	defer server.Close()
	failures := make(chan error, 2)
	for address, tlsConfig := range map[string]*tls.Config{config.ListenAddress: server.TLSConfig, config.MonitorListenAddress: nil} {
		if address == "" {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("bind the address of a banned node: %w", err)
		}
		if tlsConfig != nil {
			listener = tls.NewListener(listener, tlsConfig)
		}
		go func() { failures <- server.Serve(listener) }()
	}
	select {
	case <-ctx.Done():
		return nil
	case err := <-failures:
		return err
	}
}
