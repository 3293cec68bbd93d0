package versiongate

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// ReadNodeName returns the name of the node that has written dataDirectory. It fails if this release cannot read that.
func ReadNodeName(dataDirectory string) (string, error) {
	var format dataFormat
	data, err := os.ReadFile(filepath.Join(dataDirectory, "format.json"))
	if err == nil {
		err = json.Unmarshal(data, &format)
	}
	if err != nil {
		return "", fmt.Errorf("%s is not the data directory of a node: %w", dataDirectory, err)
	}
	_, err = Open(dataDirectory, format.NodeName)
	return format.NodeName, err
}
