// Package statuspage serves the operator's read-only status page. Its files contain no data:
// the page asks for a token and calls the REST API with it.
package statuspage

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// Trusted Types make any assignment of markup throw, so names from repositories can only become text.
const contentSecurityPolicy = "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// NewHandler returns a handler that serves the page at "/".
func NewHandler() http.Handler {
	root, _ := fs.Sub(files, "static") // The name is a valid path.
	server := http.FileServerFS(root)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "no-cache")
		server.ServeHTTP(writer, request)
	})
}
