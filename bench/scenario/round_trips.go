package scenario

import (
	"context"
	"io"
	"net"
	"net/url"
	"strconv"
	"sync"
	"time"

	"gitfleet/internal/support/wait"
)

// The control of a run on several machines has the round trips of a push and none of its work:
// a connect and echoCount echoes.
const (
	echoCount       = 7
	echoBytes       = 200
	controlInterval = 20 * time.Millisecond
	controlTimeout  = 30 * time.Second
)

// ServeEchoes returns the bytes of each connection to it, until listener fails.
func ServeEchoes(listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer conn.Close()
			_, _ = io.Copy(conn, conn) // The client reports a failure.
		}()
	}
}

// AddRoundTripControl makes each measured window time the control against echoPort of random nodes.
func (r *Run) AddRoundTripControl(echoPort int) {
	r.Background = append(r.Background, func(ctx context.Context) {
		var controls sync.WaitGroup
		defer controls.Wait()
		for wait.Sleep(ctx, controlInterval) {
			controls.Go(func() {
				control := r.beginAttempt("control: 8 round trips", "", time.Now())
				node := r.Deployment.PickNode() // The control bypasses the proxies.
				control.Node, control.IsAuxiliary = node.ID, true
				_ = control.recordResult(exchangeEchoes(node.URL, echoPort)) // The report has the error.
			})
		}
	})
}

func exchangeEchoes(nodeURL string, echoPort int) error {
	parsed, err := url.Parse(nodeURL)
	if err != nil {
		return err
	}
	conn, err := net.DialTimeout("tcp", net.JoinHostPort(parsed.Hostname(), strconv.Itoa(echoPort)), controlTimeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.SetDeadline(time.Now().Add(controlTimeout)); err != nil {
		return err
	}
	message := make([]byte, echoBytes)
	for range echoCount {
		if _, err := conn.Write(message); err != nil {
			return err
		}
		if _, err := io.ReadFull(conn, message); err != nil {
			return err
		}
	}
	return nil
}
