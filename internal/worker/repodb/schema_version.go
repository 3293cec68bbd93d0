package repodb

import (
	"os"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// CheckSchemaVersion returns a *durable.VersionError if the database of repo is of a later
// release. A missing or damaged file passes.
func CheckSchemaVersion(dataDirectory string, repo model.RepoID) error {
	file, err := os.Open(GetPath(dataDirectory, repo))
	if isDamage(err) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	return checkHeaderVersion(file, readHeader(file))
}

func readHeader(file *os.File) []byte {
	header := make([]byte, sqlitefile.HeaderSize)
	count, _ := file.ReadAt(header, 0) // An unreadable header is damage.
	return header[:count]
}

func checkHeaderVersion(file *os.File, header []byte) error {
	return durable.CheckVersion(file.Name(), sqlitefile.ReadUserVersion(header), SchemaVersion)
}
