package keyring

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"gitfleet/api"
)

const reloadInterval = time.Second

// UsableKeys has the result of Keyring.ListUsableKeys for each kind.
type UsableKeys struct {
	// Secrets and AdminTokens omit only the keys that have certainly expired, so their user checks each ExpiresAt.
	Secrets, AdminTokens []UsableKey
	// PeerSecrets is for handshakes, which check no time. Until the cluster's time is known it follows the wall
	// clock, because the node must not admit a peer with an expired secret whenever it starts.
	PeerSecrets []UsableKey
	// Trusted is nil unless the node may have missed a rotation. It then has the keys that may start a request.
	Trusted *UsableKeys
}

// Connectivity says whether a node would have learned of a rotation. A greater value is worse.
type Connectivity uint8

// The values of Connectivity.
const (
	Connected Connectivity = iota
	Disconnected
	// SecretMismatch is Disconnected after a peer had none of the node's secrets.
	SecretMismatch
)

// Watcher follows a node's secret file and the cluster's retirements. It is safe for concurrent use.
type Watcher struct {
	path string

	mutex sync.Mutex
	// getEarliestTime returns a time that has certainly passed, in Unix milliseconds, or 0.
	getEarliestTime func() int64
	keyring         Keyring
	fileError       string
	retirements     Retirements
	connectivity    Connectivity
	usable          UsableKeys
	subscribers     []func(UsableKeys)
}

// NewWatcher reads the secret file at path.
func NewWatcher(path string) (w *Watcher, err error) {
	w = &Watcher{path: path, connectivity: Disconnected, getEarliestTime: func() int64 { return time.Now().UnixMilli() }}
	w.keyring, err = ReadFile(path)
	w.publishKeysLocked()
	return w, err
}

// Run reloads the file and drops expired keys until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	for ticks := time.Tick(reloadInterval); ; {
		select {
		case <-ticks:
			w.reloadFile()
		case <-ctx.Done():
			return
		}
	}
}

// Subscribe calls useKeys now and after each change. useKeys must not call w.
func (w *Watcher) Subscribe(useKeys func(UsableKeys)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.subscribers = append(w.subscribers, useKeys)
	useKeys(w.usable)
}

// SetClock replaces the wall clock by which expired keys are dropped. It precedes SetRetirements.
func (w *Watcher) SetClock(getEarliestTime func() int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.getEarliestTime = getEarliestTime
}

// SetRetirements returns once the subscribers follow retirements, which the caller does not modify afterwards.
func (w *Watcher) SetRetirements(retirements Retirements) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.retirements = retirements
	w.publishKeysLocked()
}

// RecordConnectivity keeps the worst value since the last Connected, which has to follow SetRetirements.
func (w *Watcher) RecordConnectivity(connectivity Connectivity) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if connectivity == Connected || connectivity > w.connectivity {
		w.connectivity = connectivity
		w.publishKeysLocked()
	}
}

// MayRefuseValidTokens reports whether UsableKeys.Trusted is set.
func (w *Watcher) MayRefuseValidTokens() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.usable.Trusted != nil
}

// GetKeyring returns the keys that the subscribers have received. fileError says why they are not those of the file, or is empty.
func (w *Watcher) GetKeyring() (keys Keyring, fileError string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.keyring, w.fileError
}

func (w *Watcher) reloadFile() {
	loaded, err := ReadFile(w.path)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		err = w.checkActiveKeysLocked(loaded)
	}
	if err == nil {
		w.keyring, w.fileError = loaded, ""
	} else if err.Error() != w.fileError {
		w.fileError = err.Error()
		slog.Error("the previous keys stay in use until the node restarts", "error", err)
	}
	w.publishKeysLocked()
}

// checkActiveKeysLocked refuses a file that would cut the node off from its peers or clients.
func (w *Watcher) checkActiveKeysLocked(loaded Keyring) error {
	for _, kind := range Kinds {
		if id := FindActiveID(w.keyring.ListIDs(kind), w.retirements); id != "" && !slices.Contains(loaded.ListIDs(kind), id) {
			return fmt.Errorf("the secret file %s lacks the active %s key %s; restore the file, and change it only with `gitfleet secret`", w.path, kind, id)
		}
	}
	return nil
}

// selectTrustedKeys takes a result of Keyring.ListUsableKeys. isCurrent is false if the cluster may have replaced the active key.
func selectTrustedKeys(usable []UsableKey, connectivity Connectivity) (trusted []UsableKey, isCurrent bool) {
	last := len(usable) - 1
	switch {
	case last < 0 || connectivity == SecretMismatch:
		return nil, false
	case connectivity == Disconnected && last > 0 && usable[last].ExpiresAt == NoExpiry:
		return usable[last:], false
	}
	return usable, usable[0].ExpiresAt == NoExpiry
}

func (w *Watcher) publishKeysLocked() {
	earliest := w.getEarliestTime()
	now, assumedTime := time.UnixMilli(earliest), time.UnixMilli(cmp.Or(earliest, time.Now().UnixMilli()))
	usable := UsableKeys{
		Secrets:     w.keyring.ListUsableKeys(api.KeyKindSecret, w.retirements, now),
		AdminTokens: w.keyring.ListUsableKeys(api.KeyKindAdminToken, w.retirements, now),
		PeerSecrets: w.keyring.ListUsableKeys(api.KeyKindSecret, w.retirements, assumedTime),
	}
	secrets, isSecretCurrent := selectTrustedKeys(usable.Secrets, w.connectivity)
	adminTokens, isAdminTokenCurrent := selectTrustedKeys(usable.AdminTokens, w.connectivity)
	if !isSecretCurrent || !isAdminTokenCurrent {
		usable.Trusted = &UsableKeys{Secrets: secrets, AdminTokens: adminTokens}
	}
	if reflect.DeepEqual(usable, w.usable) {
		return
	}
	w.usable = usable
	for _, useKeys := range w.subscribers {
		useKeys(usable)
	}
	if len(w.subscribers) > 0 {
		slog.Info("keys changed", "active_secret", FindActiveID(w.keyring.ListIDs(api.KeyKindSecret), w.retirements),
			"secret_count", len(usable.Secrets), "admin_token_count", len(usable.AdminTokens), "may_be_outdated", usable.Trusted != nil)
	}
}
