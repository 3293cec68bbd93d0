package api

// BackupCommandVersion is the highest cluster version whose records this release's `gitfleet backup` knows. A request to
// /v1/backup declares it in the parameter BackupVersionParameter of its Content-Type.
const (
	BackupCommandVersion   = 6
	BackupVersionParameter = "version"
)

// DescribeClusterOperation is the operation of /v1/backup whose response is a Cluster in JSON, with only ID and ClusterVersion.
const DescribeClusterOperation = "describe-cluster"
