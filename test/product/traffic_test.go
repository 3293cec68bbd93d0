package product

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// sendPush posts one update of the branch topic, followed by pack.
func sendPush(node *testcluster.Node, name, oldID, newID, pack string) *testcluster.Response {
	commands := pktline.AppendFlush(pktline.AppendLine(nil, oldID, " ", newID, " refs/heads/topic\x00report-status"))
	return node.Send("POST", "/"+name+".git/git-receive-pack", string(commands)+pack)
}

func TestTraffic_countsEachRequestOnceAndRejectedPushes(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1}) // All repositories share one window.
	node, zeroID := f.Nodes[0], strings.Repeat("0", 40)
	_, tip := f.createWithReadme("team/committed")
	for _, name := range []string{"team/pushed", "team/read", "team/monitored"} {
		node.CreateRepository(name)
	}
	const requestRate = 1.0 / 5
	roundCount, rates := 0, map[string]float64{}
	var traffic api.Traffic
	testcluster.WaitUntil(t, func() error {
		roundCount++
		require.Contains(t, string(sendPush(node, "team/pushed", tip, zeroID, "").Body), "ng refs/heads/topic")
		node.Call("GET", "/v1/repos/team/read/refs", nil, nil)
		tip = f.createCommit("team/committed", newCommitRequest("main", tip, "counter", fmt.Sprint(roundCount)))
		for _, path := range []string{"", "/placement", "/refs"} {
			f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/monitored"+path, nil, api.MonitorHeader, "1")
		}
		traffic = decodeJSON[api.Traffic](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/cluster/traffic", nil))
		for _, repository := range traffic.HotRepos {
			rates[repository.Name] = repository.RequestsPerSecond
		}
		if rates["team/read"] < 2.5*requestRate {
			return fmt.Errorf("the rates are %v: expected three rounds in a window", rates)
		}
		return nil
	})
	require.InDelta(t, rates["team/read"], rates["team/pushed"], 1.5*requestRate)
	require.InDelta(t, rates["team/read"], rates["team/committed"], 1.5*requestRate)
	require.NotContains(t, rates, "team/monitored")
	require.LessOrEqual(t, traffic.Nodes[0].Operations["content"].RequestCount, uint64(2*roundCount+1))

	require.NotContains(t, string(sendPush(node, "team/pushed", zeroID, tip, strings.Repeat("not a pack", 5)).Body), "unpack ok")
	require.EqualValues(t, 1, node.ReadMetric(`gitfleet_push_rejections_total{reason="pack"}`))
	require.EqualValues(t, roundCount, node.ReadMetric(`gitfleet_push_rejections_total{reason="stale"}`))
	require.EqualValues(t, model.FindShard("team/read", 8), node.GetPlacement("team/read").Shard)
}

func TestListRepositories_selectsPrefixWithinNamespaceOfToken(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	for _, name := range []string{"team/app", "team/application", "team/base", "teams/app"} {
		f.Nodes[0].CreateRepository(name)
	}
	listNames := func(token, query string) (names []string) {
		for _, repository := range decodeJSON[api.RepositoryList](t, f.requireStatus(200, token, "GET", "/v1/repos?"+query, nil)).Repos {
			names = append(names, repository.Name)
		}
		return names
	}
	token := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessRead}).Token
	require.Len(t, listNames(f.AdminToken, "prefix=team"), 4)
	require.Equal(t, []string{"team/app", "team/application", "team/base"}, listNames(token, "prefix=team"))
	require.Equal(t, []string{"team/app", "team/application"}, listNames(token, "prefix=team/app"))
	require.Equal(t, []string{"team/application"}, listNames(token, "prefix=team/app&cursor="+api.CursorPrefix+"team/app"))
	require.Empty(t, listNames(f.AdminToken, "prefix=%FF%00"))
	f.requireStatus(400, token, "GET", "/v1/repos?prefix=teams/", nil)
}

func TestClientTLS_healthCheckOfTCPLogsNothing(t *testing.T) {
	t.Parallel()
	_, pemPath := writeTestCertificate(t)
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1, NodeFlags: []string{"--tls-certificate=" + pemPath, "--tls-key=" + pemPath, "--log-level=debug"}}).Nodes[0]
	address, err := net.ResolveTCPAddr("tcp", strings.TrimPrefix(node.URL, "https://"))
	require.NoError(t, err)
	const checkCount = 4
	for index := range checkCount {
		for _, port := range []int{address.Port + 1, address.Port} { // The peer port follows that of clients.
			conn, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: address.IP, Port: port})
			require.NoError(t, err)
			require.NoError(t, conn.SetLinger(-(index % 2))) // haproxy ends a check with a reset.
			require.NoError(t, conn.Close())
		}
	}
	var log []byte
	testcluster.WaitUntil(t, func() error {
		log, err = os.ReadFile(node.LogPath)
		if strings.Count(string(log), `level=DEBUG msg="TLS handshake failed"`) < checkCount/2 {
			return fmt.Errorf("the node has not seen the checks: %w", err)
		}
		return nil
	})
	require.NotRegexp(t, `level=(INFO|WARN|ERROR) .*(handshake|EOF|connection reset)`, string(log))
}
