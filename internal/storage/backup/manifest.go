package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/objectstore"
)

// A stored manifest is manifestSignature, a format version, the compressed value, and the SHA-256 of those.
// The version also covers every block that the manifest leads to.
const (
	manifestSignature = "GFBK"
	minFormatVersion  = 1
	// maxFormatVersion is always written. It rises with each release, so that no command reads records of a later one.
	maxFormatVersion = byte(model.SupportedClusterVersion)
)

// The values of Summary.Status.
const (
	StatusComplete = "complete"
	// StatusPartial is a finished backup without the repositories in Summary.Omitted, or a salvage that has found damage.
	StatusPartial = "partial"
	// StatusDamaged is a backup whose manifest is unreadable, or of which a bundle is missing or has another size.
	StatusDamaged = "damaged"
)

// Ids sort by the start of their backups.
var idPattern = regexp.MustCompile(`^\d{8}T\d{6}\.\d{3}Z-[0-9a-f]{6}$`)

const idTimeLayout = "20060102T150405.000Z"

// newBackupID returns an id that sorts after existingIDs, even if they come from a clock that was ahead of start.
func newBackupID(start time.Time, existingIDs []string) string {
	for _, id := range existingIDs {
		if existing, err := time.Parse(idTimeLayout, id[:len(idTimeLayout)]); err == nil && start.Sub(existing) < time.Millisecond {
			start = existing.Add(time.Millisecond)
		}
	}
	return fmt.Sprintf("%s-%06x", start.UTC().Format(idTimeLayout), rand.N(1<<24))
}

// Summary describes a backup.
type Summary struct {
	ID              string    `json:"id"`
	Status          string    `json:"status"`
	StartedAt       time.Time `json:"started_at,omitzero"`
	FinishedAt      time.Time `json:"finished_at,omitzero"`
	RepositoryCount int64     `json:"repo_count"`
	// TotalBytes is the size of the bundles that the backup needs, and AddedBytes that of those which it wrote.
	TotalBytes int64     `json:"total_bytes"`
	AddedBytes int64     `json:"added_bytes"`
	Omitted    []Failure `json:"omitted,omitempty"`
	// SalvagedNode is set if the backup has only the repositories of that node.
	SalvagedNode string `json:"salvaged_node,omitempty"`
	// Error is the reason for StatusDamaged.
	Error string `json:"error,omitempty"`
}

func (m *manifest) getSummary(id string) *Summary {
	summary := &Summary{
		ID: id, Status: StatusComplete, StartedAt: time.UnixMilli(m.StartedAt).UTC(), FinishedAt: time.UnixMilli(m.FinishedAt).UTC(),
		RepositoryCount: m.RepositoryCount, AddedBytes: m.AddedBytes, Omitted: m.Omitted, SalvagedNode: m.SalvagedNode,
	}
	if len(m.Omitted) > 0 || len(m.Damage) > 0 {
		summary.Status = StatusPartial
	}
	for _, usage := range m.Bundles {
		summary.TotalBytes += usage.Size
	}
	return summary
}

// getSourceVersion returns the lowest cluster version that can store the data of m.
func (m *manifest) getSourceVersion() model.ClusterVersion {
	if m.SourceVersion == 0 {
		return model.ClusterVersion5 // The last version of the commands that did not record it.
	}
	return m.SourceVersion
}

func writeManifest(ctx context.Context, store objectstore.Store, name string, m *manifest) error {
	data := getCompressor().EncodeAll(encodeValue(m), append([]byte(manifestSignature), maxFormatVersion))
	checksum := sha256.Sum256(data)
	if err := store.Put(ctx, name, append(data, checksum[:]...)); err != nil {
		return err
	}
	_, err := readManifest(ctx, store, name) // The successful response may have come from a proxy.
	return err
}

func readManifest(ctx context.Context, store objectstore.Store, name string) (*manifest, error) {
	data, err := store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	end := len(data) - sha256.Size
	if end <= len(manifestSignature) || !bytes.HasPrefix(data, []byte(manifestSignature)) || sha256.Sum256(data[:end]) != [sha256.Size]byte(data[end:]) {
		return nil, fmt.Errorf("%w: %s does not match its checksum", errDamaged, name)
	}
	if version := data[len(manifestSignature)]; version < minFormatVersion || version > maxFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d to %d: use the release that wrote it", name, version, minFormatVersion, maxFormatVersion)
	}
	return decodeValue[manifest](getDecompressor().DecodeAll(data[len(manifestSignature)+1:end], nil))
}

// listIDs returns the ids of the manifests or checkpoints in directory, oldest first.
func listIDs(ctx context.Context, store objectstore.Store, directory string) (ids []string, err error) {
	objects, err := store.List(ctx, directory)
	for _, object := range objects {
		if id := path.Base(object.Name); idPattern.MatchString(id) {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// bundleSizes maps object names to sizes.
type bundleSizes map[string]int64

func listBundleSizes(ctx context.Context, store objectstore.Store) (bundleSizes, error) {
	objects, err := store.List(ctx, bundleDirectory)
	sizes := make(bundleSizes, len(objects))
	for _, object := range objects {
		sizes[object.Name] = object.Size
	}
	return sizes, err
}

func (s bundleSizes) checkBundles(usages ...bundleUsage) error {
	for _, usage := range usages {
		name := usage.Bundle.getObjectName()
		if size, found := s[name]; !found {
			return fmt.Errorf("%w: %s is missing", errDamaged, name)
		} else if size != usage.Size {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", errDamaged, name, size, usage.Size)
		}
	}
	return nil
}

// List describes the finished backups of store, oldest first. It reads no bundle.
func List(ctx context.Context, store objectstore.Store) ([]*Summary, error) {
	ids, err := listIDs(ctx, store, manifestDirectory)
	if err != nil {
		return nil, err
	}
	sizes, err := listBundleSizes(ctx, store)
	if err != nil {
		return nil, err
	}
	summaries := []*Summary{}
	for _, id := range ids {
		summary := &Summary{ID: id}
		m, err := readManifest(ctx, store, path.Join(manifestDirectory, id))
		if err == nil {
			summary, err = m.getSummary(id), sizes.checkBundles(m.Bundles...)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist): // It was deleted meanwhile.
			continue
		case errors.Is(err, errDamaged):
			summary.Status, summary.Error = StatusDamaged, err.Error()
		case err != nil:
			return nil, err
		}
		summaries = append(summaries, summary)
	}
	return summaries, nil
}

// openBackup reads the manifest with id. For an empty id it reads the newest one, whatever its status,
// because choosing an older one is the operator's decision.
func openBackup(ctx context.Context, store objectstore.Store, id string) (string, *manifest, error) {
	ids, err := listIDs(ctx, store, manifestDirectory)
	if err == nil {
		id, err = selectBackupID(ids, id)
	}
	if err != nil {
		return "", nil, err
	}
	m, err := readManifest(ctx, store, path.Join(manifestDirectory, id))
	return id, m, err
}

// selectBackupID returns requestedID or, if that is empty, the last of ids.
func selectBackupID(ids []string, requestedID string) (string, error) {
	switch {
	case len(ids) == 0:
		return "", errors.New("the store has no finished backup")
	case requestedID == "":
		return ids[len(ids)-1], nil
	case !slices.Contains(ids, requestedID):
		return "", newUnknownBackupError(requestedID)
	}
	return requestedID, nil
}

func newUnknownBackupError(id string) error {
	return fmt.Errorf("the store has no backup %q; `gitfleet backup list` prints the ids", id)
}
