package filestore

import "gitfleet/internal/model"

// GetPath returns the path at which the store keeps the file of id.
func (s *Store) GetPath(id model.ExtentID) string { return s.getPath(id) }

// GetExtentPath is GetPath for the directory of a Store that is not open.
func GetExtentPath(directory string, id model.ExtentID) string {
	return (&Store{directory: directory}).getPath(id)
}
