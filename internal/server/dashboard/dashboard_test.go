package dashboard

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
)

// The page itself is tested in a browser, against real nodes, in lab/demo.
func TestEveryFileIsServedUnderThePolicy(t *testing.T) {
	types := map[string]string{"": "text/html", ".js": "javascript", ".css": "text/css", ".svg": "image/svg"}
	names, _ := fs.Glob(files, "assets/*.[jcs]*")
	for _, name := range append(names, "") {
		response := httptest.NewRecorder()
		Handler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/"+name, nil))
		header := response.Header()
		if response.Code != http.StatusOK || !strings.Contains(header.Get("Content-Type"), types[path.Ext(name)]) ||
			!strings.HasPrefix(header.Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("/%s: %d %v", name, response.Code, header)
		}
	}
}
