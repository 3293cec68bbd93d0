package proxy

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/proxy/tunnel"
)

func isAdmitted(log *pushLog, key clientKey, commands string) bool {
	_, isAdmitted := log.addPush(key, &spool{memory: []byte(commands)})
	return isAdmitted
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
	actual, _ := log.addPush(1, &spool{memory: []byte("commands")})
	require.Same(t, expected, actual)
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
