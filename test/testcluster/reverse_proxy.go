package testcluster

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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

const nginxTemplate = `daemon off;
master_process off;
pid nginx.pid;
events {}
http {
	access_log off;
	client_body_temp_path body;
	proxy_temp_path proxy;
	fastcgi_temp_path fastcgi;
	uwsgi_temp_path uwsgi;
	scgi_temp_path scgi;
	client_max_body_size 0;
	server {
		listen %s;
		location / {
			proxy_pass http://%s;
			%s
		}
	}
}
`

// StartHAProxy returns the address of a haproxy in HTTP mode for the address target. directives extend its defaults.
func StartHAProxy(t testing.TB, target, directives string) string {
	return startReverseProxy(t, haproxyTemplate, target, directives, "haproxy", "-db", "-f", "proxy.conf")
}

// StartNginx returns the address of an nginx for the address target. directives extend its location block.
func StartNginx(t testing.TB, target, directives string) string {
	return startReverseProxy(t, nginxTemplate, target, directives, "nginx", "-p", ".", "-e", "stderr", "-c", "proxy.conf")
}

func startReverseProxy(t testing.TB, template, target, directives, program string, arguments ...string) (address string) {
	t.Helper()
	address = fmt.Sprint("127.0.0.1:", ReservePorts(t))
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Stderr = t.TempDir(), t.Output()
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "proxy.conf"), fmt.Appendf(nil, template, address, target, directives), 0o600))
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	WaitUntil(t, func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return address
}
