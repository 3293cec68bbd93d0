package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"time"

	"gitfleet/internal/model"
)

const (
	// ALPN selects the use of a connection.
	protocolFrames = "gitfleet-frames/1"
	protocolHTTP   = "gitfleet-http/1"
	protocolRelay  = "gitfleet-relay/1"
	// protocolRelayedFrames is protocolFrames through a relay. The receiver does not send its own
	// calls on such a connection, because its streams would not know the relay.
	protocolRelayedFrames = "gitfleet-relayed-frames/1"
	// clusterHostName is in every certificate. It is the expected name of a seed, whose id is unknown.
	clusterHostName = "gitfleet.invalid"
)

// certificateTime replaces the clock in certificate checks, so clock jumps have no effect.
var certificateTime = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

func formatHostName(node model.NodeID) string {
	return strconv.FormatUint(uint64(node), 16) + "." + clusterHostName
}

func parseHostName(name string) (model.NodeID, error) {
	label, _, _ := strings.Cut(name, ".")
	id, err := strconv.ParseUint(label, 16, 64)
	return model.NodeID(id), err
}

func newCertificateTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             certificateTime.AddDate(-1, 0, 0),
		NotAfter:              certificateTime.AddDate(1000, 0, 0),
		BasicConstraintsValid: true,
	}
}

// deriveAuthority returns the same certificate authority on every node that has secret.
func deriveAuthority(secret []byte) (*x509.Certificate, ed25519.PrivateKey, error) {
	seed, err := hkdf.Key(sha256.New, secret, nil, "gitfleet certificate authority v1", ed25519.SeedSize)
	if err != nil {
		return nil, nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	template := newCertificateTemplate("gitfleet cluster")
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, nil, err
	}
	authority, err := x509.ParseCertificate(encoded)
	return authority, key, err
}

// newTLSConfig returns a mutual TLS configuration with a new certificate that names self. Its serial
// number is the supported cluster version.
func newTLSConfig(secret []byte, self model.NodeID) (*tls.Config, error) {
	authority, authorityKey, err := deriveAuthority(secret)
	if err != nil {
		return nil, fmt.Errorf("derive certificate authority: %w", err)
	}
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate node key: %w", err)
	}
	template := newCertificateTemplate(formatHostName(self))
	template.SerialNumber = big.NewInt(int64(model.SupportedClusterVersion))
	template.DNSNames = []string{formatHostName(self), clusterHostName}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority, publicKey, authorityKey)
	if err != nil {
		return nil, fmt.Errorf("create node certificate: %w", err)
	}
	authorities := x509.NewCertPool()
	authorities.AddCert(authority)
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
		RootCAs:                     authorities,
		ClientCAs:                   authorities,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		NextProtos:                  []string{protocolRelayedFrames, protocolFrames, protocolHTTP, protocolRelay},
		Time:                        func() time.Time { return certificateTime },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}
