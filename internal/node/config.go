package node

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway"
	"gitfleet/internal/support/logqueue"
)

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)
	// zonePattern excludes what makes two spellings of one zone differ unnoticed, such as a comment or a line ending.
	zonePattern = regexp.MustCompile(`^(` + zoneWord + `( ` + zoneWord + `)*)?$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:%-]*$`)
)

const zoneWord = `[^\pC\pZ"'#]+`

// Config holds the settings of a node. The flags of `gitfleet node` document each field.
type Config struct {
	Name, Zone    string
	DataDirectory string
	SecretFile    string
	// LogOutput is the output of the default logger.
	LogOutput *logqueue.Writer

	ListenAddress, PeerListenAddress, AdvertiseAddress string
	MonitorListenAddress                               string
	TrustedProxies                                     []netip.Prefix
	Seeds                                              []string
	PublicURL, TLSCertificateFile, TLSKeyFile          string

	UseCgroups                             bool
	CPUCount, WorkerCount, ActorsPerWorker int
	MemoryBytes, HeapBytes                 int64
	MaxRepositoryBytes                     int64
	CacheBytes, CheckpointBytes            int64
	MaxMoves                               int
	SlowRequestThreshold, IdleTimeout      time.Duration
	UnreachableRetention, LFSProtection    time.Duration
	FeedRetention                          time.Duration
	FeedMaxBytes                           int64
	GracePeriod, ZoneGracePeriod           time.Duration
	RestoreWindow                          time.Duration
	ShutdownDelay, ShutdownTimeout         time.Duration
}

func (c *Config) validate() error {
	switch {
	case !namePattern.MatchString(c.Name):
		return fmt.Errorf("--name %q is invalid: expected letters, digits, '.', '_' or '-'", c.Name)
	case !zonePattern.MatchString(c.Zone):
		return fmt.Errorf("--zone %q is invalid: expected words without quotes or '#', separated by single spaces", c.Zone)
	case c.PublicURL != "" && !isBaseURL(c.PublicURL):
		return fmt.Errorf("--public-url %q is invalid: expected https://HOST[:PORT][/PATH], or the same with http://", c.PublicURL)
	case c.CPUCount < 0 || c.WorkerCount < 0 || c.ActorsPerWorker < 0:
		return fmt.Errorf("--cpus (%d), --workers (%d) and --actors-per-worker (%d) must not be negative", c.CPUCount, c.WorkerCount, c.ActorsPerWorker)
	case c.MaxMoves < 1:
		return fmt.Errorf("--max-moves is %d, expected at least 1", c.MaxMoves)
	case c.GracePeriod <= 0 || c.ShutdownTimeout <= 0:
		return fmt.Errorf("--grace-period (%s) and --shutdown-timeout (%s) must be positive", c.GracePeriod, c.ShutdownTimeout)
	case c.ZoneGracePeriod < 0 || c.ZoneGracePeriod > api.MaxRepairDeferral:
		return fmt.Errorf("--zone-grace-period is %s, expected 0 to %s", c.ZoneGracePeriod, api.MaxRepairDeferral)
	case c.LFSProtection < 0 || c.LFSProtection > 365*24*time.Hour:
		return fmt.Errorf("--lfs-protection (%s) must be between 0 and a year", c.LFSProtection)
	case c.UnreachableRetention < 0:
		return fmt.Errorf("--unreachable-retention (%s) must not be negative", c.UnreachableRetention)
	case c.FeedRetention <= 0 || c.FeedMaxBytes != 0 && c.FeedMaxBytes < 1<<20:
		return fmt.Errorf("--feed-retention (%s) must be positive, and --feed-max-bytes (%d) at least 1 MiB", c.FeedRetention, c.FeedMaxBytes)
	case c.RestoreWindow < 0:
		return fmt.Errorf("--restore-window (%s) must not be negative", c.RestoreWindow)
	case c.IdleTimeout < gateway.MinIdleTimeout:
		return fmt.Errorf("--idle-timeout is %s, expected at least %s", c.IdleTimeout, gateway.MinIdleTimeout)
	case c.ShutdownDelay < 0:
		return fmt.Errorf("--shutdown-delay (%s) must not be negative", c.ShutdownDelay)
	}
	for _, seed := range c.Seeds {
		if !isPeerAddress(seed) {
			return fmt.Errorf("--seeds has the address %q: expected HOST:PORT, separated by commas", seed)
		}
	}
	if c.AdvertiseAddress != "" && !isPeerAddress(c.AdvertiseAddress) {
		return fmt.Errorf("--advertise %q is invalid: expected HOST:PORT", c.AdvertiseAddress)
	}
	return nil
}

func isPeerAddress(address string) bool {
	host, port, err := net.SplitHostPort(address)
	_, portError := strconv.ParseUint(port, 10, 16)
	return err == nil && portError == nil && hostPattern.MatchString(host)
}

// isBaseURL reports whether appending a repository's path to text gives an HTTP URL without credentials.
func isBaseURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Hostname() != "" &&
		parsed.User == nil && !strings.ContainsAny(text, `?#"' `)
}

// getAdvertisedAddresses returns the peer address and the client URL that other machines use.
func (c *Config) getAdvertisedAddresses() (peerAddress, clientURL string, err error) {
	peerAddress = cmp.Or(c.AdvertiseAddress, c.PeerListenAddress)
	peerHost, peerPort, err := net.SplitHostPort(peerAddress)
	if err != nil || isWildcardHost(peerHost) || peerPort == "0" {
		return "", "", fmt.Errorf("other nodes cannot dial the peer address %q: set --advertise to this machine's HOST:PORT", peerAddress)
	}
	host, port, err := net.SplitHostPort(c.ListenAddress)
	if err != nil {
		return "", "", fmt.Errorf("--listen: %w", err)
	}
	if isWildcardHost(host) {
		host = peerHost
	}
	scheme := "http://"
	if c.TLSCertificateFile != "" {
		scheme = "https://"
	}
	return peerAddress, scheme + net.JoinHostPort(host, port), nil
}

func isWildcardHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// chooseFeedMaxBytes returns FeedMaxBytes, or its default for a disk of diskBytes, which is 0 if unknown.
// No purge frees events, so those of one namespace must not fill a small disk.
func (c *Config) chooseFeedMaxBytes(diskBytes int64) int64 {
	const defaultBytes, diskDivisor = 4 << 30, 8
	return cmp.Or(c.FeedMaxBytes, min(diskBytes/diskDivisor, defaultBytes), defaultBytes)
}
