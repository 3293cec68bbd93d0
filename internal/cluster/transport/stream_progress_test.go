package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallDetector_RecordPoll_failsOnlyIfBytesStayInTransit(t *testing.T) {
	for name, testCase := range map[string]struct {
		local, remote streamCounts
		bytesPerPoll  uint64
		isStalled     bool
	}{
		"slow handler":         {},
		"slow request reader":  {local: streamCounts{SentBytes: 100}, remote: streamCounts{HasUnreadBytes: true}},
		"slow response reader": {local: streamCounts{HasUnreadBytes: true}, remote: streamCounts{SentBytes: 100}},
		"unread before close":  {local: streamCounts{SentBytes: 100, HasUnreadBytes: true}, remote: streamCounts{IsClosed: true}},
		"slow link":            {remote: streamCounts{SentBytes: 100}, bytesPerPoll: 1},
		"lost request":         {local: streamCounts{SentBytes: 100}, isStalled: true},
		"lost response":        {remote: streamCounts{SentBytes: 100}, isStalled: true},
		"lost close":           {remote: streamCounts{IsClosed: true}, isStalled: true},
	} {
		detector, hasFailed := stallDetector{}, false
		for range 2 * maxStalledPollCount {
			testCase.local.ReceivedBytes += testCase.bytesPerPoll
			hasFailed = detector.recordPoll(testCase.local, testCase.remote) || hasFailed
		}
		require.Equal(t, testCase.isStalled, hasFailed, name)
	}
}

// journal/design/node-health.md documents the timeout.
func TestStallDetector_RecordPoll_failsAfter9Seconds(t *testing.T) {
	var detector stallDetector
	elapsed := faultPollInterval
	for !detector.recordPoll(streamCounts{ReceivedBytes: 1}, streamCounts{SentBytes: 100}) && elapsed < time.Minute {
		elapsed += faultPollInterval
	}
	require.Equal(t, 9*time.Second, elapsed)
}
