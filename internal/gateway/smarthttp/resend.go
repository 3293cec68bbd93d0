package smarthttp

import (
	"net/http"
	"strings"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/shard/shardapi"
)

// When a reused connection closes before any byte of the response, git and JGit silently send the POST of a push
// again on a new one. An HTTP proxy may resend it on any. The owner does not apply both: see package pushdedup.
// This file carries the stamp of a push.

// stampPrefix starts the path segment of a stamp. No repository name has it.
const stampPrefix = "/~"

// Connection remembers the last push advertisement of one client connection.
type Connection struct {
	name, authorization string
	stamp               model.PushStamp
	// isStamped is set if the URL of the advertisement had stamp.
	isStamped bool
}

func (c *Connection) setAdvertisement(request *Request, stamp model.PushStamp) {
	if c != nil {
		*c = Connection{request.Name, request.authorization, stamp, !request.stamp.IsZero()}
	}
}

// rememberAdvertisement leaves stamp with the connection of r, or with `gitfleet proxy`.
func (r *Request) rememberAdvertisement(stamp model.PushStamp) {
	if r.Tunnel != nil && r.Tunnel.Head.UsesStamps {
		r.Tunnel.SetAdvertisement(tunnel.PushAdvertisement{Stamp: stamp, IsStamped: !r.stamp.IsZero()})
	}
	r.Connection.setAdvertisement(r, stamp)
}

// takeStamp returns the stamp of the advertisement that push follows on c, or none.
func (c *Connection) takeStamp(push *Request) (stamp model.PushStamp, isStamped bool) {
	if c == nil || c.name != push.Name || c.authorization != push.authorization {
		return stamp, false
	}
	stamp, isStamped = c.stamp, c.isStamped
	if push.Input.Size != int64(len(pktline.FlushPacket)) { // A probe precedes a chunked push.
		*c = Connection{}
	}
	return stamp, isStamped
}

// cutStamp removes a stamp from the end of repositoryPath. A malformed one remains, and makes the name invalid.
func cutStamp(repositoryPath string) (rest string, stamp model.PushStamp) {
	if index := strings.LastIndex(repositoryPath, stampPrefix); index >= 0 {
		if stamp, isValid := model.ParsePushStamp(repositoryPath[index+len(stampPrefix):]); isValid {
			return repositoryPath[:index], stamp
		}
	}
	return repositoryPath, model.PushStamp{}
}

// FormatStampPath returns what stamp appends to the URL of its repository.
func FormatStampPath(stamp model.PushStamp) string { return stampPrefix + stamp.String() }

// FindStamp returns the stamp in the path of a push or of its advertisement.
func FindStamp(path string) model.PushStamp {
	_, stamp := cutStamp(strings.TrimSuffix(strings.TrimSuffix(path, "/info/refs"), "/"+protocol.ReceivePackService))
	return stamp
}

func (r *Request) redirectToStamp(stamp model.PushStamp, response *Response) {
	location := r.RedirectBase + "/" + r.Name + ".git" + FormatStampPath(stamp) + "/info/refs?service=" + protocol.ReceivePackService
	response.Send(Header{StatusCode: http.StatusFound, ContentType: "text/plain", Fields: []Field{{"Location", location}}}, nil)
}

// ClassifyPush must precede Serve. It decides whether r may be a later transmission of a push.
func (r *Request) ClassifyPush() {
	if r.Operation != Push || r.authorization == "" || r.isSentOnce() {
		return
	}
	if r.Tunnel != nil && r.Tunnel.Head.Advertisement != nil {
		r.connectionStamp, r.isConnectionStamped = r.Tunnel.Head.Advertisement.Stamp, r.Tunnel.Head.Advertisement.IsStamped
	} else if !r.isForwarded {
		r.connectionStamp, r.isConnectionStamped = r.Connection.takeStamp(r)
	}
	r.mayBeResent = r.isForwarded || r.AcceptsPushResult && r.connectionStamp.IsZero()
}

// MayBeResent implements gitservice.Delivery.
func (r *Request) MayBeResent() bool { return r.mayBeResent }

// IdentifyPush implements gitservice.Delivery.
func (r *Request) IdentifyPush(commands *protocol.PushRequest, push *shardapi.PushRequest) {
	push.Stamp, push.ConnectionStamp, push.MayBeResent = r.stamp, r.connectionStamp, r.mayBeResent
	push.IsBare = !r.mayBeResent && r.connectionStamp.IsZero()
	r.decodeEcho(commands, push)
	// Git reads the options of its landings even if encodeEcho has omitted their capability.
	commands.ReportsOptions = commands.ReportsOptions || r.hasOmittedStatusV2(commands)
}
