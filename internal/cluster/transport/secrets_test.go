package transport_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
)

func setSecrets(t *testing.T, network *transport.Network, names ...string) {
	var secrets [][]byte
	for _, name := range names {
		secrets = append(secrets, []byte(t.Name()+name))
	}
	require.NoError(t, network.SetSecrets(secrets))
}

func requestEmptyStream(t *testing.T, client *transport.Network) error {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "/empty", nil)
	require.NoError(t, err)
	response, err := client.DoHTTP(2, request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func startPairWithOldSecret(t *testing.T) (client, server *transport.Network) {
	_, client, server = startPair(t)
	setSecrets(t, client, "old")
	setSecrets(t, server, "old")
	server.HandleHTTP("/empty", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	return client, server
}

func TestSetSecrets_connectsNodesThatShareAnySecret(t *testing.T) {
	for _, secrets := range [][2][]string{{{"a"}, {"a", "b"}}, {{"a", "b"}, {"b"}}, {{"a", "b"}, {"c", "b"}}} {
		_, client, server := startPair(t)
		setSecrets(t, client, secrets[0]...)
		setSecrets(t, server, secrets[1]...)
		require.NoError(t, callEcho(t, client.Peer(2)))
	}
	for _, secrets := range [][2][]string{{{"a", "b"}, {"c", "d"}}, {{}, {}}} {
		_, client, server := startPair(t)
		setSecrets(t, client, secrets[0]...)
		setSecrets(t, server, secrets[1]...)
		require.ErrorContains(t, callEcho(t, client.Peer(2)), "no valid secret in common")
	}
}

func TestSetSecrets_keepsTheConnectionOfAPeerWithTheNewSecret(t *testing.T) {
	client, server := startPairWithOldSecret(t)
	for _, secrets := range [][]string{{"old"}, {"old", "new"}, {"new"}} {
		for _, network := range []*transport.Network{server, client} {
			setSecrets(t, network, secrets...)
			require.NoError(t, requestEmptyStream(t, client))
			counts := client.GetHandshakeCounts()
			for range 200 {
				require.NoError(t, callEcho(t, client.Peer(2)))
			}
			require.Equal(t, counts, client.GetHandshakeCounts())
		}
	}
}

func TestSetSecrets_disconnectsAPeerWithOnlyTheOldSecret(t *testing.T) {
	client, server := startPairWithOldSecret(t)
	require.NoError(t, requestEmptyStream(t, client))
	result, ended := startBlockedCall(context.WithoutCancel(t.Context()), client, server)
	setSecrets(t, server, "new")
	require.ErrorContains(t, <-result, "connection closed")
	<-ended
	require.Error(t, callEcho(t, client.Peer(2)))
	require.Error(t, requestEmptyStream(t, client))
}
