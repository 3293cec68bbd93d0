package neighbour

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"gitfleet/bench/workload"
	"gitfleet/internal/support/wait"
)

// The tenants of this file use a connection as no Git client does.

// dialNode connects to a node, chosen by index.
func (e *environment) dialNode(index int) (net.Conn, error) {
	endpoint := e.getEndpoint(index, fastLink)
	node, err := url.Parse(endpoint.URL)
	if err != nil {
		return nil, err
	}
	socket, err := new(net.Dialer).DialContext(e.running, "tcp", node.Host)
	if err != nil {
		return nil, err
	}
	// Close then sends a reset, as the kernel does for a killed client, and leaves no TIME_WAIT.
	_ = socket.(*net.TCPConn).SetLinger(0)
	if socket = endpoint.WrapSocket(socket); endpoint.TLS != nil {
		socket = tls.Client(socket, endpoint.TLS)
	}
	return socket, nil
}

func formatGetRequest(path, token string) string {
	return fmt.Sprintf("GET %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", path, token)
}

// preparePipelinedRequests sends each batch of requests before it reads a response.
func preparePipelinedRequests(hasValidToken bool) func(*environment) (step, error) {
	const batchSize = 200
	return func(e *environment) (step, error) {
		name, _, err := e.createBaseline(tinyHistory)
		token := "expired"
		if hasValidToken {
			token = e.AdminToken
		}
		batch := strings.Repeat(formatGetRequest("/v1/repos/"+name, token), batchSize)
		return func(client, _ int) error {
			socket, err := e.dialNode(client)
			if err != nil {
				return err
			}
			defer socket.Close()
			_, err = io.WriteString(socket, batch)
			responses := bufio.NewReader(socket)
			for count := 0; count < batchSize && err == nil; count++ {
				var response *http.Response
				if response, err = http.ReadResponse(responses, nil); err == nil {
					err = response.Body.Close()
				}
			}
			return err
		}, err
	}
}

// prepareAbandonedRequests has a timeout that is far too short for its archives, and retries at once.
func prepareAbandonedRequests(e *environment) (step, error) {
	const timeout = 100 * time.Millisecond
	name, _, err := e.createBaseline(workload.DefaultShape)
	request := formatGetRequest("/v1/repos/"+name+"/archive", e.AdminToken)
	return func(client, _ int) error {
		socket, err := e.dialNode(client)
		if err != nil {
			return err
		}
		defer socket.Close()
		_, err = io.WriteString(socket, request)
		wait.Sleep(e.running, timeout)
		return err
	}, err
}
