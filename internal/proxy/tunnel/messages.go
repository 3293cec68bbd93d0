// Package tunnel carries HTTP requests from `gitfleet proxy` to a node.
//
// The proxy upgrades a connection to the node's client port, and runs gRPC on it. Each bidirectional stream
// carries one request after another, so a small request and its response are one Frame each, and gRPC joins the
// frames of concurrent streams in one write. A tunnel has no credentials: each request has its client's token.
// See journal/design/proxy.md.
package tunnel

import (
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:32768

// Frame is one message of a stream. The first of a request has Request, and the first of a response has Response.
type Frame struct {
	Request  *RequestHead  `msg:"q,omitempty"`
	Response *ResponseHead `msg:"r,omitempty"`
	// Data continues the body.
	Data []byte `msg:"d,omitempty"`
	// IsLast completes the body. A stream that ends before that has failed.
	IsLast bool `msg:"l,omitempty"`
	// IsFlushed is set if the client waits for Data.
	IsFlushed bool `msg:"f,omitempty"`
	// AwaitsRoom is set after the first MaxDataBytes of a response, after MediumResponseBytes more, and after every feedFrameBytes of a
	// feed. The node continues after the proxy has sent an empty frame, so the proxy can limit the responses that may each fill a window.
	AwaitsRoom bool `msg:"w,omitempty"`
	// Offer names the bytes that follow Data. The proxy answers with a frame that may have SkipsOffer. This replaces AwaitsRoom.
	Offer      *PackOffer `msg:"o,omitempty"`
	SkipsOffer bool       `msg:"k,omitempty"`
	// EndsStream accompanies IsLast if the node has not read the whole request.
	EndsStream bool `msg:"e,omitempty"`
	// Attempt is the only field of its frame. The node sends it if no earlier attempt of a push can be applied,
	// and starts it only after the proxy has sent it back.
	Attempt *model.Attempt `msg:"a,omitempty"`
}

// PackOffer identifies a pack, with its framing.
type PackOffer struct {
	Name [32]byte
	Size int64
}

// Field is a header field with a canonical name.
//
//msgp:tuple Field
type Field struct{ Name, Value string }

// RequestHead describes a request.
type RequestHead struct {
	// IsProbe asks only for ResponseHead.Status. With the Method, Target and Fields of a push, it asks for ResponseHead.PushTicket instead.
	IsProbe bool    `msg:"p,omitempty"`
	Method  string  `msg:"m"`
	Target  string  `msg:"t"`
	Host    string  `msg:"h"`
	Fields  []Field `msg:"f"`
	// ContentLength is exact, because the proxy has the whole body.
	ContentLength int64 `msg:"n,omitempty"`
	// RecoveryID is the last forced recovery that the proxy knows. A node that has taken no part in it serves nothing.
	RecoveryID string `msg:"R,omitempty"`
	// EarlierRecoveryIDs are like RecoveryID, which does not imply a concurrent recovery.
	EarlierRecoveryIDs []string `msg:"E,omitempty"`
	// Shard is that of the request's repository, or 0.
	Shard model.ShardID `msg:"s,omitempty"`
	// StartsCommand is set for the first POST of a fetch whose advertisement the proxy has answered.
	StartsCommand bool `msg:"c,omitempty"`
	// HasPackCache allows a Frame.Offer.
	HasPackCache bool `msg:"P,omitempty"`
	// MayBeResent is set for a push and its advertisement if the proxy can receive that push twice.
	MayBeResent bool `msg:"x,omitempty"`
	// UsesStamps asks for the stamps of a direct connection, whose state the proxy keeps instead of the node. For a push,
	// Advertisement is then the last one of its token and repository.
	UsesStamps    bool               `msg:"u,omitempty"`
	Advertisement *PushAdvertisement `msg:"A,omitempty"`
	// ConcurrentStamps has the newest stamp of each tag among the advertisements that the push can follow instead.
	ConcurrentStamps []model.PushStamp `msg:"C,omitempty"`
	// Attempt is the request id of a Git push. If it is nil, the node proposes one.
	Attempt *model.Attempt `msg:"a,omitempty"`
	// PushTicket is that of an earlier probe for this request.
	PushTicket []byte `msg:"T,omitempty"`
	// ResolvesAttempt asks for the outcome of Attempt instead of a push. The body is that of the push.
	// The answer is 200 with its report, or 204 if Attempt is never applied.
	ResolvesAttempt bool `msg:"v,omitempty"`
}

// ResponseHead describes a response.
type ResponseHead struct {
	// IsForeign refuses a request because of its RecoveryID. No other field is set.
	IsForeign  bool    `msg:"F,omitempty"`
	StatusCode int     `msg:"s"`
	Fields     []Field `msg:"f"`
	// RecoveryID is the node's last recovery, unless that is RequestHead.RecoveryID.
	RecoveryID string `msg:"R,omitempty"`
	// IsWithdrawn is set while the node is much slower than its peers, which should get the next requests.
	IsWithdrawn bool `msg:"w,omitempty"`
	// OwnerURL is set if another node owns RequestHead.Shard.
	OwnerURL string `msg:"o,omitempty"`
	// BaseIndex, unless it is 0, is a recent model.Attempt.BaseIndex of that shard.
	BaseIndex uint64      `msg:"b,omitempty"`
	Status    *NodeStatus `msg:"S,omitempty"`
	// Advertisement is set for a push advertisement with RequestHead.UsesStamps.
	Advertisement *PushAdvertisement `msg:"A,omitempty"`
	// PushTicket is empty if the token is invalid or needs none. If the node cannot tell, StatusCode is 503.
	PushTicket []byte `msg:"T,omitempty"`
}

// PushAdvertisement is what a push needs of the advertisement that it follows.
type PushAdvertisement struct {
	Stamp model.PushStamp
	// IsStamped is set if the URL of the advertisement had Stamp.
	IsStamped bool
}

// NodeStatus answers a probe.
type NodeStatus struct {
	ClusterID  string
	ShardCount int
	IsReady    bool
	// IsWithdrawn is like ResponseHead.IsWithdrawn.
	IsWithdrawn bool
	// URL is the node's own, and PeerURLs are those of a few other nodes.
	URL      string
	PeerURLs []string
	// SilentURLs are those of a few members that are not live. If the node is banned, they are the survivors.
	SilentURLs []string
}
