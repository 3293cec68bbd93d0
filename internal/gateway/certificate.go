package gateway

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

const certificateReloadInterval = 10 * time.Second

var certificateExpiryGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "gitfleet_tls_certificate_expiry_timestamp_seconds", Help: "When the certificate that clients receive expires, or 0 without TLS.",
})

// certificateFiles serves the newest usable content of two PEM files.
type certificateFiles struct {
	certificatePath, keyPath string
	current                  atomic.Pointer[tls.Certificate]
	reloads                  rate.Sometimes
}

// newTLSConfig returns nil if both paths are empty.
func newTLSConfig(certificatePath, keyPath string) (*tls.Config, error) {
	if certificatePath == "" && keyPath == "" {
		return nil, nil
	}
	files := &certificateFiles{certificatePath: certificatePath, keyPath: keyPath, reloads: rate.Sometimes{Interval: certificateReloadInterval}}
	if err := files.loadCertificate(); err != nil {
		return nil, err
	}
	return &tls.Config{
		GetCertificate: files.getCertificate,
		// HTTP/2 is not offered: a push relies on the order of the requests in a connection.
		NextProtos: []string{"http/1.1", "http/1.0"},
		// No git process can use the session ticket of another.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// getCertificate does not wait for the disk.
func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.reloads.Do(func() { go f.reloadCertificate() })
	return f.current.Load(), nil
}

func (f *certificateFiles) reloadCertificate() {
	if err := f.loadCertificate(); err != nil {
		slog.Error("the previous TLS certificate stays in use", "error", err)
	}
}

// loadCertificate accepts an expired certificate only at the start, because the node's replicas do not depend on it.
func (f *certificateFiles) loadCertificate() error {
	certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	if err != nil {
		return fmt.Errorf("load TLS certificate %q and key %q: %w", f.certificatePath, f.keyPath, err)
	}
	expiry := certificate.Leaf.NotAfter
	if time.Now().After(expiry) {
		err := fmt.Errorf("TLS certificate %q expired at %s", f.certificatePath, expiry.Format(time.RFC3339))
		if f.current.Load() != nil {
			return err
		}
		slog.Error("clients will refuse this node until its certificate is renewed", "error", err)
	}
	if key, isECDSA := certificate.PrivateKey.(*ecdsa.PrivateKey); isECDSA {
		certificate.PrivateKey = deterministicSigner{key}
	}
	f.current.Store(&certificate)
	certificateExpiryGauge.Set(float64(expiry.Unix()))
	return nil
}

// deterministicSigner derives each nonce by RFC 6979, with the hash function of the handshake. The default
// uses SHA-512, for which few processors have instructions. Each signed transcript has fresh random bytes anyway.
type deterministicSigner struct{ *ecdsa.PrivateKey }

func (s deterministicSigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.PrivateKey.Sign(nil, digest, options)
}
