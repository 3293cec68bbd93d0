package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConfig_validate_refusesSettingsThatWouldBeMisread(t *testing.T) {
	for flag, testCase := range map[string]struct {
		set            func(*Config, string)
		valid, invalid []string
	}{
		"--zone": {
			func(c *Config, value string) { c.Zone = value },
			[]string{"", "eu-west-1a", "Zürich rack 1"}, []string{"a # rack 1", "a\r", " a", `"a"`, "a\u00a0", "\ufeffa"},
		},
		"--public-url": {
			func(c *Config, value string) { c.PublicURL = value },
			[]string{"", "https://git.example.com/", "http://[::1]:8400/git"},
			[]string{"git.example.com", "git.example.com:443", "ssh://git.example.com", "https://", "https://u:p@example.com", "https://example.com/?a", "https://example.com/ #"},
		},
		"--seeds": {
			func(c *Config, value string) { c.Seeds = []string{value} },
			[]string{"git-1.example.com:8401", "[fe80::1%eth0]:8401"}, []string{"git-1", "http://git-1", "git-1:8401;git-2", "git-1:84010", "a b:1"},
		},
		"--advertise": {func(c *Config, value string) { c.AdvertiseAddress = value }, []string{"", "10.0.0.1:8401"}, []string{"https://git-1", "$(POD_NAME):8401"}},
	} {
		validate := func(value string) error {
			config := Config{Name: "n0", MaxMoves: 1, GracePeriod: time.Second, ShutdownTimeout: time.Second, IdleTimeout: time.Hour, FeedRetention: time.Hour, FeedMaxBytes: 1 << 20}
			testCase.set(&config, value)
			return config.validate()
		}
		for _, value := range testCase.valid {
			require.NoError(t, validate(value))
		}
		for _, value := range testCase.invalid {
			require.ErrorContains(t, validate(value), flag, value)
		}
	}
}
