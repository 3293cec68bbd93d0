package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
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

// keyPair is a certificate with its private key.
type keyPair struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// newAuthorityTemplate returns a certificate authority whose certificate is not signed yet.
func newAuthorityTemplate(name string, key ed25519.PrivateKey) keyPair {
	template := newCertificateTemplate(name)
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	return keyPair{template, key}
}

func (i keyPair) signCertificate(subject keyPair) ([]byte, error) {
	return x509.CreateCertificate(rand.Reader, subject.certificate, i.certificate, subject.key.Public(), i.key)
}

func generatePrivateKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // The system's random source does not fail.
	return key
}

// deriveAuthority returns the same certificate authority on every node that has secret.
func deriveAuthority(secret []byte) (keyPair, error) {
	seed, err := hkdf.Key(sha256.New, secret, nil, "gitfleet certificate authority v1", ed25519.SeedSize)
	if err != nil {
		return keyPair{}, err
	}
	authority := newAuthorityTemplate("gitfleet cluster", ed25519.NewKeyFromSeed(seed))
	encoded, err := authority.signCertificate(authority)
	if err != nil {
		return keyPair{}, err
	}
	authority.certificate, err = x509.ParseCertificate(encoded)
	return authority, err
}

// buildChain returns certificates that connect leaf to each of authorities. With several, it is signed by a random
// intermediate that each of them signs, so neither side of a handshake needs to know which secrets the other has.
func buildChain(leaf keyPair, authorities []keyPair) ([][]byte, error) {
	if len(authorities) == 1 {
		encoded, err := authorities[0].signCertificate(leaf)
		return [][]byte{encoded}, err
	}
	intermediate := newAuthorityTemplate("gitfleet node", generatePrivateKey())
	encoded, err := intermediate.signCertificate(leaf)
	chain := [][]byte{encoded}
	for _, authority := range authorities {
		encoded, signErr := authority.signCertificate(intermediate)
		chain, err = append(chain, encoded), errors.Join(err, signErr)
	}
	return chain, err
}

// credentials is what a node derives from a set of secrets.
type credentials struct {
	config      *tls.Config
	authorities []*x509.Certificate
	// generation counts the earlier credentials of the node.
	generation int
}

// newCredentials returns a mutual TLS configuration with a certificate for key that names self. Its serial
// number is the supported cluster version.
func newCredentials(secrets [][]byte, self model.NodeID, key ed25519.PrivateKey) (*credentials, error) {
	created := new(credentials)
	var authorities []keyPair
	for _, secret := range secrets {
		authority, err := deriveAuthority(secret)
		if err != nil {
			return nil, fmt.Errorf("derive certificate authority: %w", err)
		}
		authorities, created.authorities = append(authorities, authority), append(created.authorities, authority.certificate)
	}
	template := newCertificateTemplate(formatHostName(self))
	template.SerialNumber = big.NewInt(int64(model.SupportedClusterVersion))
	template.DNSNames = []string{formatHostName(self), clusterHostName}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	chain, err := buildChain(keyPair{template, key}, authorities)
	if err != nil {
		return nil, fmt.Errorf("create node certificate: %w", err)
	}
	roots := newCertificatePool(created.authorities)
	created.config = &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: chain, PrivateKey: key}},
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		NextProtos:                  []string{protocolRelayedFrames, protocolFrames, protocolHTTP, protocolRelay},
		Time:                        func() time.Time { return certificateTime },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	return created, nil
}

func newCertificatePool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
