package model

// ClusterVersion names the formats that every node of a cluster can read. A node reads the formats
// of every version up to SupportedClusterVersion, and writes those of the cluster's version.
type ClusterVersion uint8

const (
	// ClusterVersion1 is the version of release 0b2bdf3, which omits it from every message.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 is the version of release 679e562.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion3 is the version of release 5c1499f.
	ClusterVersion3 ClusterVersion = 3
	// ClusterVersion4 is the version of release 06eae7c.
	ClusterVersion4 ClusterVersion = 4
	// ClusterVersion5 is the version of release f6cda109.
	ClusterVersion5 ClusterVersion = 5
	// ClusterVersion6 is described in docs/formats.md.
	ClusterVersion6 ClusterVersion = 6
	// MinClusterVersion is the lowest version at which this release runs: the highest one of the
	// previous release. Data and log entries of the earlier versions are only read.
	MinClusterVersion = ClusterVersion5
	// SupportedClusterVersion is the highest version that this release reads.
	SupportedClusterVersion = ClusterVersion6
)

// Normalize returns ClusterVersion1 for the zero value of an omitted field, and otherwise v.
func (v ClusterVersion) Normalize() ClusterVersion { return max(v, ClusterVersion1) }
