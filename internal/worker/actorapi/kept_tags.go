package actorapi

import (
	"gitfleet/internal/cluster/transport"
)

//go:generate go tool msgp -io=false -tests=false

// MeasureKeptTags measures the tags that Repo does not inherit, and that its restricted ancestors have with the same value.
// It reads no other field of its request.
var MeasureKeptTags = transport.NewMethod[ListRefsRequest, KeptTagsResponse](72).WithTimeout(transport.WorkTimeout)

// KeptTagsResponse has the size of tags as the quota counts it.
type KeptTagsResponse struct{ RefBytes int64 }
