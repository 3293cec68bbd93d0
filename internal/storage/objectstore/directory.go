package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"gitfleet/internal/storage/durable"
)

type directoryStore string

func (s directoryStore) getPath(name string) string { return filepath.Join(string(s), name) }

func (s directoryStore) Put(ctx context.Context, name string, data []byte) error {
	directory := filepath.Dir(s.getPath(name))
	_, statErr := os.Stat(directory)
	if err := cmp.Or(context.Cause(ctx), createDirectory(directory)); err != nil {
		return err
	}
	if errors.Is(statErr, fs.ErrNotExist) {
		s.copyOwner(directory)
	}
	if err := durable.WriteFile(s.getPath(name), data); err != nil {
		return err
	}
	s.copyOwner(s.getPath(name))
	return nil
}

// copyOwner gives path to the owner of the store, who could not read what root has created.
func (s directoryStore) copyOwner(path string) {
	if info, err := os.Stat(string(s)); err == nil {
		_ = os.Lchown(path, int(info.Sys().(*syscall.Stat_t).Uid), -1) // Only root may do so, and not on every file system.
	}
}

// createDirectory is os.MkdirAll that makes each new directory durable.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(path) == path {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return cmp.Or(os.MkdirAll(path, 0o700), durable.SyncDirectory(filepath.Dir(path)))
}

func (s directoryStore) Get(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(s.getPath(name))
}

func (s directoryStore) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	file, err := os.Open(s.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, length)
	count, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], cmp.Or(err, context.Cause(ctx))
}

func (s directoryStore) List(_ context.Context, directory string) (objects []Object, err error) {
	entries, err := os.ReadDir(s.getPath(directory))
	for _, entry := range entries {
		info, err := entry.Info()
		if ignoreAbsence(err) != nil {
			return nil, err
		}
		if err == nil && !info.IsDir() {
			objects = append(objects, Object{Name: directory + "/" + entry.Name(), Size: info.Size(), ModifiedAt: info.ModTime()})
		}
	}
	return objects, ignoreAbsence(err)
}

func (s directoryStore) Delete(ctx context.Context, name string) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return ignoreAbsence(cmp.Or(os.Remove(s.getPath(name)), durable.SyncDirectory(filepath.Dir(s.getPath(name)))))
}

func (s directoryStore) Lock(name string, isExclusive bool) (unlock func(), err error) {
	access, operation := os.O_RDONLY, syscall.LOCK_SH
	if isExclusive {
		access, operation = os.O_RDWR, syscall.LOCK_EX // NFS requires that access for this operation.
	}
	file, err := os.OpenFile(s.getPath(name), access, 0)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), operation|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, ErrLocked
		}
		return nil, err
	}
	return func() { file.Close() }, nil
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
