// Package deployment finds or starts the servers under test and measures their CPU time.
package deployment

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/internal/storage/durable"
)

const (
	clusterFileName = "cluster.json"
	// exclusionPeriod is how long PickNode avoids a node that did not accept a connection.
	exclusionPeriod = time.Second
)

// Deployment is a running cluster. Its JSON encoding is a subset of cluster.json.
type Deployment struct {
	AdminToken string  `json:"admin_token"`
	Nodes      []*Node `json:"nodes"`
}

// Node is one server.
type Node struct {
	ID  string `json:"id"`
	URL string `json:"url"`
	// PID leads the node's process group. It is 0 for a node on another machine.
	PID           int      `json:"pid"`
	LogPath       string   `json:"log_file,omitempty"`
	DataDirectory string   `json:"data_dir,omitempty"`
	Command       []string `json:"command,omitempty"`
	// Endpoint is set by Deployment.Resolve.
	Endpoint *gitclient.Endpoint `json:"-"`

	// excludedUntil is in Unix nanoseconds.
	excludedUntil atomic.Int64
	isUnready     atomic.Bool
	// environment is set by Kill.
	environment []string
}

// ReadClusterFile loads the cluster.json of a cluster on this machine.
func ReadClusterFile(path string) (*Deployment, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var d Deployment
	if err := json.Unmarshal(data, &d); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return &d, nil
}

// WriteClusterFile atomically writes cluster.json in directory.
func (d *Deployment) WriteClusterFile(directory string) error {
	data, err := json.Marshal(d)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, clusterFileName), data)
}

// NewRemote describes a cluster on other machines.
func NewRemote(urls []string, adminToken string) *Deployment {
	d := &Deployment{AdminToken: adminToken}
	for _, url := range urls {
		d.Nodes = append(d.Nodes, &Node{ID: url, URL: url})
	}
	return d
}

// Resolve sets each node's Endpoint. If roots is nil, TLS uses the system's certificate authorities.
func (d *Deployment) Resolve(timeout time.Duration, roots *x509.CertPool) (err error) {
	if len(d.Nodes) == 0 {
		return errors.New("the cluster has no nodes")
	}
	for _, node := range d.Nodes {
		if node.Endpoint, err = gitclient.NewEndpoint(node.URL); err != nil {
			return err
		}
		node.Endpoint.Timeout = timeout
		if node.Endpoint.TLS != nil {
			node.Endpoint.TLS.RootCAs = roots
		}
	}
	return nil
}

// PickNode returns a random node. Like a load balancer, it avoids excluded nodes if it can.
func (d *Deployment) PickNode() *Node {
	maxDraws, now := 8*len(d.Nodes), time.Now().UnixNano()
	for draw := 1; ; draw++ {
		if node := d.Nodes[rand.IntN(len(d.Nodes))]; node.excludedUntil.Load() < now && !node.isUnready.Load() || draw == maxDraws {
			return node
		}
	}
}

// Exclude makes PickNode avoid n for a second.
func (n *Node) Exclude() { n.excludedUntil.Store(time.Now().Add(exclusionPeriod).UnixNano()) }

// FormatRemote returns the URL, with token, at which git reaches the named repository through n.
func (n *Node) FormatRemote(name, token string) string {
	scheme, address, _ := strings.Cut(n.URL, "://")
	remote := url.URL{Scheme: scheme, Host: address, User: url.UserPassword("bench", token), Path: name + ".git"}
	return remote.String()
}
