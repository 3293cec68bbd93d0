package dataset

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Cache keeps generated datasets in Directory between runs.
type Cache struct {
	Directory string
	// Scale is the size of the datasets as a fraction of the full size.
	Scale float64
}

// Prepare returns the path of the named dataset, which it generates unless an earlier run has.
func (c Cache) Prepare(name string) (string, error) {
	selected, err := Find(name)
	if err != nil {
		return "", err
	}
	path := filepath.Join(c.Directory, fmt.Sprintf("%s-%g.git", name, c.Scale))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return path, err
	}
	partialPath := path + ".partial"
	if err := os.RemoveAll(partialPath); err != nil {
		return "", err
	}
	if err := selected.Generate(partialPath, c.Scale); err != nil {
		return "", err
	}
	return path, os.Rename(partialPath, path)
}
