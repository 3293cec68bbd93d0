package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/support/socket"
)

// getCertificatesMethod returns the concatenated certificates that the node presents in a new handshake.
var getCertificatesMethod = NewMethod[msgp.Raw, msgp.Raw](171)

// SetSecrets replaces Config.Secret. The node then proves all of secrets, and admits a peer that proves one.
// An established connection stays open if its peer still can. Calls must not be concurrent.
func (n *Network) SetSecrets(secrets [][]byte) error {
	next, err := newCredentials(secrets, n.config.Self, n.privateKey)
	if err != nil {
		return err
	}
	if previous := n.credentials.Load(); previous != nil {
		next.generation = previous.generation + 1
	}
	n.credentials.Store(next)
	n.mutex.Lock()
	conns := slices.Collect(maps.Keys(n.conns))
	n.mutex.Unlock()
	for _, conn := range conns {
		n.reauthenticateConn(conn)
	}
	return nil
}

func (n *Network) handleGetCertificates(*msgp.Raw) *msgp.Raw {
	chain := n.credentials.Load().config.Certificates[0].Certificate
	return new(msgp.Raw(msgp.AppendBytes(nil, slices.Concat(chain...))))
}

// reauthenticateConn closes conn in the background, unless its handshake or its peer's current certificates prove
// a current secret. Closing every connection of a former secret would fail the calls in progress.
func (n *Network) reauthenticateConn(conn *Conn) {
	conn.mutex.Lock()
	stream, isStarted := conn.stream.(*socket.SecureConn)
	conn.mutex.Unlock()
	if !isStarted || n.credentials.Load().verifyHandshake(stream.ConnectionState()) == nil {
		return
	}
	go func() {
		if err := n.verifyCurrentCertificates(conn, stream.ConnectionState().PeerCertificates[0]); err != nil {
			conn.closeWithCause(fmt.Errorf("the peer has no current cluster secret: %w", err))
		}
	}()
}

// verifyCurrentCertificates requires certificates for the key of leaf, whose possession the handshake has proved.
func (n *Network) verifyCurrentCertificates(conn *Conn, leaf *x509.Certificate) error {
	ctx, cancel := context.WithTimeout(n.lifetime, n.ExtendTimeout(handshakeTimeout))
	defer cancel()
	response, err := getCertificatesMethod.Call(ctx, conn, new(msgp.Raw))
	if err != nil {
		return err
	}
	encoded, _, decodeErr := msgp.ReadBytesZC(*response)
	chain, err := x509.ParseCertificates(encoded)
	if err := errors.Join(decodeErr, err); err != nil {
		return err
	}
	if len(chain) == 0 || !bytes.Equal(chain[0].RawSubjectPublicKeyInfo, leaf.RawSubjectPublicKeyInfo) {
		return errors.New("its certificate is not for the key of its handshake")
	}
	return n.credentials.Load().verifyChain(chain)
}

// verifyHandshake checks a completed handshake, which may have used other credentials.
func (c *credentials) verifyHandshake(state tls.ConnectionState) error {
	for _, chain := range state.VerifiedChains {
		if slices.ContainsFunc(c.authorities, chain[len(chain)-1].Equal) {
			return nil
		}
	}
	return c.verifyChain(state.PeerCertificates)
}

func (c *credentials) verifyChain(chain []*x509.Certificate) error {
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: c.config.RootCAs, Intermediates: newCertificatePool(chain[1:]), CurrentTime: certificateTime})
	return err
}
