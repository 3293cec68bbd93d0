// Package auth signs and verifies tokens and decides what each token may do.
//
// Every node verifies a token with a key derived from the cluster secret and no I/O.
// Revocation and the identity of a repository are checked by the repository's owner,
// in the same step that serves the request.
package auth

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const (
	adminTokenPrefix = "gfadmin1_"

	typicalCredentialBytes = 256

	signatureSize  = 16
	maxDecodedSize = maxPayloadSize + signatureSize
)

// tokenPrefixes has the start of a token of each tokenFormat.
var tokenPrefixes = [...]string{"gf1_", "gf2_", "gf3_"}

// findFormat returns -1 for the admin token, and for text that is no token.
func findFormat(token string) tokenFormat {
	return tokenFormat(slices.IndexFunc(tokenPrefixes[:], func(prefix string) bool { return strings.HasPrefix(token, prefix) }))
}

// The strict URL alphabet gives each token one spelling, which needs no escaping in a URL.
var encoding = base64.RawURLEncoding.Strict()

// ErrInvalidToken reports a token that was never valid.
var ErrInvalidToken = status.Errorf(status.Unauthenticated, "the token is malformed or was not issued by this cluster with a secret that is still valid")

var errOutdatedKeys = status.Errorf(status.Unavailable, "this node cannot verify the token, because it may have missed a rotation of the secret; use another node")

var errUnknownCluster = status.Errorf(status.Unavailable, "this node cannot verify the token, because it has not joined a cluster; use another node")

// DeriveAdminToken returns the admin token of the cluster with the given secret.
func DeriveAdminToken(secret []byte) string {
	return adminTokenPrefix + encoding.EncodeToString(deriveKey(secret, "gitfleet admin token 1"))
}

func deriveKey(secret []byte, purpose string) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// Authority signs and verifies the tokens of one cluster. It is safe for concurrent use.
// The zero value needs a call of SetKeys.
type Authority struct {
	// ConfirmKeys, if it is set, returns once the keys include the rotations that the node may have missed.
	ConfirmKeys func(context.Context) (hasWaited bool, err error)
	// GetClusterID, if it is set, returns the empty string until the node has joined a cluster.
	GetClusterID func() string
	// Clock decides whether a token or its key has expired.
	Clock *clock.Clock
	keys  atomic.Pointer[keySet]
	// unverifiedCount is the number of requests that AuthenticateToken has in ConfirmKeys.
	unverifiedCount atomic.Int32
}

type keySet struct {
	// The first of signingKeys signs new tokens.
	signingKeys []signingKey
	adminTokens []adminToken
	// trusted is nil, or has keyring.UsableKeys.Trusted.
	trusted *Authority
}

type adminToken struct {
	text      []byte
	expiresAt int64
}

type signingKey struct {
	id        uint32
	expiresAt int64
	// Each format has its own key, so that a payload cannot be presented in another one.
	signers   [len(tokenPrefixes)]*sync.Pool
	ticketKey []byte
}

// signer is a keyed HMAC with buffers, pooled so that verification allocates only the subject.
type signer struct {
	mac     hash.Hash
	sum     [sha256.Size]byte
	decoded [maxDecodedSize]byte
}

func (s *signer) computeSignature(payload []byte) []byte {
	s.mac.Reset()
	s.mac.Write(payload)
	return s.mac.Sum(s.sum[:0])[:signatureSize]
}

// NewAuthority returns the authority of the cluster with the given secret.
func NewAuthority(secret []byte) *Authority {
	authority, keys := new(Authority), []keyring.UsableKey{{Secret: secret, ExpiresAt: keyring.NoExpiry}}
	authority.SetKeys(keyring.UsableKeys{Secrets: keys, AdminTokens: keys})
	return authority
}

// SetKeys replaces the keys of the authority.
func (a *Authority) SetKeys(usable keyring.UsableKeys) {
	if len(usable.Secrets) == 0 {
		usable.Secrets = []keyring.UsableKey{{Secret: []byte(rand.Text())}} // A running request may still call Sign.
	}
	keys := new(keySet)
	for _, key := range usable.Secrets {
		signing := signingKey{id: binary.BigEndian.Uint32(deriveKey(key.Secret, "gitfleet signing key id 1")), expiresAt: key.ExpiresAt}
		signing.ticketKey = deriveKey(key.Secret, "gitfleet push ticket 1")
		for format := range signing.signers {
			signing.signers[format] = newSignerPool(deriveKey(key.Secret, fmt.Sprint("gitfleet token signature ", format+1)))
		}
		keys.signingKeys = append(keys.signingKeys, signing)
	}
	for _, key := range usable.AdminTokens {
		keys.adminTokens = append(keys.adminTokens, adminToken{[]byte(DeriveAdminToken(key.Secret)), key.ExpiresAt})
	}
	if usable.Trusted != nil {
		keys.trusted = &Authority{GetClusterID: a.GetClusterID}
		keys.trusted.SetKeys(*usable.Trusted)
	}
	a.keys.Store(keys)
}

func newSignerPool(key []byte) *sync.Pool {
	return &sync.Pool{New: func() any { return &signer{mac: hmac.New(sha256.New, key)} }}
}

// GetActiveKeyID returns the Claims.KeyID of a new token.
func (a *Authority) GetActiveKeyID() uint32 { return a.keys.Load().signingKeys[0].id }

// GetClusterHash returns the Claims.ClusterHash of a new namespace token, or 0 if the cluster is unknown.
func (a *Authority) GetClusterHash() uint64 {
	if a.GetClusterID == nil || a.GetClusterID() == "" {
		return 0
	}
	return xxhash.Sum64String(a.GetClusterID()) | 1
}

// BindToCluster completes the claims of a new namespace or monitor token. It fails until the node has joined a cluster.
func (a *Authority) BindToCluster(claims *Claims) error {
	if claims.ClusterHash = a.GetClusterHash(); claims.ClusterHash == 0 && a.GetClusterID != nil {
		return errUnknownCluster
	}
	return nil
}

// Sign returns the token for repository or namespace claims. Equal claims give equal tokens, for as long as the key of claims.KeyID is usable.
func (a *Authority) Sign(claims Claims) string {
	keys := a.keys.Load().signingKeys
	index := slices.IndexFunc(keys, func(key signingKey) bool { return key.id == claims.KeyID })
	format := claims.getFormat()
	prefix, signers := tokenPrefixes[format], keys[max(index, 0)].signers[format]
	s := signers.Get().(*signer)
	defer signers.Put(s)
	payload := claims.appendPayload(s.decoded[:0])
	return prefix + encoding.EncodeToString(append(payload, s.computeSignature(payload)...))
}

// AuthenticateRequest is Verify for a request that has applied nothing yet. A node that may have missed
// a rotation cannot tell a new key from a wrong one, or an active key from an expired one, and fails with status.Unavailable.
func (a *Authority) AuthenticateRequest(token string, now time.Time) (Claims, error) {
	if trusted := a.keys.Load().trusted; trusted != nil && token != "" {
		if _, err := trusted.Verify(token, now); err != nil {
			return Claims{}, errOutdatedKeys
		}
	}
	return a.Verify(token, now)
}

// ConfirmToken follows AuthenticateRequest. It fails if the key of token expired while the node was paused or cut off.
func (a *Authority) ConfirmToken(ctx context.Context, token string) error {
	if a.ConfirmKeys == nil {
		return nil
	}
	hasWaited, err := a.ConfirmKeys(ctx)
	if hasWaited && err == nil {
		_, err = a.authenticateNow(ctx, token)
	}
	return err
}

// Verify returns the claims of token. It fails with status.Unauthenticated if the
// signature is wrong or the token has expired at now.
func (a *Authority) Verify(token string, now time.Time) (Claims, error) {
	keys, format := a.keys.Load(), findFormat(token)
	if format < 0 {
		for _, admin := range keys.adminTokens {
			if hmac.Equal([]byte(token), admin.text) && now.UnixMilli() < admin.expiresAt {
				return Claims{Scope: AdminScope, Access: WriteAccess}, nil
			}
		}
		return Claims{}, ErrInvalidToken
	}
	claims, ok := keys.decodeClaims(token, format, now)
	if !ok {
		return Claims{}, ErrInvalidToken
	}
	if claims.Scope != RepositoryScope && a.GetClusterID != nil {
		if err := a.checkIssuer(&claims); err != nil {
			return Claims{}, err
		}
	}
	if now.UnixMilli() >= claims.ExpiresAt {
		return Claims{}, status.Errorf(status.Unauthenticated, "token %s expired at %s",
			claims.ID, time.UnixMilli(claims.ExpiresAt).UTC().Format(time.RFC3339))
	}
	return claims, nil
}

// checkIssuer refuses a namespace token of another cluster, which alone stores its revocation. A token
// from before cluster version 4 has no ClusterHash, but a cluster that was created later has not issued it.
func (a *Authority) checkIssuer(claims *Claims) error {
	switch clusterID := a.GetClusterID(); {
	case clusterID == "":
		return errUnknownCluster
	case claims.ClusterHash == a.GetClusterHash(), claims.ClusterHash == 0 && model.MayPrecedeVersion4(clusterID):
		return nil
	}
	return status.Errorf(status.Unauthenticated, "token %s was issued by another cluster with the same secret; create a new one", claims.ID)
}

func (s *keySet) decodeClaims(token string, format tokenFormat, now time.Time) (Claims, bool) {
	for index := range s.signingKeys {
		key := &s.signingKeys[index]
		if claims, ok := key.decodeClaims(token, format); ok {
			return claims, now.UnixMilli() < key.expiresAt
		}
	}
	return Claims{}, false
}

func (k *signingKey) decodeClaims(token string, format tokenFormat) (Claims, bool) {
	encoded, signers := token[len(tokenPrefixes[format]):], k.signers[format]
	if encoding.DecodedLen(len(encoded)) > maxDecodedSize {
		return Claims{}, false
	}
	s := signers.Get().(*signer)
	defer signers.Put(s)
	size, err := encoding.Decode(s.decoded[:], []byte(encoded))
	if err != nil || size < fixedSize+signatureSize {
		return Claims{}, false
	}
	payload, signature := s.decoded[:size-signatureSize], s.decoded[size-signatureSize:size]
	if !hmac.Equal(signature, s.computeSignature(payload)) {
		return Claims{}, false
	}
	return parsePayload(payload, format), true
}

// ParseAuthorization returns the token in the value of an Authorization header: the Bearer
// token, the Basic password, or the Basic user name if only that is a token, as in
// TOKEN:x-oauth-basic.
func ParseAuthorization(header string) (token string, isBasic bool) {
	scheme, value, _ := strings.Cut(header, " ")
	value = strings.TrimSpace(value)
	if strings.EqualFold(scheme, "Bearer") {
		return value, false
	}
	if !strings.EqualFold(scheme, "Basic") {
		return "", false
	}
	var buffer [typicalCredentialBytes]byte
	credentials, err := base64.StdEncoding.AppendDecode(buffer[:0], []byte(value))
	if err != nil {
		return "", true
	}
	user, password, _ := strings.Cut(string(credentials), ":")
	if password == "" || hasTokenPrefix(user) && !hasTokenPrefix(password) {
		return user, true
	}
	return password, true
}

func hasTokenPrefix(text string) bool {
	return findFormat(text) >= 0 || strings.HasPrefix(text, adminTokenPrefix)
}

var tokenPattern = regexp.MustCompile("(" + strings.Join(tokenPrefixes[:], "|") + "|" + adminTokenPrefix + ")[A-Za-z0-9_-]{20,}")

// RedactTokens removes the tokens from text, such as one that a client put in a path by mistake.
func RedactTokens(text string) string { return tokenPattern.ReplaceAllString(text, "${1}REDACTED") }
