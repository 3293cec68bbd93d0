package placement

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"gitfleet/api"
	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// SetKeyWatcher makes keys follow the retirements of the map, and makes the node report its keys. It follows OpenClock and precedes Start.
func (d *Directory) SetKeyWatcher(keys *keyring.Watcher) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.keys = keys
	keys.SetClock(d.clock.GetEarliest)
	keys.SetRetirements(d.view.Load().Retirements)
}

func (d *Directory) describeKeys() (described nodeKeys) {
	if d.keys == nil {
		return described
	}
	keys, fileError := d.keys.GetKeyring()
	described = nodeKeys{Lists: map[string]keyList{}, FileError: fileError}
	for _, kind := range keyring.Kinds {
		list := keyList{IDs: keys.ListIDs(kind)}
		for _, key := range keys[kind] {
			list.OverlapSeconds = append(list.OverlapSeconds, key.OverlapSeconds)
		}
		described.Lists[kind] = list
	}
	return described
}

func (d *Directory) mayRefuseValidTokens() bool {
	return d.keys != nil && d.keys.MayRefuseValidTokens()
}

// recordConnectivity passes the outcome of a node round to the key watcher.
func (s *Service) recordConnectivity(hasReceivedMap, isCutOff bool) {
	keys := s.Directory.keys
	if keys == nil {
		return
	}
	hasSecretMismatch := s.Network.TakeSecretMismatch()
	switch {
	case hasReceivedMap:
		keys.RecordConnectivity(keyring.Connected)
	case isCutOff && hasSecretMismatch:
		keys.RecordConnectivity(keyring.SecretMismatch)
	case isCutOff:
		keys.RecordConnectivity(keyring.Disconnected)
	}
}

func (l keyList) getNewestID() string {
	if len(l.IDs) == 0 {
		return ""
	}
	return l.IDs[len(l.IDs)-1]
}

// computeRetirements returns the retirements that current lacks, or in which a newer rotation shortens the overlap.
// now is zero if the time is unknown.
func computeRetirements(current *plan.Map, reports map[model.NodeID]*report, now time.Time) keyring.Retirements {
	var added keyring.Retirements
	retireKey := func(id string, expiresAt int64) {
		if stored, isRetired := current.Retirements[id]; !isRetired || expiresAt < stored {
			slog.Info("retiring a key", "key", id, "overlap_seconds", max(expiresAt-now.UnixMilli(), 0)/1000)
			added = plan.MergeRetirements(added, keyring.Retirements{id: expiresAt})
		}
	}
	for _, received := range reports {
		for id, expiresAt := range received.Retirements {
			retireKey(id, expiresAt)
		}
	}
	for _, kind := range keyring.Kinds {
		for id, overlapSeconds := range findReplacedKeys(current, reports, kind) {
			var expiresAt int64 // Without an overlap, no node's clock matters.
			if overlapSeconds > 0 && now.IsZero() {
				continue // A later round retires the key.
			} else if overlapSeconds > 0 {
				expiresAt = now.UnixMilli() + 1000*overlapSeconds
			}
			retireKey(id, expiresAt)
		}
	}
	return added
}

// findReplacedKeys maps the older keys of kind to the shortest overlap of a later key, if every member has reported
// the same newest one. A dead or removed node is not awaited, because it must not keep a leaked key valid.
func findReplacedKeys(current *plan.Map, reports map[model.NodeID]*report, kind string) map[string]int64 {
	overlapSeconds := map[string]int64{}
	var newestID string
	for _, node := range current.Nodes {
		received := reports[node.ID]
		if node.Removed || node.Liveness == plan.Dead && (received == nil || received.IsFaulty) {
			continue
		}
		if received == nil {
			return nil
		}
		list := received.CallerInfo.Keys.Lists[kind]
		_, isRetired := current.Retirements[list.getNewestID()]
		if isRetired || len(list.IDs) == 0 || newestID != "" && list.getNewestID() != newestID {
			return nil
		}
		newestID = list.getNewestID()
		for index, id := range list.IDs {
			if id != newestID {
				overlapSeconds[id] = max(overlapSeconds[id], slices.Min(list.OverlapSeconds[index+1:]))
			}
		}
	}
	return overlapSeconds
}

// expireUnrecordedKeys is for a new or recovered map, in which an earlier rotation may be unknown. If none of descriptions
// has the retirement of a key that all have replaced, its overlap may have ended, so the older keys of that kind expire at once.
func expireUnrecordedKeys(descriptions []*description) (expired keyring.Retirements) {
	var known keyring.Retirements
	for _, described := range descriptions {
		known = plan.MergeRetirements(known, described.Retirements)
	}
	for _, kind := range keyring.Kinds {
		replaced := listReplacedKeys(descriptions, kind)
		if slices.ContainsFunc(replaced, func(id string) bool { _, isRetired := known[id]; return !isRetired }) {
			for _, id := range replaced {
				expired = plan.MergeRetirements(expired, keyring.Retirements{id: 0})
			}
		}
	}
	return expired
}

// listReplacedKeys returns the keys of kind that are older than the newest one which all of descriptions have.
func listReplacedKeys(descriptions []*description, kind string) (replaced []string) {
	holderCounts := map[string]int{}
	for _, described := range descriptions {
		for _, id := range described.CallerInfo.Keys.Lists[kind].IDs {
			holderCounts[id]++
		}
	}
	for _, described := range descriptions {
		ids := described.CallerInfo.Keys.Lists[kind].IDs
		for index, id := range slices.Backward(ids) {
			if holderCounts[id] == len(descriptions) {
				replaced = append(replaced, ids[:index]...)
				break
			}
		}
	}
	return replaced
}

// prepareEpoch precedes a recovery of the system shard, after which the placement leader would begin a forgotten overlap again.
func (s *Service) prepareEpoch(ctx context.Context, m *plan.Map) *epochRequest {
	descriptions := []*description{s.describeNode()}
	if expireUnrecordedKeys(descriptions) == nil {
		return &epochRequest{}
	}
	var members []model.NodeID
	for _, node := range m.Nodes {
		if !node.Removed {
			members = append(members, node.ID)
		}
	}
	for _, answer := range s.queryNodes(ctx, m, members) {
		if answer.Description != nil && answer.Description.CallerInfo.ClusterID == m.ClusterID {
			descriptions = append(descriptions, answer.Description)
		}
	}
	return &epochRequest{Retirements: expireUnrecordedKeys(descriptions)}
}

// summarizeKeys describes the keys that the responding nodes hold.
func summarizeKeys(m *plan.Map, observed *observation) []api.Key {
	keys := []api.Key{}
	for _, kind := range keyring.Kinds {
		for _, node := range m.Nodes {
			for _, id := range observed.keys[node.ID].Lists[kind].IDs {
				if !slices.ContainsFunc(keys, func(key api.Key) bool { return key.ID == id }) {
					keys = append(keys, summarizeKey(m, observed, kind, id))
				}
			}
		}
	}
	return keys
}

func summarizeKey(m *plan.Map, observed *observation, kind, id string) api.Key {
	key := api.Key{Kind: kind, ID: id, State: api.KeyPending, MissingNodes: []string{}}
	for _, node := range m.Nodes {
		ids := observed.keys[node.ID].Lists[kind].IDs
		if keyring.FindActiveID(ids, observed.retirements) == id {
			key.State = api.KeyActive
		}
	}
	if expiresAt, isRetired := observed.retirements[id]; isRetired {
		key.State = api.KeyExpired
		if observed.now < expiresAt {
			key.State, key.ExpiresAt = api.KeyExpiring, new(time.UnixMilli(expiresAt).UTC())
		}
		return key
	}
	for _, node := range m.Nodes {
		ids := observed.keys[node.ID].Lists[kind].IDs
		// The keys of a node that did not answer are unknown, which matters only while a rotation waits for it.
		isAwaited := key.State == api.KeyPending && node.Liveness != plan.Dead
		if !node.Removed && !slices.Contains(ids, id) && (len(ids) > 0 || isAwaited) {
			key.MissingNodes = append(key.MissingNodes, node.Name)
		}
	}
	slices.Sort(key.MissingNodes)
	return key
}
