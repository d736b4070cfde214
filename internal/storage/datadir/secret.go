package datadir

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
)

// SecretName is the name of the file by which an operator proves to have access to the directory.
const SecretName = "operator-secret"

// leastSecret is the length below which the file counts as damaged.
const leastSecret = 20

var makingSecret sync.Mutex

// Secret returns the absolute path of that file, and what it holds. It makes a new secret if there is none, so deleting the
// file changes it.
func (d *Dir) Secret() (path, secret string, err error) {
	makingSecret.Lock()
	defer makingSecret.Unlock()
	data, err := d.files.readFile(d.at(SecretName))
	data = bytes.TrimSpace(data)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) < leastSecret {
		data = []byte(rand.Text())
		err = d.writeFile(d.at(SecretName), append(data, '\n'))
	}
	if err != nil {
		return "", "", err
	}
	path, err = filepath.Abs(d.at(SecretName))
	return path, string(data), err
}
