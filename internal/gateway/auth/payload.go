package auth

import (
	"encoding/binary"
	"slices"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/model"
)

// A payload starts with scope, access, token id, repository id and expiry, and ends with the subject.
// A namespace or monitor token has its cluster hash at the start of the repository id.
// From format 2, these are between them: the family, the size of the label, the number of grants, the label and the grants.
// Format 3 continues with the fields of appendRestrictions.
const (
	idOffset            = 2
	repoOffset          = idOffset + len(model.TokenID{})
	expiryOffset        = repoOffset + len(model.RepoID{})
	fixedSize           = expiryOffset + 8
	familySize          = len(model.TokenID{})
	grantSize           = 8 + len(model.RepoID{})
	maxSubjectSize      = 201
	maxExtendedSize     = familySize + 2 + api.MaxTokenLabelBytes + api.MaxReadRepoCount*grantSize
	forkLimitSize       = len(model.TokenID{}) + 4
	maxListsSize        = 4 + api.MaxPushRefsBytes + api.MaxPushRefCount + api.MaxReadNamespacesBytes + api.MaxReadNamespaceCount
	maxRestrictionsSize = 3 + maxForkLimitCount*forkLimitSize + api.MaxPushRepoCount*grantSize + maxListsSize
	maxPayloadSize      = fixedSize + maxExtendedSize + maxRestrictionsSize + maxSubjectSize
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
	case c.PushRefs != nil || c.hasForkLimit() || len(c.PushGrants) > 0 || len(c.ReadNamespaces) > 0,
		c.Scope == MonitorScope || c.Scope == NamespaceScope && !c.Family.IsZero():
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
		payload = appendGrants(payload, c.Grants)
	}
	if c.getFormat() == restrictedFormat {
		payload = c.appendRestrictions(payload)
	}
	return append(payload, c.Subject...)
}

// appendRestrictions appends whether PushRefs is set, the numbers of fork limits and of push grants, and then the
// fork limits, the push grants, PushRefs and ReadNamespaces.
func (c *Claims) appendRestrictions(payload []byte) []byte {
	limits, hasPushRefs := c.ListForkLimits(), byte(0)
	if c.PushRefs != nil {
		hasPushRefs = 1
	}
	payload = append(payload, hasPushRefs, byte(len(limits)), byte(len(c.PushGrants)))
	for _, limit := range limits {
		payload = binary.BigEndian.AppendUint32(append(payload, limit.Token[:]...), limit.MaxForks)
	}
	return appendNames(appendNames(appendGrants(payload, c.PushGrants), c.PushRefs), c.ReadNamespaces)
}

func appendGrants(payload []byte, grants []Grant) []byte {
	for _, grant := range grants {
		payload = append(binary.BigEndian.AppendUint64(payload, grant.NameHash), grant.Repo[:]...)
	}
	return payload
}

// appendNames appends a 16-bit size and names, each of which ends with a space.
func appendNames(payload []byte, names []string) []byte {
	encoded := strings.Join(append(slices.Clip(names), ""), " ")
	return append(binary.BigEndian.AppendUint16(payload, uint16(len(encoded))), encoded...)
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
	if claims.Scope != RepositoryScope {
		claims.ClusterHash, claims.Repo = binary.BigEndian.Uint64(payload[repoOffset:]), model.RepoID{}
	}
	rest := payload[fixedSize:]
	if format >= extendedFormat {
		claims.Family = model.TokenID(rest)
		labelSize, grantCount := rest[familySize], rest[familySize+1]
		rest = rest[familySize+2:]
		claims.Label = string(rest[:labelSize])
		claims.Grants, rest = parseGrants(rest[labelSize:], grantCount)
	}
	if format == restrictedFormat {
		rest = claims.parseRestrictions(rest)
	}
	claims.Subject = string(rest)
	return claims
}

func (c *Claims) parseRestrictions(data []byte) (rest []byte) {
	hasPushRefs, limitCount, grantCount, rest := data[0] != 0, data[1], data[2], data[3:]
	for range limitCount {
		c.addForkLimit(model.ForkCountLimit{Token: model.TokenID(rest), MaxForks: binary.BigEndian.Uint32(rest[len(model.TokenID{}):])})
		rest = rest[forkLimitSize:]
	}
	c.PushGrants, rest = parseGrants(rest, grantCount)
	if c.PushRefs, rest = parseNames(rest); hasPushRefs && c.PushRefs == nil {
		c.PushRefs = []string{}
	}
	c.ReadNamespaces, rest = parseNames(rest)
	return rest
}

func parseGrants(data []byte, count byte) (grants []Grant, rest []byte) {
	for range count {
		grants = append(grants, Grant{NameHash: binary.BigEndian.Uint64(data), Repo: model.RepoID(data[8:])})
		data = data[grantSize:]
	}
	return grants, data
}

func parseNames(data []byte) (names []string, rest []byte) {
	end := 2 + binary.BigEndian.Uint16(data)
	if end > 2 {
		names = strings.Split(string(data[2:end-1]), " ")
	}
	return names, data[end:]
}
