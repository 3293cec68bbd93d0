package testcluster

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

const haproxyTemplate = `global
	maxconn 100
listen git
	mode http
	timeout connect 2m
	timeout client 2m
	timeout server 2m
	bind %[1]s
	%[3]s
	server node %[2]s
`

const nginxTemplate = `server {
	client_max_body_size 0;
	listen %s;
	location / {
		proxy_pass http://%s;
		%s
	}
}
`

// nginxMainConfiguration keeps the user of the test, because only that can use the working directory.
// nginx ignores "user" unless it runs as root.
const nginxMainConfiguration = `daemon off;
user root;
pid nginx.pid;
error_log stderr;
error_log notices.log notice;
events {}
http {
	access_log off;
	client_body_temp_path body;
	proxy_temp_path proxy;
	fastcgi_temp_path fastcgi;
	uwsgi_temp_path uwsgi;
	scgi_temp_path scgi;
	include proxy.conf;
}
`

var proxyArguments = map[string][]string{"haproxy": {"-db", "-f", "proxy.conf"}, "nginx": {"-p", ".", "-e", "stderr", "-c", "nginx.conf"}}

// StartHAProxy returns the address of a haproxy in HTTP mode for the address target. directives extend its defaults.
func StartHAProxy(t testing.TB, target, directives string) string {
	address := reserveProxyAddress(t)
	startProxyProcess(t, "haproxy", address, fmt.Sprintf(haproxyTemplate, address, target, directives))
	return address
}

// StartNginx returns the address of an nginx for the address target, to which it speaks HTTP/1.0.
// directives extend its location block.
func StartNginx(t testing.TB, target, directives string) string {
	address := reserveProxyAddress(t)
	startProxyProcess(t, "nginx", address, fmt.Sprintf(nginxTemplate, address, target, "proxy_http_version 1.0;"+directives))
	return address
}

func reserveProxyAddress(t testing.TB) string { return fmt.Sprint("127.0.0.1:", ReservePorts(t)) }

type proxyProcess struct {
	command *exec.Cmd
	// configuration is the initial content of proxy.conf.
	configuration string
}

// startProxyProcess returns when program listens on address. The end of the test stops it.
func startProxyProcess(t testing.TB, program, address, configuration string) *proxyProcess {
	t.Helper()
	command := exec.CommandContext(t.Context(), prerequisite.RequireProgram(t, program), proxyArguments[program]...)
	command.Dir, command.Stderr = t.TempDir(), t.Output()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // SIGKILL would leave nginx's worker.
	p := &proxyProcess{command: command, configuration: configuration}
	p.writeConfiguration(t, configuration)
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "nginx.conf"), []byte(nginxMainConfiguration), 0o600))
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The status is the signal.
	WaitUntil(t, func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return p
}

func (p *proxyProcess) writeConfiguration(t testing.TB, configuration string) {
	require.NoError(t, os.WriteFile(filepath.Join(p.command.Dir, "proxy.conf"), []byte(configuration), 0o600))
}

func (p *proxyProcess) countLogMatches(text string) int {
	log, _ := os.ReadFile(filepath.Join(p.command.Dir, "notices.log")) // A missing log has no match.
	return strings.Count(string(log), text)
}
