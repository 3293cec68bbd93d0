package keyring

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"gitfleet/internal/storage/durable"
)

const (
	fileVersion = 1
	// versionField tells a secretFile from a file whose whole content is one secret.
	versionField = `"gitfleet_secrets"`
)

type secretFile struct {
	Version int     `json:"gitfleet_secrets"`
	Keys    Keyring `json:"keys"`
}

// ReadFile returns the keys of the secret file at path.
func ReadFile(path string) (Keyring, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster secret: %w", err)
	}
	switch withoutZeros := bytes.ReplaceAll(data, []byte{0}, nil); {
	case len(data) > 0 && len(withoutZeros) == 0:
		return nil, fmt.Errorf("the secret file %s has only zero bytes, as after an interrupted write", path)
	case len(withoutZeros) < len(data) && bytes.Contains(withoutZeros, []byte(versionField)):
		return nil, fmt.Errorf("the secret file %s is damaged or saved as UTF-16, expected UTF-8", path)
	}
	file := secretFile{Version: fileVersion, Keys: New(bytes.TrimSpace(data))}
	if bytes.Contains(data, []byte(versionField)) {
		file = secretFile{}
		if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &file); err != nil {
			return nil, fmt.Errorf("the secret file %s is incomplete or damaged: %w", path, err)
		}
	}
	if file.Version != fileVersion {
		return nil, fmt.Errorf("the secret file %s has format version %d, expected %d", path, file.Version, fileVersion)
	}
	for _, kind := range Kinds {
		if len(file.Keys[kind]) == 0 {
			return nil, fmt.Errorf("the secret file %s has no key of kind %s", path, kind)
		}
		for _, key := range file.Keys[kind] {
			if len(key.Secret) < minSecretBytes {
				return nil, fmt.Errorf("the cluster secret in %s has %d bytes, expected at least %d; create one with `openssl rand -hex 32`",
					path, len(key.Secret), minSecretBytes)
			}
		}
	}
	return file.Keys, nil
}

// ReplaceFile atomically replaces the secret file at path. It keeps the owner and mode, so that the node can still read it.
func (k Keyring) ReplaceFile(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	previous, statErr := os.Stat(path)
	data, err := json.MarshalIndent(secretFile{Version: fileVersion, Keys: k}, "", "  ")
	if err := errors.Join(statErr, err); err != nil {
		return err
	}
	if err := durable.WriteFile(path, append(data, '\n')); err != nil {
		return fmt.Errorf("write the secret file: %w", err)
	}
	owner := previous.Sys().(*syscall.Stat_t)
	return errors.Join(os.Chown(path, int(owner.Uid), int(owner.Gid)), os.Chmod(path, previous.Mode()))
}
