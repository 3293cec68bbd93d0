package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/socket"
)

func TestConnectAttempt_seesTheConnectionWithoutTheDialingGoroutine(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var attempt connectAttempt
	require.False(t, attempt.isConnected())
	conn, err := (&net.Dialer{Control: attempt.recordSocket}).Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.True(t, attempt.isConnected())
	require.NoError(t, conn.Close())
	require.False(t, attempt.isConnected())
}

func TestWatchdog_countsNoSilenceWhileThePingWaitsForTheWriterGoroutine(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	client, _ := openSocketPair(t, false)
	conn := newUnstartedConn(NewMux(), nil)
	defer conn.Close()
	conn.watchdog = &watchdog{socket: client.(*socket.Conn)}
	conn.hasPreamble.Store(true)
	conn.addStreams(1)
	isClosed := func() bool { return !conn.isOpen() }
	require.Never(t, isClosed, (maxSilentTicks+1)*watchdogInterval, 10*time.Millisecond)
	conn.isInWrite.Store(true)
	require.Eventually(t, isClosed, time.Minute, 10*time.Millisecond)
}

func TestWatchdog_waitsLongerForTheFirstByteOfAConnection(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	client, server := openSocketPair(t, true)
	defer server.Close()
	conn, start := newUnstartedConn(NewMux(), nil), time.Now()
	conn.startWatched(client.(*socket.SecureConn), 0, nil)
	conn.addStreams(1)
	<-conn.Done()
	require.GreaterOrEqual(t, time.Since(start), handshakeTimeout)
}

func TestNetwork_waitsForTheHelloOfAQueuedDialer(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	networks, _ := startBlockedTarget(t)
	dialer := networks[targetID]
	queued := dialer.getPeer(callerID).getLink()
	require.Never(t, queued.isUsable, handshakeTimeout+time.Second, 10*time.Millisecond)
	for range cap(dialer.handshakeSlots) {
		<-dialer.handshakeSlots
	}
	<-queued.dialEnded
	require.True(t, queued.isUsable())
}
