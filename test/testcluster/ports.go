package testcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"

	"gitfleet/internal/node/localcluster"
)

// Ports are taken in blocks from below the ephemeral range, so that no outgoing connection
// takes the port of a stopped node. Some systems start that range at 16384.
const (
	firstPort      = 10000
	portBlockSize  = 11
	portBlockCount = 580
)

// ReservePorts returns the first of ten consecutive free loopback ports, which no other test
// receives until t ends. The reservation is a listener on the port before them.
func ReservePorts(t testing.TB) int {
	t.Helper()
	for _, block := range rand.Perm(portBlockCount) {
		port := firstPort + block*portBlockSize
		if reservation, err := listenOnPort(port); err == nil {
			t.Cleanup(func() { reservation.Close() })
			if arePortsFree(port+1, portBlockSize-1) {
				return port + 1
			}
		}
	}
	t.Fatalf("none of the %d blocks of ports from %d is free", portBlockCount, firstPort)
	return 0
}

func ReserveNodePorts(t testing.TB) localcluster.Ports {
	port := ReservePorts(t)
	return localcluster.Ports{HTTP: port, Peer: port + 1}
}

// arePortsFree binds each port without listening. A child process that another test is forking
// briefly shares these sockets, and a listening one would make the node's bind fail.
func arePortsFree(first, count int) bool {
	for port := first; port < first+count; port++ {
		socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		if err != nil || errors.Join(
			syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
			syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}),
			syscall.Close(socket)) != nil {
			return false
		}
	}
	return true
}

func listenOnPort(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
}
