// Package dashboard is the web page that every node serves at its admin address.
//
// The files in assets are served as they are written: there is no build step, and nothing comes from
// anywhere else. The page reads /api/overview and /api/explain, and changes nothing in the cluster.
//
// Keys and names are other people's text. The scripts only ever put them in text nodes, and the
// content security policy makes the browser refuse any attempt to turn a string into markup.
package dashboard

import (
	"embed"
	"net/http"
)

// Assets is the path under which the page's files are served.
const Assets = "/assets/"

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var files embed.FS

// Handler serves the page at /, and its files under Assets.
func Handler() http.Handler {
	assets := http.FileServerFS(files)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Cache-Control", "no-cache") // the node may have been upgraded
		if r.URL.Path == "/" {
			http.ServeFileFS(w, r, files, "assets/index.html")
			return
		}
		assets.ServeHTTP(w, r)
	})
}
