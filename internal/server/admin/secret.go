package admin

import (
	"crypto/subtle"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
)

// With Auth on and no TLS, a node that has no lease on the users and roles obeys only those who can read a file in its data
// directory. They give its contents as the password of the user with no name, or in a header beside a user's password.
const (
	secretHeader     = "Shapeshift-Secret"
	secretPathHeader = "Shapeshift-Secret-Path" // of a refusal
)

func (s *server) showsSecret(r *http.Request) bool {
	shown := r.Header.Get(secretHeader)
	if name, password, given := r.BasicAuth(); given && name == "" {
		shown = password
	}
	if shown == "" {
		return false
	}
	_, secret, err := s.Secret()
	return err == nil && subtle.ConstantTimeCompare([]byte(shown), []byte(secret)) == 1
}

// askForSecret tells a Client where the secret is, and returns the same for a person.
func (s *server) askForSecret(w http.ResponseWriter) (advice string) {
	path, _, err := s.Secret()
	if err != nil {
		return fmt.Sprintf("nor can it use the file %s in its data directory, which stands in for one (%v); "+
			"put 20 or more random letters there, and give --user :LETTERS", datadir.SecretName, err)
	}
	w.Header().Set(secretPathHeader, url.PathEscape(path))
	return fmt.Sprintf("run the command on its machine, as a user who can read %q, and give --user NAME:PASSWORD of a root user; "+
		"or from anywhere give --user :SECRET, with an empty name and the contents of that file", path)
}

// localSecret returns the secret that a refusal asks for, if this process can read it, or else "". It reads no other file,
// whatever the answer names.
func localSecret(refusal *http.Response) string {
	path, err := url.PathUnescape(refusal.Header.Get(secretPathHeader))
	if err != nil || filepath.Base(path) != datadir.SecretName {
		return ""
	}
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	secret, _ := io.ReadAll(io.LimitReader(file, 1024)) // the node refuses a part of it
	return strings.TrimSpace(string(secret))
}
