package proxy

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
)

func isAdmitted(log *pushLog, key clientKey, commands string) bool {
	return log.addPush(key, &spool{memory: []byte(commands)}, new(tunnel.RequestHead))
}

func TestPushLog_refusesACopy(t *testing.T) {
	log := newPushLog()
	require.False(t, isAdmitted(log, 1, "commands"), "the advertisement preceded a restart")
	log.addAdvertisement(1, nil)
	require.True(t, isAdmitted(log, 1, "commands"))
	log.addAdvertisement(2, nil)
	require.False(t, isAdmitted(log, 1, "commands"))

	expected := &tunnel.PushAdvertisement{IsStamped: true}
	log.addAdvertisement(1, expected) // This is another command of the token, so the cluster decides.
	var head tunnel.RequestHead
	require.True(t, log.addPush(1, &spool{memory: []byte("commands")}, &head))
	require.Same(t, expected, head.Advertisement)
}

func TestPushLog_keepsEarlierStampsOnlyForRunningCommands(t *testing.T) {
	log := newPushLog()
	addStamp := func(seq uint64, tag model.AdvertisementTag) model.PushStamp {
		stamp := model.NewPushStamp(model.RepoID{}, seq, tag)
		log.addAdvertisement(1, &tunnel.PushAdvertisement{Stamp: stamp, IsStamped: true})
		return stamp
	}
	listStamps := func(commands string) []model.PushStamp {
		var head tunnel.RequestHead
		require.True(t, log.addPush(1, &spool{memory: []byte(commands)}, &head))
		return head.ConcurrentStamps
	}
	addStamp(1, model.TagOffered)
	expected := []model.PushStamp{addStamp(2, model.TagOffered), addStamp(4, model.TagOmitted)}
	addStamp(3, model.TagOmitted) // Its client has followed the redirect late.
	for index := range 4 {
		require.Equal(t, expected, listStamps("commands "+strconv.Itoa(index)))
	}
	expected = []model.PushStamp{addStamp(5, model.TagOmitted)}
	require.Equal(t, expected, listStamps("commands"))
}

func TestAdvertisedPushes_addStamp_dropsTheStampsOfALostHistory(t *testing.T) {
	var entry advertisedPushes
	start, expected := time.Now(), model.NewPushStamp(model.RepoID{}, 1, model.TagOffered)
	entry.addStamp(model.NewPushStamp(model.RepoID{}, 8, model.TagOffered), start)
	entry.addStamp(model.NewPushStamp(model.RepoID{}, 9, model.TagOmitted), start)
	entry.addStamp(expected, start.Add(maxStampReordering))
	entry.addStamp(expected, start.Add(maxStampReordering+time.Second))
	require.Equal(t, []model.PushStamp{expected}, entry.stamps)
}

func TestPushLog_keepsAnAdvertisementDuringManyOtherPushes(t *testing.T) {
	log := newPushLog()
	log.addAdvertisement(1, nil)
	for index := range maxPushLogLength {
		log.addAdvertisement(2, nil)
		require.True(t, isAdmitted(log, 2, "commands "+strconv.Itoa(index)))
	}
	require.True(t, isAdmitted(log, 1, "commands"))
}
