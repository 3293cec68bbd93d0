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
		sum += node.ReadMetric(name)
	}
	return sum
}

// ReadMetric returns the value of a metric, whose name includes any labels.
func (c *Client) ReadMetric(name string) float64 {
	_, rest, found := strings.Cut(string(c.Send(http.MethodGet, "/metrics", nil).Body), "\n"+name+" ")
	if !found && strings.HasSuffix(name, "}") {
		return 0 // A series with labels appears with its first event.
	}
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	require.NoError(c.t, err, "metric %s", name)
	return value
}
