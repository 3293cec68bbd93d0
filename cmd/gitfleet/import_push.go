package main

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/httpidle"
)

// Git's own HTTP transport compares each pushed ref with every local one, which takes minutes for tens of
// thousands of refs. So git pushes to a socket, and this program sends the requests. See journal/design/import-push.md.

// maxErrorBodyBytes bounds the part of a failed response that an error quotes.
const maxErrorBodyBytes = 1 << 10

// pushRefs sends the token only to the configured URL: not to git, not to the remote in a response, and not
// to the target of a redirect.
func (s *session) pushRefs(source *importSource, token string, options importOptions) error {
	if len(source.refs) == 0 && !options.prunes {
		return nil
	}
	relay := pushRelay{session: s, token: token, repositoryID: options.repositoryID, haves: source.haves, objectFormat: source.objectFormat, sentUpdates: new([]model.RefUpdate), isRefresh: options.existing != nil, transport: http.DefaultTransport.(*http.Transport).Clone()}
	relay.transport.ResponseHeaderTimeout = httpidle.DefaultTimeout
	relay.transport.DisableKeepAlives = true // A push on a connection that the node has just closed would have an unknown outcome.
	// Git only displays what follows the descriptor.
	arguments := append([]string{"-c", "push.negotiate=false", "push", "--atomic", "--porcelain", "--no-verify", "--no-signed", "--recurse-submodules=no", "fd::3/" + options.Name}, source.refspecs...)
	for flag, isSet := range map[string]bool{"--force": options.isForced, "--prune": options.prunes} {
		if isSet {
			arguments = append(arguments, flag)
		}
	}
	for _, id := range options.admittedObjects {
		// A repository token may not admit objects.
		relay.token = strings.TrimSpace(s.config.Token)
		arguments = append(arguments, "--push-option="+protocol.AdmitObjectsOption+"="+id)
	}
	destination := s.newLFSDestination(token, options)
	defer destination.transport.CloseIdleConnections()
	missing, err := destination.listMissingObjects(source.lfsFiles.pointers)
	if err == nil && len(missing) > 0 && relay.isRefresh {
		err = relay.checkRefresh(source, options.existing, arguments, destination, missing)
	}
	if err == nil {
		err = destination.uploadObjects(source.lfsFiles, missing)
	}
	if err == nil {
		err = relay.retryPush(options.Name, source.directory, arguments)
	}
	if err != nil {
		return err
	}
	// A collection may have removed an object before the push pointed to it.
	if missing, err = destination.listMissingObjects(source.lfsFiles.pointers); err == nil {
		err = destination.uploadObjects(source.lfsFiles, missing)
	}
	if err != nil {
		return fmt.Errorf("the refs were pushed, but their LFS objects may be incomplete: %w", err)
	}
	return nil
}

// retryPush reads the refs again in each attempt, so git sends nothing after a push whose response was lost.
func (r pushRelay) retryPush(name, directory string, arguments []string) error {
	err := r.client.RetryPush(r.ctx, name, func(remote string) error {
		if r.remote = remote; r.trial == nil {
			r.printProgress("Pushing to %s", remote)
		} else {
			*r.sentUpdates = nil // No attempt can be applied.
		}
		return r.runPush(directory, arguments)
	})
	if err != nil {
		return fmt.Errorf("git push: %w", err)
	}
	return nil
}

// trialPush is an atomic push that cannot be applied, because it also creates both tag and a tag below it. The server finds
// that conflict in its last check but that of LFS objects, together with those of the other refs.
type trialPush struct {
	tag       string
	packBytes atomic.Int64
}

// Write counts the pack.
func (t *trialPush) Write(data []byte) (int, error) {
	t.packBytes.Add(int64(len(data)))
	return len(data), nil
}

// hasPassed reports whether the report of git push has no other fault than that conflict.
func (t *trialPush) hasPassed(report string) bool {
	return strings.Contains(report, t.tag+"\t[remote rejected]") && findRejection(report, t) == ""
}

// checkRefresh fails if existing would refuse the push or the LFS objects missing, which would outlast that refusal.
func (r pushRelay) checkRefresh(source *importSource, existing *api.Repository, arguments []string, destination lfsDestination, missing []lfs.Pointer) error {
	if source.objectFormat != existing.ObjectFormat {
		return fmt.Errorf("an LFS upload would fix its object format at %s, but that of the source is %s: delete the empty repository first", existing.ObjectFormat, source.objectFormat)
	}
	emptyTree, err := r.runGit(source.directory, "hash-object", "-t", "tree", "--stdin")
	if err != nil {
		return err
	}
	r.printProgress("Checking that the push would be accepted")
	r.trial, r.sentUpdates = &trialPush{tag: protocol.TagPrefix + "gitfleet-trial-" + rand.Text()}, new([]model.RefUpdate)
	refspec := emptyTree + ":" + r.trial.tag
	if err := r.retryPush(existing.Name, source.directory, append(slices.Clip(arguments), refspec, refspec+"/below")); err != nil {
		return err
	}
	return destination.checkQuota(missing, r.trial.packBytes.Load())
}

// findRejection returns the first ref in the report of git push that failed for a reason of its own, or "".
// It ignores the expected failures of trial, which may be nil. Release 0.5 checks LFS objects before conflicts.
func findRejection(report string, trial *trialPush) string {
	for line := range strings.SplitSeq(report, "\n") {
		rejection, isRejection := strings.CutPrefix(line, "!\t")
		switch {
		case !isRejection || strings.Contains(rejection, "(atomic push fail"):
		case trial != nil && (strings.Contains(rejection, trial.tag) || strings.Contains(rejection, "("+protocol.MissingLFSObjectReason)):
		default:
			return rejection
		}
	}
	return ""
}

// describeRejection adds the result of findRejection to err.
func describeRejection(rejection string, err error) error {
	switch {
	case rejection == "":
		return err
	case strings.Contains(rejection, "[rejected]"):
		return fmt.Errorf("%w: %s; --force overwrites the refs that differ from the source", err, rejection)
	}
	return fmt.Errorf("%w: %s", err, rejection)
}

// pushRelay connects one git push to a smart HTTP remote.
type pushRelay struct {
	*session
	remote, token string
	repositoryID  string
	transport     *http.Transport
	haves         []string
	objectFormat  string
	// sentUpdates has the commands of the last attempt that may have been applied.
	sentUpdates *[]model.RefUpdate
	isRefresh   bool
	// trial is nil for the real push.
	trial *trialPush
}

// runPush gives git the socket as descriptor 3.
func (r pushRelay) runPush(directory string, arguments []string) error {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return newFinalError(os.NewSyscallError("socketpair", err))
	}
	socket, gitSocket := os.NewFile(uintptr(descriptors[0]), "relay socket"), os.NewFile(uintptr(descriptors[1]), "git socket")
	defer socket.Close()
	var report, trialDiagnostics strings.Builder
	command := r.newGitCommand(directory, []string{"GIT_ALLOW_PROTOCOL=fd"}, arguments...)
	command.Stdout, command.ExtraFiles = &report, []*os.File{gitSocket}
	if r.trial != nil {
		r.trial.packBytes.Store(0)
		command.Stderr = &trialDiagnostics
	}
	err = command.Start()
	gitSocket.Close()
	if err != nil {
		return newFinalError(err)
	}
	relayErr := r.relayRequests(gitConnection{socket})
	// Unlike Close, this takes effect during a read of the request body. It fails only if git has exited.
	_ = unix.Shutdown(descriptors[0], unix.SHUT_RDWR)
	if err = command.Wait(); relayErr == nil && r.trial != nil && r.trial.hasPassed(report.String()) {
		return nil
	}
	fmt.Fprint(r.diagnostics, trialDiagnostics.String())
	switch {
	case relayErr != nil && !errors.Is(relayErr, errGitFailed):
		return relayErr
	case relayErr != nil || err != nil:
		return newFinalError(describeRejection(findRejection(report.String(), r.trial), errors.Join(relayErr, err)))
	}
	return nil
}

// errGitFailed marks an error on the socket to git, for which no other URL is tried.
var errGitFailed = errors.New("git stopped")

// newFinalError returns err in a form that client.RetryPush does not retry.
func newFinalError(err error) error {
	return &client.Error{Code: client.CodeInvalid, Message: err.Error()}
}

// gitConnection wraps the write errors of a socket in errGitFailed.
type gitConnection struct{ io.ReadWriter }

func (c gitConnection) Write(buffer []byte) (int, error) {
	byteCount, err := c.ReadWriter.Write(buffer)
	if err != nil {
		err = fmt.Errorf("%w: %w", errGitFailed, err)
	}
	return byteCount, err
}

func (r pushRelay) relayRequests(git io.ReadWriter) error {
	const advertisementPath = "/info/refs?service=" + protocol.ReceivePackService
	advertisement, err := r.sendRequest(http.MethodGet, advertisementPath, nil)
	if redirect, isRedirect := errors.AsType[stampRedirect](err); isRedirect {
		r.remote += smarthttp.FormatStampPath(redirect.stamp)
		advertisement, err = r.sendRequest(http.MethodGet, advertisementPath, nil)
	}
	if err != nil {
		return err
	}
	defer advertisement.Close()
	// Only HTTP has the line that names the service, and the flush packet after it.
	for range 2 {
		if _, _, err := pktline.NewReader(advertisement).ReadPacket(); err != nil {
			return fmt.Errorf("read the refs of %s: %w", r.remote, err)
		}
	}
	if err := r.relayAdvertisement(git, advertisement); err != nil {
		return err
	}
	unansweredUpdates := *r.sentUpdates
	body, err := r.readPushBody(bufio.NewReader(git))
	if err != nil {
		return fmt.Errorf("%w: %w", errGitFailed, err)
	}
	if body == nil {
		return nil
	}
	result, err := r.sendRequest(http.MethodPost, "/"+protocol.ReceivePackService, body)
	if client.IsRefused(err) {
		*r.sentUpdates = unansweredUpdates
	}
	if err != nil {
		return err
	}
	defer result.Close()
	_, err = io.Copy(git, result)
	return err
}

// relayAdvertisement inserts r.haves before the flush packet that ends advertisement.
func (r pushRelay) relayAdvertisement(git io.Writer, advertisement io.Reader) error {
	packets, err := io.ReadAll(advertisement)
	if err != nil {
		return err
	}
	packets = offerObjectFormat(packets, r.objectFormat)
	packets, hasFlush := bytes.CutSuffix(packets, pktline.AppendFlush(nil))
	if hasFlush {
		for _, id := range r.haves {
			packets = pktline.AppendLine(packets, id+" .have")
		}
		packets = pktline.AppendFlush(packets)
	}
	_, err = git.Write(packets)
	return err
}

// offerObjectFormat converts the SHA-1 advertisement of an empty repository for a source in the format sha256.
// The server then adopts that format, or rejects the push.
func offerObjectFormat(packets []byte, format string) []byte {
	const emptyRef = " capabilities^{}\x00object-format="
	_, line, _ := pktline.NewReader(bytes.NewReader(packets)).ReadPacket() // git reports a malformed packet.
	_, capabilities, isEmpty := strings.Cut(string(pktline.TrimNewline(line)), emptyRef+"sha1")
	if !isEmpty || format != object.SHA256.String() {
		return packets
	}
	zeroID := string(object.SHA256.AppendHex(nil, object.ID{}))
	return pktline.AppendFlush(pktline.AppendLine(nil, zeroID, emptyRef, format, capabilities))
}

// readPushBody returns nil if git has nothing to push. Git closes its output only after a pack.
func (r pushRelay) readPushBody(git *bufio.Reader) (io.Reader, error) {
	head := new(bytes.Buffer)
	commands, err := protocol.ReadPushRequest(io.TeeReader(git, head))
	if err != nil || len(commands.Updates) == 0 {
		return nil, err
	}
	// A second push could undo what others did after the first. Only a new repository that is still empty gets one.
	if *r.sentUpdates != nil && (r.isRefresh || !slices.Equal(*r.sentUpdates, commands.Updates)) {
		return nil, errors.New("the refs differ from the source after an unanswered push")
	}
	*r.sentUpdates = commands.Updates
	if !commands.HasPack() {
		return head, nil
	}
	// The request starts once git has compressed the objects, which can take longer than a proxy's timeout.
	if _, err := git.Peek(1); err != nil {
		return nil, fmt.Errorf("read the pack: %w", err)
	}
	if r.trial != nil {
		return io.MultiReader(head, io.TeeReader(git, r.trial)), nil
	}
	return io.MultiReader(head, git), nil
}

// stampRedirect is the response to a token that could repeat a push. Only its stamp is used, and not its host or path.
type stampRedirect struct{ stamp model.PushStamp }

func (r stampRedirect) Error() string { return "redirected to the stamp " + r.stamp.String() }

// sendRequest returns the body of a successful response. The caller closes it.
func (r pushRelay) sendRequest(method, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(r.ctx, method, r.remote+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	request.Header.Set(api.RepositoryIDHeader, r.repositoryID)
	request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
	response, err := httpidle.SendRequest(r.transport.RoundTrip, request, httpidle.DefaultTimeout) // A transport follows no redirect.
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	if location, err := response.Location(); err == nil && method == http.MethodGet {
		if stamp := smarthttp.FindStamp(location.Path); !stamp.IsZero() {
			return nil, stampRedirect{stamp}
		}
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes)) // The status is enough for the error.
	// A proxy can answer 503 after it has forwarded the request. Only a node quotes the request id in the body.
	requestID := response.Header.Get(api.RequestIDHeader)
	isFromNode := requestID != "" && bytes.Contains(message, []byte("(request "+requestID+")"))
	isRefused := response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable && isFromNode
	return nil, &client.Error{
		StatusCode: response.StatusCode,
		Retryable:  method == http.MethodGet && response.StatusCode >= http.StatusInternalServerError || isRefused,
		Message:    fmt.Sprintf("%s answered %s: %q", r.remote, response.Status, bytes.TrimSpace(message)),
	}
}
