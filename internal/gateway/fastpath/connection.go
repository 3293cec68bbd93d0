package fastpath

import (
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"gitfleet/internal/bulk"
	"gitfleet/internal/socket"
	"gitfleet/internal/wait"
)

// The events after which a write or a read does not block.
const (
	writableEvents = unix.EPOLLOUT | unix.EPOLLHUP | unix.EPOLLERR
	readableEvents = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// connection is an accepted socket. It is either idle or owned by one goroutine, and only
// its owner reads, writes or closes it. So a reused descriptor is never accessed by mistake.
type connection struct {
	poller        *poller
	descriptor    uintptr
	remoteAddress netip.AddrPort
	// events accumulates the poller's reports. The owner clears EPOLLIN before it reads.
	events atomic.Uint32

	// mayBlock is false while the owner is an acceptor or a poller. I/O then fails with EAGAIN.
	mayBlock bool
	// readDeadline is set by the first read of a request that has to wait.
	readDeadline time.Time
	bulkSlot     bulk.Slot
	// isLingering is set after the last response. Input is then discarded, and counted in discardedBytes.
	isLingering    bool
	discardedBytes int

	// poller.mutex guards the remaining fields.
	registeredEvents uint32
	// generation distinguishes the events of this connection from those of others with its descriptor.
	generation int32
	// idleSince is zero while the connection has an owner.
	idleSince time.Time
	// eventSignal is nil until the owner has to wait.
	eventSignal wait.Signal
}

func newConnection(poller *poller, descriptor uintptr, remoteAddress netip.AddrPort) *connection {
	poller.server.activeCount.Add(1)
	c := &connection{poller: poller, descriptor: descriptor, remoteAddress: remoteAddress}
	c.events.Store(unix.EPOLLIN)
	return c
}

func (c *connection) beginRequest() { c.mayBlock, c.readDeadline = false, time.Time{} }

func (c *connection) Read(buffer []byte) (int, error) {
	for {
		if c.events.And(^uint32(unix.EPOLLIN))&readableEvents != 0 {
			count, errno := socket.Receive(c.descriptor, buffer)
			switch {
			case errno == 0 && count == 0:
				return 0, io.EOF
			case errno == 0:
				if count == len(buffer) {
					c.events.Or(unix.EPOLLIN) // Only a short read proves that the socket is empty.
				}
				return count, nil
			case errno != unix.EAGAIN:
				return 0, os.NewSyscallError("recvfrom", errno)
			}
		}
		if c.mayBlock && c.readDeadline.IsZero() {
			c.acknowledgeInput()
			c.readDeadline = time.Now().Add(c.poller.server.config.StallTimeout)
		}
		if err := c.waitForEvents(readableEvents, c.readDeadline); err != nil {
			return 0, err
		}
	}
}

// acknowledgeInput sends a delayed ACK, for which a client with Nagle's algorithm may be waiting.
func (c *connection) acknowledgeInput() {
	_ = unix.SetsockoptInt(int(c.descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // A failure costs only time.
}

// send writes all of data, with the given flags of send(2).
func (c *connection) send(data []byte, flags int) error {
	for len(data) > 0 {
		c.events.And(^uint32(unix.EPOLLOUT))
		switch count, errno := socket.Send(c.descriptor, data, flags); errno {
		case 0:
			data = data[count:]
		case unix.EAGAIN:
			c.bulkSlot.Release()
			if err := c.waitForEvents(writableEvents, time.Now().Add(c.poller.server.config.StallTimeout)); err != nil {
				return err
			}
		default:
			return os.NewSyscallError("sendto", errno)
		}
	}
	return nil
}

// waitForEvents returns once one of events has been reported.
func (c *connection) waitForEvents(events uint32, deadline time.Time) error {
	if !c.mayBlock {
		return unix.EAGAIN
	}
	c.poller.mutex.Lock()
	if c.eventSignal == nil {
		c.eventSignal = wait.NewSignal()
	}
	err := c.poller.registerLocked(c, events&(unix.EPOLLIN|unix.EPOLLOUT))
	c.poller.mutex.Unlock()
	timeout := time.After(time.Until(deadline))
	for err == nil && c.events.Load()&events == 0 {
		select {
		case <-c.eventSignal:
		case <-timeout:
			err = os.ErrDeadlineExceeded
		}
	}
	return err
}

// markIdle gives up the ownership, unless input may be waiting.
func (c *connection) markIdle() (isIdle bool, err error) {
	c.poller.mutex.Lock()
	defer c.poller.mutex.Unlock()
	if err := c.poller.registerLocked(c, unix.EPOLLIN); err != nil || c.events.Load()&readableEvents != 0 {
		return false, err
	}
	c.idleSince = time.Now()
	return true, nil
}

func (c *connection) unregister() {
	c.poller.mutex.Lock()
	defer c.poller.mutex.Unlock()
	delete(c.poller.connections, c.descriptor)
}

// beginLinger ends the output. The socket stays open until the client closes it, because input at
// a closed socket causes a reset, which destroys the responses that are still in transit.
func (c *connection) beginLinger() {
	c.isLingering = true
	_, _, _ = syscall.RawSyscall(unix.SYS_SHUTDOWN, c.descriptor, unix.SHUT_WR, 0) // The next read fails too if this does.
}

// close relies on the kernel to remove a closed socket from the poller.
func (c *connection) close() {
	c.unregister()
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOSE, c.descriptor, 0, 0)
	c.poller.server.releaseConnectionSlot()
	c.poller.server.activeCount.Add(-1)
}

// convertToNetConn moves the socket to the runtime's poller. It closes the descriptor even if it fails.
func (c *connection) convertToNetConn() (net.Conn, error) {
	c.acknowledgeInput()
	c.poller.mutex.Lock()
	if c.poller.connections[c.descriptor] != nil {
		_ = unix.EpollCtl(c.poller.descriptor, unix.EPOLL_CTL_DEL, int(c.descriptor), nil) // It fails only if the registration did.
	}
	c.poller.mutex.Unlock()
	c.unregister()
	file := os.NewFile(c.descriptor, "client")
	defer file.Close()
	return net.FileConn(file)
}
