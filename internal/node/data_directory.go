package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"gitfleet/internal/durable"
)

const (
	dataFormatVersion = 1
	// lockTimeout lets a killed predecessor finish exiting.
	lockTimeout       = 2 * time.Second
	lockRetryInterval = 20 * time.Millisecond
)

// dataFormat is the content of format.json in the data directory.
type dataFormat struct {
	Version  int    `json:"version"`
	NodeName string `json:"node_name"`
}

// LockDirectory creates the directory at path if necessary and locks it against other
// processes until the result is closed or this process exits.
func LockDirectory(path string) (io.Closer, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockTimeout); time.Now().Before(deadline); time.Sleep(lockRetryInterval) {
		if err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return directory, nil
		}
	}
	directory.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("directory %s is in use by another gitfleet process", path)
	}
	return nil, fmt.Errorf("lock directory %s: %w", path, err)
}

// checkDataFormat records the format version and nodeName in a new data directory, and verifies
// them in an existing one. Another node's directory would bring that node's Raft votes with it.
func checkDataFormat(directory, nodeName string) error {
	path := filepath.Join(directory, "format.json")
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if data, err = json.Marshal(dataFormat{dataFormatVersion, nodeName}); err == nil {
			err = durable.WriteFile(path, data)
		}
	}
	if err != nil {
		return err
	}
	var format dataFormat
	switch err := json.Unmarshal(data, &format); {
	case err != nil:
		return fmt.Errorf("decode %s: %w", path, err)
	case format.Version != dataFormatVersion:
		return fmt.Errorf("data directory %s has format version %d, but this release reads version %d", directory, format.Version, dataFormatVersion)
	case format.NodeName != nodeName:
		return fmt.Errorf("data directory %s belongs to node %q, but --name is %q", directory, format.NodeName, nodeName)
	}
	return nil
}
