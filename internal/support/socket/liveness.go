package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	livenessCheckInterval = time.Second
	// maxStalledCheckCount intervals exceed the time after which livenessKeepAlive ends an idle connection,
	// so a retry does not take one with the same fault from a pool.
	maxStalledCheckCount   = 8
	minUnansweredSendCount = 3
)

var livenessKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 5}

// CloseWhenUnacknowledged ends a TCP connection once the peer's kernel acknowledges nothing. Unlike
// TCP_USER_TIMEOUT, it keeps one whose peer only does not read: that kernel answers the window probes.
func (s *Conn) CloseWhenUnacknowledged() {
	if tcp, isTCP := s.Conn.(*net.TCPConn); isTCP && tcp.SetKeepAliveConfig(livenessKeepAlive) == nil {
		s.scheduleLivenessCheck(0, 0)
	}
}

// scheduleLivenessCheck covers a connection with queued output, on which the kernel sends no keepalive probe.
// The check repeats until the connection is closed. It ignores tcpi_last_ack_recv, which some kernels reset at each retransmission.
func (s *Conn) scheduleLivenessCheck(acknowledgedBytes uint64, stalledCheckCount int) {
	time.AfterFunc(livenessCheckInterval, func() {
		var info *unix.TCPInfo
		var infoErr error
		err := s.raw.Control(func(descriptor uintptr) {
			info, infoErr = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		})
		if err != nil || infoErr != nil {
			return
		}
		switch unansweredCount := max(info.Retransmits, info.Probes); {
		case unansweredCount == 0 || stalledCheckCount > 0 && info.Bytes_acked != acknowledgedBytes:
			s.scheduleLivenessCheck(info.Bytes_acked, 0)
		case unansweredCount < minUnansweredSendCount || stalledCheckCount < maxStalledCheckCount:
			s.scheduleLivenessCheck(info.Bytes_acked, stalledCheckCount+1)
		default:
			s.SetResetOnClose(true) // The queued output must not arrive after the fault has ended.
			s.Close()
		}
	})
}
