package transport

import (
	"bytes"
	"crypto/tls"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/socket"
)

func openSocketPair(t *testing.T, usesTLS bool) (client, server net.Conn) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	var sockets [2]*socket.Conn
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socket")
		conn, err := net.FileConn(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		sockets[index] = socket.Wrap(conn)
	}
	if !usesTLS {
		return sockets[0], sockets[1]
	}
	credentials, err := newCredentials([][]byte{[]byte("secret")}, 1, generatePrivateKey())
	require.NoError(t, err)
	config := credentials.config
	config.ServerName = clusterHostName
	secureClient, secureServer := socket.Secure(sockets[0], config, tls.Client), socket.Secure(sockets[1], config, tls.Server)
	var handshakes errgroup.Group
	handshakes.Go(secureClient.Handshake)
	handshakes.Go(secureServer.Handshake)
	require.NoError(t, handshakes.Wait())
	return secureClient, secureServer
}

func TestConn_senderLeavesTheRestOfAFrameToTheWriterIfTheSocketIsFull(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		for _, laterCount := range []int{0, 3} {
			client, server := openSocketPair(t, usesTLS)
			sender, receiver := newUnstartedConn(NewMux(), nil), newUnstartedConn(NewMux(), nil)
			// Without a writer goroutine, isWriting stays set after the first incomplete write.
			sender.stream, sender.isWriting = client, false
			var expected [][]byte
			sendMessage := func() {
				payload := bytes.Repeat([]byte{byte(len(expected))}, maxDirectWriteBytes-100)
				expected = append(expected, payload)
				sender.averageFrameGap = 2 * busyFrameGap
				require.True(t, sender.enqueueMessage(payload, false))
			}
			for !sender.isWriting {
				sendMessage()
				require.Nil(t, sender.queue)
			}
			for range laterCount {
				sendMessage()
			}

			received := make(chan []byte)
			receiver.onMessage = func(payload []byte) { received <- payload }
			receiver.start(server)
			go func() { sender.closeWithCause(sender.writeFrames()) }()
			for _, payload := range expected {
				require.Equal(t, payload, <-received)
			}
			sender.Close()
			receiver.Close()
		}
	}
}

func TestConn_IsDelayingPeer_dependsOnWhichEndHasToMoveBytes(t *testing.T) {
	input, peerOutput, err := os.Pipe()
	require.NoError(t, err)
	peerInput, output, err := os.Pipe()
	require.NoError(t, err)
	peer := socket.JoinPipes(peerInput, peerOutput)
	defer peer.Close()
	// This connection has unsent frames, and neither a reader nor a writer goroutine.
	conn := newUnstartedConn(NewMux(), nil)
	conn.stream = socket.Wrap(socket.JoinPipes(input, output))
	defer conn.Close()
	require.True(t, conn.IsDelayingPeer(), "frames are unsent and the output pipe is empty")

	_, err = conn.stream.Write([]byte{0})
	require.NoError(t, err)
	require.False(t, conn.IsDelayingPeer(), "the peer has unread input")

	_, err = peer.Read(make([]byte, 1))
	require.NoError(t, err)
	conn.isWriting = false
	require.False(t, conn.IsDelayingPeer(), "every frame has been sent and read")

	_, err = peer.Write([]byte{0, 0})
	require.NoError(t, err)
	require.True(t, conn.IsDelayingPeer(), "this end has unread input")

	require.NoError(t, conn.readFull(make([]byte, 1)))
	require.True(t, conn.IsDelayingPeer(), "this end has buffered input")
	require.NoError(t, conn.readFull(make([]byte, 1)))
	require.False(t, conn.IsDelayingPeer(), "this end has read its buffer")
}
