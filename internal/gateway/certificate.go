package gateway

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/support/wait"
)

const certificateReloadInterval = 10 * time.Second

var certificateExpiryGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "gitfleet_tls_certificate_expiry_timestamp_seconds", Help: "When the certificate that clients receive expires, or 0 without TLS.",
})

// certificateFiles serves the newest usable content of two PEM files.
type certificateFiles struct {
	certificatePath, keyPath string
	current                  atomic.Pointer[tls.Certificate]
}

// newTLSConfig returns nil if both paths are empty. The files are reloaded until ctx ends.
func newTLSConfig(ctx context.Context, certificatePath, keyPath string) (*tls.Config, error) {
	if certificatePath == "" && keyPath == "" {
		return nil, nil
	}
	files := &certificateFiles{certificatePath: certificatePath, keyPath: keyPath}
	if err := files.loadCertificate(); err != nil {
		return nil, err
	}
	if _, isRSA := files.current.Load().PrivateKey.(*rsa.PrivateKey); isRSA {
		slog.Warn("an RSA certificate at least halves the requests that this node can serve; use an ECDSA P-256 key", "certificate", certificatePath)
	}
	go files.runReloads(ctx)
	config := &tls.Config{
		GetCertificate: files.getCertificate,
		// HTTP/2 is not offered: a push relies on the order of the requests in a connection.
		NextProtos: []string{"http/1.1", "http/1.0"},
		// No git process can use the session ticket of another.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	honorP256Preference(config)
	return config, nil
}

// honorP256Preference omits X25519 for a client that prefers P-256, which saves a fifth of a handshake. crypto/tls would
// choose X25519 if it has key shares for both, as it has from GnuTLS. A post-quantum exchange still takes precedence.
func honorP256Preference(config *tls.Config) {
	withoutX25519 := config.Clone()
	withoutX25519.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768, tls.SecP256r1MLKEM768, tls.SecP384r1MLKEM1024, tls.CurveP256}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if len(hello.SupportedCurves) > 0 && hello.SupportedCurves[0] == tls.CurveP256 {
			return withoutX25519, nil
		}
		return config, nil
	}
}

// getCertificate does not wait for the disk.
func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return f.current.Load(), nil
}

func (f *certificateFiles) runReloads(ctx context.Context) {
	for wait.Sleep(ctx, certificateReloadInterval) {
		if err := f.loadCertificate(); err != nil {
			slog.Error("the previous TLS certificate stays in use", "error", err)
		}
	}
}

// loadCertificate accepts a certificate outside its validity period only at the start, because the node's replicas do not depend on it.
func (f *certificateFiles) loadCertificate() error {
	certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	if err != nil {
		return fmt.Errorf("load TLS certificate %q and key %q: %w", f.certificatePath, f.keyPath, err)
	}
	start, expiry := certificate.Leaf.NotBefore, certificate.Leaf.NotAfter
	if now := time.Now(); now.After(expiry) {
		err = fmt.Errorf("TLS certificate %q expired at %s", f.certificatePath, expiry.Format(time.RFC3339))
	} else if now.Before(start) {
		err = fmt.Errorf("TLS certificate %q is not valid before %s", f.certificatePath, start.Format(time.RFC3339))
	}
	if err != nil {
		if f.current.Load() != nil {
			return err
		}
		slog.Error("clients will refuse this node until it has a valid certificate", "error", err)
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
