package gateway

import (
	"encoding/json"
	"net/http"
	"strings"

	"gitfleet/api"
)

const lfsRefusal = "Git LFS is not supported by this server: commit the files as ordinary blobs, or set lfs.url to an LFS server. " +
	"To clone only the pointer files, set GIT_LFS_SKIP_SMUDGE=1"

// isLFSRequest reports whether request is below the LFS endpoint that a client derives from a remote.
func isLFSRequest(request *http.Request) bool {
	name, _, found := strings.Cut(request.URL.Path, "/info/lfs/")
	return found && !strings.HasPrefix(request.URL.Path, "/v1/repos/") &&
		api.ValidateName(strings.TrimSuffix(strings.Trim(name, "/"), ".git")) == nil
}

// refuseLFS answers in the error format of the LFS API, which git-lfs displays. It does not retry a 501.
// The answer depends only on the URL, so it needs no token.
func (s *Server) refuseLFS(writer http.ResponseWriter, request *http.Request) {
	s.git.Admission.PaceRejection(request.Context())
	writer.Header().Set("Content-Type", "application/vnd.git-lfs+json")
	writer.WriteHeader(http.StatusNotImplemented)
	_ = json.NewEncoder(writer).Encode(map[string]string{"message": lfsRefusal}) // The client is gone if this fails.
}
