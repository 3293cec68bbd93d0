package testcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// tlsSettings matches what enables TLS in deploy/haproxy.cfg and deploy/nginx.conf.
var tlsSettings = regexp.MustCompile(` ssl crt .*| ssl\b| ssl_certificate.*`)

// ShippedProxy runs a configuration of deploy/, with other addresses and paths.
type ShippedProxy struct {
	// Address is the loopback address on which the proxy listens.
	Address string
	process *proxyProcess
}

// StartShippedProxy starts program, which is "haproxy" or "nginx", for the addresses targets. They
// replace its three servers in turn. pemPath has a certificate and its key, or is empty for plain HTTP.
func StartShippedProxy(t testing.TB, program, pemPath string, targets ...string) *ShippedProxy {
	t.Helper()
	root, err := findModuleRoot()
	require.NoError(t, err)
	content, err := os.ReadFile(filepath.Join(root, "deploy", map[string]string{"haproxy": "haproxy.cfg", "nginx": "nginx.conf"}[program]))
	require.NoError(t, err)
	if pemPath == "" {
		content = tlsSettings.ReplaceAll(content, nil)
	}
	address := reserveProxyAddress(t)
	// Changing the user needs root.
	replacements := []string{
		"bind :443", "bind " + address, "listen 443", "listen " + address, "/etc/gitfleet/proxy.pem", pemPath,
		"user haproxy", "",
	}
	for index := range 3 {
		replacements = append(replacements, fmt.Sprintf("git-%d.example.com:8400", index+1), targets[index%len(targets)])
	}
	return &ShippedProxy{Address: address, process: startProxyProcess(t, program, address, strings.NewReplacer(replacements...).Replace(string(content)))}
}

// ReloadNginx makes an nginx use every server but downTarget, and waits until its old worker has exited.
func (p *ShippedProxy) ReloadNginx(t testing.TB, downTarget string) {
	t.Helper()
	p.ReplaceInNginx(t, downTarget, downTarget+" down")
}

// ReplaceInNginx reloads an nginx whose initial configuration has replacement instead of text, and waits until its old worker has exited.
func (p *ShippedProxy) ReplaceInNginx(t testing.TB, text, replacement string) {
	t.Helper()
	require.Contains(t, p.process.configuration, text)
	process := p.process.command.Process
	exitCount := p.process.countLogMatches("exited with code")
	p.process.writeConfiguration(t, strings.Replace(p.process.configuration, text, replacement, 1))
	require.NoError(t, process.Signal(syscall.SIGHUP))
	WaitUntil(t, func() error {
		if p.process.countLogMatches("exited with code") == exitCount {
			return fmt.Errorf("the old worker of nginx process %d is running", process.Pid)
		}
		return nil
	})
}
