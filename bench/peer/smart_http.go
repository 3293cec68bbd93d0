package peer

import (
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"

	"gitfleet/bench/stockgit"
	"gitfleet/internal/git/pktline"
)

// fsyncSetting makes an acknowledged push durable. By default git syncs neither loose objects nor refs.
const fsyncSetting = "core.fsync=objects,reference"

// serviceSettings allow partial clones. They also spare the peer a maintenance process after
// each push, which would be unsafe for a repository that has forks.
var serviceSettings = []string{
	"-c", fsyncSetting, "-c", "receive.autogc=false",
	"-c", "uploadpack.allowFilter=true", "-c", "uploadpack.allowAnySHA1InWant=true",
}

// beginResponse answers 404 unless service is a smart HTTP service.
func beginResponse(w http.ResponseWriter, r *http.Request, service, typeSuffix string) bool {
	if service != "git-upload-pack" && service != "git-receive-pack" {
		http.NotFound(w, r)
		return false
	}
	w.Header().Set("Content-Type", "application/x-"+service+typeSuffix)
	w.Header().Set("Cache-Control", "no-cache")
	return true
}

func (s *server) advertiseRefs(w http.ResponseWriter, r *http.Request, name string) {
	service := r.URL.Query().Get("service")
	if !beginResponse(w, r, service, "-advertisement") {
		return
	}
	if _, err := w.Write(pktline.AppendFlush(pktline.AppendLine(nil, "# service=", service))); err == nil {
		s.runService(w, r, nil, service, "--advertise-refs", s.getPath(name))
	}
}

func (s *server) serveRequest(w http.ResponseWriter, r *http.Request, name string) {
	var body io.Reader = r.Body
	err := http.NewResponseController(w).EnableFullDuplex()
	if err == nil && r.Header.Get("Content-Encoding") == "gzip" {
		body, err = gzip.NewReader(r.Body)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if service := r.PathValue("service"); beginResponse(w, r, service, "-result") {
		s.runService(w, r, body, service, s.getPath(name))
	}
}

// runService runs the service directly, which saves the process of git-http-backend.
func (s *server) runService(w http.ResponseWriter, r *http.Request, input io.Reader, service string, arguments ...string) {
	subcommand := []string{strings.TrimPrefix(service, "git-"), "--stateless-rpc"}
	command := stockgit.NewCommand(s.directory, slices.Concat(serviceSettings, subcommand, arguments)...)
	command.Env = append(command.Env, "GIT_PROTOCOL="+r.Header.Get("Git-Protocol"))
	var messages strings.Builder
	command.Stdin, command.Stdout, command.Stderr = input, w, &messages
	if err := command.Run(); err != nil {
		slog.Error("git failed", "path", r.URL.Path, "error", err, "stderr", messages.String())
		panic(http.ErrAbortHandler)
	}
}
