package proxy

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
)

func TestPushLog_refusesACopy(t *testing.T) {
	log, push := newPushLog(), &spool{memory: []byte("commands")}
	require.False(t, log.addPush(1, push), "the advertisement preceded a restart")
	log.addAdvertisement(1)
	require.True(t, log.addPush(1, push))
	log.addAdvertisement(2)
	require.False(t, log.addPush(1, push))
	log.addAdvertisement(1) // This is another command of the token.
	knownbug.ExpectFailure(t, "a push can be applied twice through gitfleet proxy behind an HTTP proxy without a header", func(t require.TestingT) {
		require.False(t, log.addPush(1, push))
	})
}

func TestPushLog_keepsAnAdvertisementDuringManyOtherPushes(t *testing.T) {
	log, push := newPushLog(), &spool{memory: []byte("commands")}
	log.addAdvertisement(1)
	for index := range maxPushLogLength {
		log.addAdvertisement(2)
		require.True(t, log.addPush(2, &spool{memory: []byte("commands " + strconv.Itoa(index))}))
	}
	require.True(t, log.addPush(1, push))
}
