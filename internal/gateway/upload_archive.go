package gateway

import (
	"fmt"
	"net/http"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/git/pktline"
)

// matchUploadArchive returns the repository name if request comes from `git archive --remote`.
func matchUploadArchive(request *http.Request) (name string, ok bool) {
	name, ok = strings.CutSuffix(request.URL.Path, "/git-upload-archive")
	name = strings.TrimSuffix(strings.Trim(name, "/"), ".git")
	return name, ok && request.Method == http.MethodPost && api.ValidateName(name) == nil
}

// refuseUploadArchive answers within the protocol, because Git does not display the body of a failed POST.
// The answer depends only on the URL, so it needs no token.
func (s *Server) refuseUploadArchive(writer http.ResponseWriter, request *http.Request, name string) {
	s.git.Admission.PaceRejection(request.Context())
	message := fmt.Sprintf("ERR git archive --remote is not served: download a tar.gz with GET %.500s/v1/repos/%s/archive?ref=REF", s.getBaseURL(request), name)
	writer.Header().Set("Content-Type", "application/x-git-upload-archive-result")
	_, _ = writer.Write(pktline.AppendFlush(pktline.AppendLine(nil, message))) // The client is gone if this fails.
}
