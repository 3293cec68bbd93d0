package api

// BackupCommandVersion is the highest cluster version whose records this release's `gitfleet backup` knows. A request to
// /v1/backup declares it in the parameter BackupVersionParameter of its Content-Type.
const (
	BackupCommandVersion   = 6
	BackupVersionParameter = "version"
)
