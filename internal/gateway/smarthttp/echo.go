package smarthttp

import (
	"strconv"
	"strings"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// A client echoes only those capabilities that its advertisement has offered. For a client that posts to the first
// URL after a redirect, they are all that remains of the stamp. This file encodes and decodes them:
//
//	                        Git 2.29 or later           Other clients
//	The push has a stamp    lacks report-status-v2      has agent
//	Its tag is offered      has agent                   no tag

// echoesTag reports whether userAgent names git 2.29 or later.
func echoesTag(userAgent string) bool {
	version, isGit := strings.CutPrefix(userAgent, "git/")
	majorText, rest, _ := strings.Cut(version, ".")
	minorText, _, _ := strings.Cut(rest, ".")
	if !isGit {
		return false
	}
	major, _ := strconv.Atoi(majorText) // Both are 0 after an error.
	minor, _ := strconv.Atoi(minorText)
	return major > 2 || major == 2 && minor >= 29
}

// encodeEcho sets the options that describe the stamp of r.
func (r *Request) encodeEcho(options *protocol.ReceivePackOptions) {
	switch isStamped := !r.stamp.IsZero(); {
	case !echoesTag(r.userAgent):
		options.NamesAgent = isStamped
	case isStamped:
		options.OmitsStatusV2, options.NamesAgent = true, r.stamp.GetTag() == model.TagOffered
	}
}

// hasOmittedStatusV2 reports whether commands comes from git, and follows an advertisement without ReportStatusV2.
func (r *Request) hasOmittedStatusV2(commands *protocol.PushRequest) bool {
	return commands.NamesFormat && !commands.ReportsOptions && echoesTag(r.userAgent)
}

func decodeTag(isOffered bool) model.AdvertisementTag {
	if isOffered {
		return model.TagOffered
	}
	return model.TagOmitted
}

// decodeEcho sets the fields of push that commands shows. If it contradicts the advertisement on the connection of r,
// a proxy shares that connection between clients, and push counts as resent.
func (r *Request) decodeEcho(commands *protocol.PushRequest, push *shardapi.PushRequest) {
	if !r.stamp.IsZero() || !r.mayBeResent && !r.isConnectionStamped {
		return
	}
	if !echoesTag(r.userAgent) {
		push.IgnoresRedirect = commands.NamesAgent
	} else if r.hasOmittedStatusV2(commands) {
		push.IgnoresRedirect, push.Tag = true, decodeTag(commands.NamesAgent)
	}
	if push.IgnoresRedirect && !r.mayBeResent && r.Tunnel != nil {
		push.ConnectionStamp = selectStamp(r.connectionStamp, r.Tunnel.Head.ConcurrentStamps, push.Tag)
	}
	if !push.IgnoresRedirect && r.AcceptsPushResult || !push.ConnectionStamp.MatchesTag(push.Tag) {
		push.ConnectionStamp, push.MayBeResent = model.PushStamp{}, true
	}
}

// selectStamp returns the newest of lastStamp and concurrentStamps that matches tag, or lastStamp if none does.
// `gitfleet proxy` cannot tell which of a token's concurrent advertisements a push follows.
func selectStamp(lastStamp model.PushStamp, concurrentStamps []model.PushStamp, tag model.AdvertisementTag) model.PushStamp {
	selected := lastStamp
	for _, stamp := range concurrentStamps {
		if stamp.MatchesTag(tag) && (!selected.MatchesTag(tag) || stamp.Seq > selected.Seq) {
			selected = stamp
		}
	}
	return selected
}
