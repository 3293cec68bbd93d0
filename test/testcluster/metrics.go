package testcluster

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"
)

// SumMetric returns the sum of a metric, whose name includes any labels, over all nodes, which must be running.
func (c *Cluster) SumMetric(name string) (sum float64) {
	for _, node := range c.Nodes {
		_, rest, found := strings.Cut(string(node.Send(http.MethodGet, "/metrics", nil).Body), "\n"+name+" ")
		if !found && strings.HasSuffix(name, "}") {
			continue // A series with labels appears with its first event.
		}
		text, _, _ := strings.Cut(rest, "\n")
		value, err := strconv.ParseFloat(text, 64)
		require.NoError(c.t, err, "metric %s of node %s", name, node.ID)
		sum += value
	}
	return sum
}
