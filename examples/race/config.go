package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"gitfleet/client"
)

// loadConfig reads GITFLEET_URL and GITFLEET_TOKEN or, if neither is set, the cluster.json of a local cluster.
func loadConfig() (client.Config, error) {
	urls, token := os.Getenv("GITFLEET_URL"), os.Getenv("GITFLEET_TOKEN")
	if (urls == "") != (token == "") {
		return client.Config{}, errors.New("set both GITFLEET_URL and GITFLEET_TOKEN, or neither")
	}
	if urls != "" {
		return client.Config{URLs: strings.Split(urls, ","), Token: token}, nil
	}
	path := filepath.Join(cmp.Or(os.Getenv("GITFLEET_DATA_DIR"), "gitfleet-data"), "cluster.json")
	content, err := os.ReadFile(path)
	if err != nil {
		return client.Config{}, fmt.Errorf("run `gitfleet cluster` in this directory, or set GITFLEET_URL and GITFLEET_TOKEN: %w", err)
	}
	var cluster struct {
		AdminToken string `json:"admin_token"`
		Nodes      []struct{ URL string }
	}
	if err := json.Unmarshal(content, &cluster); err != nil {
		return client.Config{}, fmt.Errorf("parse %s: %w", path, err)
	}
	config := client.Config{Token: cluster.AdminToken}
	for _, node := range cluster.Nodes {
		config.URLs = append(config.URLs, node.URL)
	}
	return config, nil
}
