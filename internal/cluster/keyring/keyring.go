// Package keyring holds the keys of the secret file, and selects those that a node uses.
//
// A rotation adds a key to the file of every node. A node accepts each key of its file, but signs with
// the oldest one that the placement map has not retired. The placement leader retires the older keys once every
// node has reported the new one, so nothing is signed with a key that a node lacks. See journal/design/secret-rotation.md.
package keyring

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"math"
	"slices"
	"time"

	"gitfleet/api"
)

const (
	// NoExpiry is the UsableKey.ExpiresAt of a key that is not retired.
	NoExpiry = math.MaxInt64
	// minSecretBytes makes a hexadecimal secret carry at least 128 bits.
	minSecretBytes = 32
	keyIDBytes     = 6
)

// Kinds lists the uses of a key. Each kind rotates by itself.
var Kinds = []string{api.KeyKindSecret, api.KeyKindAdminToken}

// Key is one secret of a file.
type Key struct {
	Secret []byte `json:"secret"`
	// OverlapSeconds is how long the older keys stay valid once this one is active.
	OverlapSeconds int64 `json:"overlap_seconds"`
}

// Keyring maps each of Kinds to its keys, of which there is at least one, oldest first.
type Keyring map[string][]Key

// Retirements maps the id of each retired key to the end of its overlap, in Unix milliseconds.
type Retirements = map[string]int64

// UsableKey is a key that a node accepts until ExpiresAt, in Unix milliseconds.
type UsableKey struct {
	Secret    []byte
	ExpiresAt int64
}

// New returns the keyring of a cluster that has never rotated secret.
func New(secret []byte) Keyring {
	return Keyring{api.KeyKindSecret: {{Secret: secret}}, api.KeyKindAdminToken: {{Secret: secret}}}
}

// AddKey appends a random key of kind.
func (k Keyring) AddKey(kind string, overlap time.Duration) {
	secret := make([]byte, minSecretBytes)
	rand.Read(secret)
	k[kind] = append(k[kind], Key{Secret: secret, OverlapSeconds: int64(math.Ceil(overlap.Seconds()))})
}

// GetNewestKey returns the last key of kind.
func (k Keyring) GetNewestKey(kind string) Key { return k[kind][len(k[kind])-1] }

// GetNewestID returns the id of GetNewestKey.
func (k Keyring) GetNewestID(kind string) string { return computeKeyID(kind, k.GetNewestKey(kind)) }

// ListIDs returns the id of each key of kind. An id is not secret.
func (k Keyring) ListIDs(kind string) (ids []string) {
	for _, key := range k[kind] {
		ids = append(ids, computeKeyID(kind, key))
	}
	return ids
}

func computeKeyID(kind string, key Key) string {
	mac := hmac.New(sha256.New, key.Secret)
	mac.Write([]byte("gitfleet key id 1 " + kind))
	return hex.EncodeToString(mac.Sum(nil)[:keyIDBytes])
}

// FindActiveID returns the first of ids that is not retired, or "".
func FindActiveID(ids []string, retirements Retirements) string {
	for _, id := range ids {
		if _, isRetired := retirements[id]; !isRetired {
			return id
		}
	}
	return ""
}

// ListUsableKeys returns the keys of kind that have not expired at now. The active one, if there is one, is first.
func (k Keyring) ListUsableKeys(kind string, retirements Retirements, now time.Time) (usable []UsableKey) {
	ids := k.ListIDs(kind)
	activeID := FindActiveID(ids, retirements)
	for index, key := range k[kind] {
		expiresAt, isRetired := retirements[ids[index]]
		switch {
		case ids[index] == activeID:
			usable = slices.Insert(usable, 0, UsableKey{key.Secret, NoExpiry})
		case !isRetired:
			usable = append(usable, UsableKey{key.Secret, NoExpiry})
		case now.UnixMilli() < expiresAt:
			usable = append(usable, UsableKey{key.Secret, expiresAt})
		}
	}
	return usable
}
