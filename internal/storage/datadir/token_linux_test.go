package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestATokenIsOfOneFileAndOneProcess(t *testing.T) {
	dir, err := os.MkdirTemp("/dev/shm", "token")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(dir)
	open := func(name, want string) *TokenFile {
		t.Helper()
		token, err := OpenToken(dir, name)
		if err != nil {
			t.Fatal(err)
		}
		if got := token.Load(); string(got) != want {
			t.Errorf("%s has the token %q, want %q", name, got, want)
		}
		return token
	}
	first := open("node", "")
	if _, err := OpenToken(dir, "node"); err == nil {
		t.Error("a token was opened twice")
	}
	err = errors.Join(first.Store([]byte("last")), first.Close(), open("node", "last").Close())
	text, readErr := os.ReadFile(filepath.Join(dir, "node"))
	err = errors.Join(err, readErr, os.WriteFile(filepath.Join(dir, "copy"), text, 0o600), open("copy", "").Close(),
		os.Symlink("node", filepath.Join(dir, "link")), os.Chmod(filepath.Join(dir, "copy"), 0o666))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"link", "copy"} {
		if _, err := OpenToken(dir, name); err == nil {
			t.Errorf("%s was opened, though another user could have made it", name)
		}
	}
}
