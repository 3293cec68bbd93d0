package filestore

import (
	"crypto/rand"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/diskio"
)

// spoolDirtyBytes lets most spools be removed before any of their bytes reach the device.
const spoolDirtyBytes = 256 << 20

// Spool is a temporary extent that any node can Pull while it is being written.
type Spool struct {
	store *Store
	id    model.ExtentID
	file  *chunkfile.Growing
	// reservedBytes is the spool's part of spaceState.spooledBytes. Store.mutex guards it.
	reservedBytes int64
}

// NewLocalID returns a random id for a node-local extent.
func NewLocalID() (id model.ExtentID) {
	_, _ = rand.Read(id[4:]) // crypto/rand.Read never fails.
	return id
}

// SetSpareSpoolDirectory lets a node whose store refuses new files still pass large pushes to their owners.
// It precedes the first request. The caller empties directory at each start.
func (s *Store) SetSpareSpoolDirectory(directory string) { s.spareSpoolDirectory = directory }

// CreateSpool returns an empty spool. The caller must call Remove.
func (s *Store) CreateSpool() (*Spool, error) {
	file, err := chunkfile.NewGrowing(s.GetTemporaryDirectory(), spoolDirtyBytes)
	if diskio.IsDeviceError(err) && s.spareSpoolDirectory != "" {
		file, err = chunkfile.NewGrowing(s.spareSpoolDirectory, spoolDirtyBytes)
	}
	if err != nil {
		return nil, err
	}
	spool := &Spool{store: s, id: NewLocalID(), file: file}
	file.SetReserver(spool.reserveBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spools[spool.id] = spool
	return spool, nil
}

func (s *Spool) reserveBytes(size int64) error {
	space := &s.store.space
	if err := space.disk.ReserveTemporary(size, space.spooledBytes.Load(), diskspace.SpoolAllowanceBytes); err != nil {
		return err
	}
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	if s.store.spools[s.id] != nil {
		s.reservedBytes += size
		space.spooledBytes.Add(size)
	}
	return nil
}

// Extent returns the source to pass to Pull.
func (s *Spool) Extent() model.Extent {
	return model.Extent{ID: s.id, Size: model.UnknownSize, Node: s.store.network.Self()}
}

func (s *Spool) Write(data []byte) (int, error) { return s.file.Write(data) }

// Finish ends the content if err is nil, and otherwise fails every Pull of the spool.
// Only the first call has an effect.
func (s *Spool) Finish(err error) {
	if err == nil {
		err = s.file.Finish()
	}
	if err != nil {
		s.file.Fail(err)
	}
}

// Remove deletes the spool, which fails the Pulls that have not read all of it. It is idempotent.
func (s *Spool) Remove() {
	s.file.Close()
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	delete(s.store.spools, s.id)
	s.store.space.spooledBytes.Add(-s.reservedBytes)
	s.reservedBytes = 0
}
