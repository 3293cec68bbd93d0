package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

const collectionDuration = 10 * time.Minute

// serveSlowCollection serves one request on conn. From pauseTime on, it sends nothing.
func serveSlowCollection(conn net.Conn, pauseTime time.Time) {
	defer conn.Close()
	request, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil {
		return
	}
	_, _ = io.Copy(io.Discard, request.Body)
	responseTime := time.Now()
	if request.URL.Path != "/healthz" {
		responseTime = responseTime.Add(collectionDuration)
	}
	if responseTime.Before(pauseTime) {
		timer := time.AfterFunc(time.Until(responseTime), func() {
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\nX-Request-Id: 1\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")
		})
		defer timer.Stop()
	}
	_, _ = io.Copy(io.Discard, conn)
}

func TestClient_CollectGarbage_waitsOnlyForANodeThatAnswersProbes(t *testing.T) {
	for name, test := range map[string]struct{ pauseDelay, dialOutage, expectedDuration time.Duration }{
		"paused before": {0, 0, 70*time.Second + collectionDuration},
		"paused during": {5*time.Minute - time.Second, 0, 6*time.Minute + collectionDuration},
		"only slow":     {time.Hour, 0, collectionDuration},
		"short outage":  {time.Hour, 50 * time.Second, collectionDuration},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				dial := func(_ context.Context, _, address string) (net.Conn, error) {
					if elapsed := time.Since(startTime); elapsed > 0 && elapsed < test.dialOutage {
						time.Sleep(10 * time.Second) // Like the timeout of a TLS handshake.
						return nil, os.ErrDeadlineExceeded
					}
					pauseTime := startTime.Add(time.Hour)
					if strings.HasPrefix(address, "n0.") {
						pauseTime = startTime.Add(test.pauseDelay)
					}
					clientConn, serverConn := net.Pipe()
					go serveSlowCollection(serverConn, pauseTime)
					return clientConn, nil
				}
				transport := &http.Transport{DialContext: dial, ResponseHeaderTimeout: 20 * time.Second, MaxConnsPerHost: 1}
				c, err := New(Config{URLs: []string{"http://n0.test", "http://n1.test"}, HTTPClient: &http.Client{Transport: transport}})
				require.NoError(t, err)
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				_, err = c.CollectGarbage(ctx, "a/b", api.GarbageCollectionRequest{})
				require.NoError(t, err)
				require.WithinDuration(t, startTime.Add(test.expectedDuration), time.Now(), time.Second, "in virtual time")
			})
		})
	}
}

func TestClient_waitsForASlowRecoveryCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(context.Context, string, string) (net.Conn, error) {
			clientConn, serverConn := net.Pipe()
			go serveSlowCollection(serverConn, time.Now().Add(time.Hour))
			return clientConn, nil
		}
		transport := &http.Transport{DialContext: dial, ResponseHeaderTimeout: 20 * time.Second}
		c, err := New(Config{URLs: []string{"http://n0.test"}, HTTPClient: &http.Client{Transport: transport}})
		require.NoError(t, err)
		_, err = c.ForceRecover(t.Context(), 1, "n1", "n2")
		require.NoError(t, err)
		require.ErrorContains(t, c.RecreateShard(t.Context(), 1, 0), "answered 200 OK") // A node would send 204.
	})
}
