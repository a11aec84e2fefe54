// Package dashboard holds the web page that shows a cluster at a glance, and the overview that
// it polls. Its files are served as they are written, with no build step; CI checks their JSDoc types.
//
// The page must be served from the same origin as the JSON routes that it reads: /v1/ and /overview.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// Handler serves the page and its scripts.
func Handler() http.Handler {
	static, _ := fs.Sub(files, "static") // It fails only for a malformed name.
	return http.FileServerFS(static)
}
