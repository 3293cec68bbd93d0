package placement

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func TestRecoveryRecords_FindBan_admitsOnlyMembersAndDisksThatHaveTheRecord(t *testing.T) {
	emptied := plan.Identity{Name: "emptied", StartedAt: 2}
	records := recoveryRecords{{ID: "first", Members: nodeIDs{model.NewNodeID("survivor")}, Emptied: []plan.Identity{emptied}}}
	for name, test := range map[string]struct {
		node      plan.Identity
		storedIDs []string
		isBanned  bool
	}{
		"an old copy of a survivor's disk":      {plan.Identity{Name: "survivor"}, nil, false},
		"a lost disk":                           {plan.Identity{Name: "lost"}, nil, true},
		"a lost disk with its own recovery":     {plan.Identity{Name: "lost"}, []string{"other"}, true},
		"a new disk under a lost name":          {plan.Identity{Name: "lost"}, []string{"first"}, false},
		"the process that ran on a new disk":    {emptied, nil, false},
		"the old disk of that name":             {plan.Identity{Name: "emptied", StartedAt: 3}, nil, true},
		"a node that has joined the lost nodes": {plan.Identity{Name: "unknown"}, nil, true},
	} {
		require.Equal(t, test.isBanned, records.findBan(test.node, test.storedIDs) != nil, name)
	}
}

func TestService_CheckSurvivors_awaitsEveryMemberThatIsNotNamed(t *testing.T) {
	m := createMap(4)
	m.Nodes[0].Removed = true
	s := &Service{Config: Config{Directory: openTestDirectory(t, t.TempDir(), m.Nodes[3].ID)}}
	s.Directory.setMap(m)
	check := func(lost ...model.NodeID) error {
		described := &description{CallerInfo: callerInfo{ClusterID: m.ClusterID}}
		answers := []nodeAnswer{{Node: m.Nodes[1].ID, IsStopped: true}, {Node: m.Nodes[2].ID}, {Node: m.Nodes[3].ID, Description: described}}
		return s.checkSurvivors(&survey{observation: newObservation(m, answers), view: s.getMap(), lossCommand: &lossCommand{lost: lost}})
	}
	require.ErrorContains(t, check(m.Nodes[1].ID), "node "+m.Nodes[2].Name+" did not answer")
	require.ErrorContains(t, check(m.Nodes[2].ID), "node "+m.Nodes[1].Name+" did not answer")
	require.NoError(t, check(m.Nodes[1].ID, m.Nodes[2].ID))

	s.Directory.addRecoveries(recoveryRecords{{ID: "earlier", Lost: []plan.Identity{m.Nodes[1].Identity}}})
	require.NoError(t, check(m.Nodes[2].ID))
	m.Nodes[1].StartedAt++ // It has rejoined on an empty disk.
	require.Error(t, check(m.Nodes[2].ID))
}

func TestService_CheckSurvivorCount_refusesAMapThatLacksASurvivor(t *testing.T) {
	m := createMap(3)
	s := &Service{Config: Config{Directory: openTestDirectory(t, t.TempDir(), m.Nodes[2].ID)}}
	s.Directory.setMap(m)
	described := &description{CallerInfo: callerInfo{ClusterID: m.ClusterID}}
	// The second lost node runs on an empty disk.
	answers := []nodeAnswer{{Node: m.Nodes[0].ID}, {Node: m.Nodes[1].ID, Description: described}, {Node: m.Nodes[2].ID, Description: described}}
	surveyed := &survey{observation: newObservation(m, answers), view: s.getMap(), lossCommand: &lossCommand{lost: nodeIDs{m.Nodes[0].ID, m.Nodes[1].ID}}}
	require.NoError(t, s.checkSurvivorCount(surveyed, 1))
	require.ErrorContains(t, s.checkSurvivorCount(surveyed, 2), "knows 1 of the 2 expected survivors")
}

func TestService_reopensNoShardWithoutItsRecord(t *testing.T) {
	t.Parallel()
	s := startSystemShard(t)[0]
	s.Directory.addRecoveries(recoveryRecords{{ID: "other", Members: s.getMap().ListMembers(), Shards: []model.ShardID{1}}})
	for _, recoveryID := range []string{"", "other"} {
		_, forceErr := s.handleForceRecover(t.Context(), &forceRequest{RecoveryID: recoveryID})
		require.ErrorContains(t, forceErr, "no record of a recovery")
		_, recreateErr := s.handleRecreateReplica(t.Context(), &recreateRequest{RecoveryID: recoveryID})
		require.ErrorContains(t, recreateErr, "no record of a recovery")
	}
}

func TestService_AdoptRecoveries_stopsOnlyForANodeThatItHasNotBanned(t *testing.T) {
	directory := t.TempDir()
	self, peer := plan.Identity{Name: "self"}, plan.Identity{Name: "peer"}
	s := startService(t, self.Name)
	require.NoError(t, s.Close())
	var rejection error
	s = &Service{Config: s.Config, hadDataAtStart: true}
	s.OnRejected, s.Directory = func(err error) { rejection = err }, openTestDirectory(t, directory, model.NewNodeID(self.Name))
	banOfSelf := &nodeRecoveries{Node: peer, Records: recoveryRecords{{ID: "theirs", Members: nodeIDs{model.NewNodeID(peer.Name)}}}}
	require.Error(t, s.adoptRecoveries(banOfSelf))
	require.ErrorIs(t, rejection, ErrBanned)

	rejection = nil
	require.NoError(t, s.storeRecoveries(recoveryRecords{{ID: "ours", Members: nodeIDs{model.NewNodeID(self.Name)}, Shards: []model.ShardID{1}}}))
	require.Equal(t, status.Conflict, status.GetCode(s.adoptRecoveries(banOfSelf)))
	require.NoError(t, rejection)

	reopened := openTestDirectory(t, directory, model.NewNodeID(self.Name))
	require.Equal(t, []string{"ours"}, reopened.getRecoveries().ids)
	require.Equal(t, []uint64{0, 1}, []uint64{reopened.GetShardEpoch(0), reopened.GetShardEpoch(1)})
	require.Equal(t, model.ClusterVersion5, reopened.GetClusterVersion())
}

func TestService_AdoptRecoveries_ignoresAReplacementFromAnAbandonedRecovery(t *testing.T) {
	s := startService(t, "old")
	require.NoError(t, s.Close())
	s = &Service{Config: s.Config, hadDataAtStart: true}
	s.OnRejected = func(err error) { t.Errorf("the cluster in use is banned: %v", err) }
	s.Directory = openTestDirectory(t, t.TempDir(), model.NewNodeID("old"))
	require.NoError(t, s.storeRecoveries(recoveryRecords{{ID: "return", Members: nodeIDs{model.NewNodeID("old"), model.NewNodeID("reused")}}}))
	abandoned := recoveryRecords{{ID: "abandoned", Members: nodeIDs{model.NewNodeID("survivor")}}}
	require.Equal(t, status.Conflict, status.GetCode(s.adoptRecoveries(&nodeRecoveries{Node: plan.Identity{Name: "reused", StartedAt: 2}, Records: abandoned})))
	require.Equal(t, []string{"return"}, s.Directory.getRecoveries().ids)
}

// Two concurrent commands can leave each of two nodes with the only copy of the ban of its former disk.
func TestService_AdoptRecoveries_mergesTheBansOfFormerDisks(t *testing.T) {
	s := startService(t, "self")
	require.NoError(t, s.Close())
	s = &Service{Config: s.Config, hadDataAtStart: true}
	s.OnRejected = func(err error) { t.Errorf("a healthy disk is banned: %v", err) }
	s.Directory = openTestDirectory(t, t.TempDir(), model.NewNodeID("self"))
	peer := plan.Identity{Name: "peer", StartedAt: 2}
	s.Directory.addRecoveries(recoveryRecords{{ID: "ours", Members: nodeIDs{model.NewNodeID(peer.Name)}, Emptied: []plan.Identity{s.Identity}}})

	abandoned := recoveryRecords{{ID: "abandoned", Members: nodeIDs{model.NewNodeID("survivor")}, Emptied: []plan.Identity{peer}}}
	require.Equal(t, status.Conflict, status.GetCode(s.adoptRecoveries(&nodeRecoveries{Node: peer, Records: abandoned})))

	concurrent := recoveryRecords{{ID: "theirs", Members: nodeIDs{model.NewNodeID("self")}, Emptied: []plan.Identity{peer}}}
	require.NoError(t, s.adoptRecoveries(&nodeRecoveries{Node: peer, Records: concurrent}))
	require.Equal(t, []string{"ours", "theirs"}, s.Directory.getRecoveries().ids)
}

func TestService_BanDisks_neverBansTheDiskOfARunningNodeThatRestarts(t *testing.T) {
	t.Parallel()
	services := startSystemShard(t)
	s, holder := services[0], services[1]
	surveyed := s.surveyNodes(t.Context(), nodeIDs{holder.self})
	require.Equal(t, holder.Identity, surveyed.identities[holder.self])
	restarted, formerDisk := holder.Identity, holder.Identity
	restarted.StartedAt, formerDisk.StartedAt = restarted.StartedAt+1, formerDisk.StartedAt+2

	surveyed.identities[holder.self] = restarted // The process that has answered the survey is gone.
	require.Equal(t, status.OutcomeUnknown, status.GetCode(s.banDisks(t.Context(), surveyed, nil)))
	require.Empty(t, s.Directory.getRecoveries().ids)
	require.Empty(t, holder.Directory.getRecoveries().ids)

	surveyed.identities[holder.self] = holder.Identity
	require.NoError(t, s.banDisks(t.Context(), surveyed, nil)) // No barrier reaches the holder.
	records := s.Directory.getRecoveries().records
	require.Nil(t, records.findBan(restarted, holder.Directory.getRecoveries().ids))
	require.NotNil(t, records.findBan(formerDisk, nil))
}

func TestDirectory_keepsItsRecoveriesWithoutThePlacementDirectory(t *testing.T) {
	path := t.TempDir()
	d := openTestDirectory(t, path, 1)
	d.addRecoveries(recoveryRecords{{ID: "first"}})
	require.NoError(t, d.saveMap())
	require.NoError(t, os.RemoveAll(d.rootDirectory))
	require.Equal(t, []string{"first"}, openTestDirectory(t, path, 1).getRecoveries().ids)
}

func TestDirectory_keepsItsRecoveriesIfEitherFileIsDamaged(t *testing.T) {
	path := t.TempDir()
	d := openTestDirectory(t, path, 1)
	d.addRecoveries(recoveryRecords{{ID: "first"}, {ID: "second"}})
	for _, damaged := range []string{d.getCachePath(), d.getRecoveriesPath(), d.getCachePath()} {
		require.NoError(t, d.saveMap())
		require.NoError(t, os.Truncate(damaged, 20))
		d = openTestDirectory(t, path, 1)
		require.Equal(t, []string{"first", "second"}, d.getRecoveries().ids)
	}
}
