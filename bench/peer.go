package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"gitfleet/bench/deployment"
	"gitfleet/bench/peer"
)

type peerOptions struct {
	dataDirectory, certificateFile, keyFile string
	port                                    int
}

func newPeerCommand() *cobra.Command {
	var options peerOptions
	command := &cobra.Command{
		Use: "peer", Short: "Serve stock git on loopback and describe it in cluster.json", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return servePeer(command.Context(), options) },
	}
	command.Flags().StringVar(&options.dataDirectory, "data-dir", "peer-data", "directory of the repositories and of cluster.json")
	command.Flags().IntVar(&options.port, "port", 8500, "HTTP port")
	command.Flags().StringVar(&options.certificateFile, "tls-certificate", "", "PEM certificate for HTTPS")
	command.Flags().StringVar(&options.keyFile, "tls-key", "", "PEM key of the certificate")
	return command
}

func servePeer(ctx context.Context, options peerOptions) error {
	directory, err := filepath.Abs(filepath.Join(options.dataDirectory, "repositories"))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	listener, scheme, err := options.openListener()
	if err != nil {
		return err
	}
	defer listener.Close()
	node := &deployment.Node{ID: "peer", URL: scheme + "://" + listener.Addr().String(), PID: syscall.Getpgrp()}
	description := deployment.Deployment{AdminToken: rand.Text(), Nodes: []*deployment.Node{node}}
	if err := description.WriteClusterFile(options.dataDirectory); err != nil {
		return err
	}
	server := &http.Server{Handler: peer.NewHandler(directory, description.AdminToken)}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (o peerOptions) openListener() (listener net.Listener, scheme string, err error) {
	address := "127.0.0.1:" + strconv.Itoa(o.port)
	if o.certificateFile == "" {
		listener, err = net.Listen("tcp", address)
		return listener, "http", err
	}
	certificate, err := tls.LoadX509KeyPair(o.certificateFile, o.keyFile)
	if err != nil {
		return nil, "", err
	}
	listener, err = tls.Listen("tcp", address, &tls.Config{Certificates: []tls.Certificate{certificate}})
	return listener, "https", err
}
