package catalog

import (
	"slices"
	"time"

	"gitfleet/internal/model"
)

// A Pusher or ForwardedLanding outlasts its last step by at least pusherRetention. Its expiry row moves once per pusherExpiryInterval.
const pusherRetention, pusherExpiryInterval = 24 * time.Hour, time.Hour

// forwardedLandingBytes covers the key, the fields and the expiry row of a ForwardedLanding.
const forwardedLandingBytes = 128

func makePusherKey(step *model.PushStep) string {
	return pusherTable + string(step.Token[:]) + step.Name
}

// GetPusher returns what the logged steps with the name and token of step show about the repository of step.
func (c *Catalog) GetPusher(step *model.PushStep) Pusher {
	pusher := Pusher{Epoch: step.Epoch, Repo: step.Repo}
	stored := getRow[Pusher](&c.overlay, makePusherKey(step))
	if stored == nil {
		return pusher
	}
	if stored.Epoch == step.Epoch && stored.Repo == step.Repo {
		return *stored
	}
	pusher.ExpiresAt, pusher.OtherPushExpiresAt = stored.ExpiresAt, stored.OtherPushExpiresAt
	if stored.HasPush && stored.Repo != step.Repo {
		pusher.OtherPushExpiresAt = stored.ExpiresAt
	}
	if stored.HasPush {
		pusher.Tag, pusher.TagSeq = stored.Tag.Invert(), step.Seq
	} else if stored.OtherPushExpiresAt != 0 {
		pusher.Tag, pusher.TagSeq = stored.Tag, step.Seq
	}
	return pusher
}

func (c *Catalog) recordPushSteps(command *Command) {
	for index := range command.PushSteps {
		c.recordPushStep(&command.PushSteps[index], command.Time)
		if slices.Contains(command.ForwardedLandings, index) {
			c.recordForwardedLanding(&command.PushSteps[index], command.Time)
		}
	}
}

func (c *Catalog) recordPushStep(step *model.PushStep, now int64) {
	key, pusher := makePusherKey(step), c.GetPusher(step)
	if step.UpdatesHash != 0 && !step.IsRejected {
		pusher.HasPush, pusher.LastPushSeq = true, max(pusher.LastPushSeq, step.Seq)
	} else if step.Tag != model.NoTag && step.TagSeq >= pusher.TagSeq {
		pusher.Tag, pusher.TagSeq = step.Tag, step.TagSeq
	}
	if pusher.OtherPushExpiresAt <= now {
		pusher.OtherPushExpiresAt = 0
	}
	pusher.ExpiresAt = c.extendPusherExpiry(key, pusher.ExpiresAt, now)
	c.putRow(key, &pusher)
}

// extendPusherExpiry returns the new expiry of the row key. expiresAt is the current one, or 0 for a new row.
func (c *Catalog) extendPusherExpiry(key string, expiresAt, now int64) int64 {
	if minExpiresAt := now + pusherRetention.Milliseconds(); expiresAt < minExpiresAt {
		c.cancelExpiry(expiresAt, key)
		expiresAt = minExpiresAt + pusherExpiryInterval.Milliseconds()
		c.scheduleExpiry(expiresAt, key)
	}
	return expiresAt
}

func makeForwardedLandingKey(step *model.PushStep) string {
	return appendNumber(makeRepoKey(forwardedLandingTable, step.Repo)+string(step.Token[:]), step.UpdatesHash)
}

// GetForwardedLanding returns the last landing with the repository, token and updates of step, or nil.
func (c *Catalog) GetForwardedLanding(step *model.PushStep) *ForwardedLanding {
	return getRow[ForwardedLanding](&c.overlay, makeForwardedLandingKey(step))
}

func (c *Catalog) recordForwardedLanding(step *model.PushStep, now int64) {
	key, landing := makeForwardedLandingKey(step), ForwardedLanding{Epoch: step.Epoch, AppliedAfterSeq: step.AppliedAfterSeq, IsRejected: step.IsRejected}
	if previous := c.GetForwardedLanding(step); previous != nil {
		if step.IsRejected && !previous.IsRejected && previous.Epoch == step.Epoch {
			landing = *previous
		}
		landing.ExpiresAt = previous.ExpiresAt
	} else if step.Token.Shard() != model.SystemShard { // No quota bounds the repositories of the admin token or a namespace token either.
		c.addTokenUsage(landingUsageTable, step.Token, forwardedLandingBytes)
	}
	landing.ExpiresAt = c.extendPusherExpiry(key, landing.ExpiresAt, now)
	c.putRow(key, &landing)
}

func (c *Catalog) removeForwardedLanding(key string) {
	token := model.TokenID([]byte(key[len(forwardedLandingTable)+len(model.RepoID{}):]))
	c.addTokenUsage(landingUsageTable, token, -forwardedLandingBytes)
	c.removeRow(key)
}

// GetLandingUsage returns the bytes of the ForwardedLanding rows of token, or 0 unless it is a repository token.
func (c *Catalog) GetLandingUsage(token model.TokenID) int64 {
	return c.getTokenUsage(landingUsageTable, token)
}
