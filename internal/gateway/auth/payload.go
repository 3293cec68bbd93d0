package auth

import (
	"encoding/binary"
	"slices"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/model"
)

// A payload starts with scope, access, token id, repository id and expiry, and ends with the subject.
// A namespace token has its cluster hash at the start of the repository id.
// From format 2, these are between them: the family, the size of the label, the number of grants, the label and the grants.
// Format 3 continues with the 16-bit size of the push_refs, each of which ends with a space.
const (
	idOffset        = 2
	repoOffset      = idOffset + len(model.TokenID{})
	expiryOffset    = repoOffset + len(model.RepoID{})
	fixedSize       = expiryOffset + 8
	familySize      = len(model.TokenID{})
	grantSize       = 8 + len(model.RepoID{})
	maxSubjectSize  = 201
	maxExtendedSize = familySize + 2 + api.MaxTokenLabelBytes + api.MaxReadRepoCount*grantSize
	maxPushRefsSize = 2 + api.MaxPushRefsBytes + api.MaxPushRefCount
	maxPayloadSize  = fixedSize + maxExtendedSize + maxPushRefsSize + maxSubjectSize
)

// tokenFormat is an index of tokenPrefixes. A node refuses a format that it does not know, so it never ignores a restriction.
type tokenFormat int

const (
	basicFormat tokenFormat = iota
	// Nodes read extendedFormat from cluster version 3, and restrictedFormat from version 5.
	extendedFormat
	restrictedFormat
)

func (c *Claims) getFormat() tokenFormat {
	switch {
	case c.PushRefs != nil:
		return restrictedFormat
	case c.Access == PushAccess || !c.Family.IsZero() || c.Label != "" || len(c.Grants) > 0:
		return extendedFormat
	}
	return basicFormat
}

func (c *Claims) appendPayload(payload []byte) []byte {
	payload = append(payload, byte(c.Scope), byte(c.Access))
	payload = append(payload, c.ID[:]...)
	repo := c.Repo
	if c.ClusterHash != 0 {
		binary.BigEndian.PutUint64(repo[:], c.ClusterHash)
	}
	payload = append(payload, repo[:]...)
	payload = binary.BigEndian.AppendUint64(payload, uint64(c.ExpiresAt))
	if c.getFormat() >= extendedFormat {
		payload = append(payload, c.Family[:]...)
		payload = append(payload, byte(len(c.Label)), byte(len(c.Grants)))
		payload = append(payload, c.Label...)
		for _, grant := range c.Grants {
			payload = binary.BigEndian.AppendUint64(payload, grant.NameHash)
			payload = append(payload, grant.Repo[:]...)
		}
	}
	if c.PushRefs != nil {
		encoded := strings.Join(append(slices.Clip(c.PushRefs), ""), " ")
		payload = append(binary.BigEndian.AppendUint16(payload, uint16(len(encoded))), encoded...)
	}
	return append(payload, c.Subject...)
}

// parsePayload reverses appendPayload. The signature of payload has been verified, so it is well-formed.
func parsePayload(payload []byte, format tokenFormat) Claims {
	claims := Claims{
		Scope:     Scope(payload[0]),
		Access:    Access(payload[1]),
		ID:        model.TokenID(payload[idOffset:repoOffset]),
		Repo:      model.RepoID(payload[repoOffset:expiryOffset]),
		ExpiresAt: int64(binary.BigEndian.Uint64(payload[expiryOffset:])),
	}
	if claims.Scope == NamespaceScope {
		claims.ClusterHash, claims.Repo = binary.BigEndian.Uint64(payload[repoOffset:]), model.RepoID{}
	}
	rest := payload[fixedSize:]
	if format >= extendedFormat {
		claims.Family = model.TokenID(rest)
		labelSize, grantCount := rest[familySize], rest[familySize+1]
		rest = rest[familySize+2:]
		claims.Label = string(rest[:labelSize])
		rest = rest[labelSize:]
		for range grantCount {
			claims.Grants = append(claims.Grants, Grant{NameHash: binary.BigEndian.Uint64(rest), Repo: model.RepoID(rest[8:])})
			rest = rest[grantSize:]
		}
	}
	if format == restrictedFormat {
		end := 2 + binary.BigEndian.Uint16(rest)
		patterns := strings.Split(string(rest[2:end]), " ")
		claims.PushRefs, rest = patterns[:len(patterns)-1], rest[end:]
	}
	claims.Subject = string(rest)
	return claims
}
