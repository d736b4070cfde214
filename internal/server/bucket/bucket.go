// Package bucket keeps whole files in a directory, or under a path of an S3-compatible store.
//
// A file appears only once it is whole and durable. No name leads outside the bucket. No host is contacted but the
// endpoint that is named, or for Amazon's global one that of the region. No credentials are used but those that are given.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"path/filepath"
	"strings"
)

// A Bucket holds files, whose names are paths with slashes.
type Bucket interface {
	// Put writes a file. The caller must have chosen a name that is not in use.
	Put(ctx context.Context, name string, data []byte) error
	// Get reads a file of at most limit bytes. If there is none, its error is fs.ErrNotExist.
	Get(ctx context.Context, name string, limit int64) ([]byte, error)
	// List returns the names at the top level.
	List(ctx context.Context) ([]string, error)
	Remove(ctx context.Context, name string) error
}

// ErrTooLong reports a file that exceeds the limit of a Get.
var ErrTooLong = errors.New("it is longer than it should be")

// ErrRefused reports an answer of an S3 store that asking again would not change.
var ErrRefused = errors.New("check the credentials, the region and the bucket's settings")

// A Location says where a bucket is. Neither its JSON nor its String has the secret key.
type Location struct {
	Path string `json:"path"` // absolute, or in S3 the bucket's name and then any path within it
	S3   *S3    `json:"-"`
	Lent *Lent  `json:"lent,omitempty"` // in place of S3
}

// Parse reads a directory's path, or s3://BUCKET/PATH. It uses access only for the latter.
func Parse(text string, access S3) (Location, error) {
	scheme, rest, isURL := strings.Cut(text, "://")
	switch {
	case text == "", isURL && !strings.EqualFold(scheme, "s3"), !isURL && strings.HasPrefix(strings.ToLower(text), "s3:"):
		return Location{}, errors.New("give a directory, or s3://BUCKET/PATH")
	case strings.TrimSpace(text) != text, strings.ContainsAny(text[:1], `~"'$`):
		return Location{}, errors.New("the destination has spaces around it, or starts with ~, $ or a quotation mark; give its whole path")
	case !isURL:
		absolute, err := filepath.Abs(text)
		return Location{Path: absolute}, err
	case strings.ContainsAny(rest, "@?#"): // which may hold a secret, and so is not repeated
		return Location{}, errors.New("give only s3://BUCKET/PATH, with the credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	rest = strings.TrimRight(rest, "/")
	if path.Clean("/"+rest) != "/"+rest {
		return Location{}, errors.New("give s3://BUCKET/PATH, with no part that is empty or only dots")
	}
	l := Location{Path: rest, S3: &access}
	_, err := l.Open()
	return l, err
}

func (l Location) String() string {
	if l.S3 != nil || l.Lent != nil {
		return "s3://" + l.Path
	}
	return l.Path
}

// Identity tells a bucket from others, even from one with the same path in another store.
func (l Location) Identity() string {
	if l.S3 != nil {
		return strings.ToLower(strings.TrimSuffix(l.S3.Endpoint, "/")) + "/" + l.Path
	}
	return l.Path
}

// Create makes a directory that does not exist. It does nothing for an S3 store.
func (l Location) Create() error {
	if l.S3 != nil {
		return nil
	}
	return makeDirectory(l.Path)
}

// Open checks a location, and does no I/O.
func (l Location) Open() (Bucket, error) {
	if l.Lent != nil {
		return l.Lent, nil
	}
	if l.S3 == nil {
		if !filepath.IsAbs(l.Path) {
			return nil, fmt.Errorf("%q is not an absolute path", l.Path)
		}
		return directory(l.Path), nil
	}
	endpoint, err := url.Parse(strings.TrimSuffix(l.S3.Endpoint, "/"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || *endpoint != (url.URL{Scheme: endpoint.Scheme, Host: endpoint.Host}) {
		return nil, errors.New("give --s3-endpoint as https://HOST or http://HOST:PORT, with nothing more")
	}
	if l.S3.AccessKey == "" || l.S3.SecretKey == "" {
		return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return openS3(endpoint, l.Path, l.S3)
}

// readAll reads a file whose size is negative if it is unknown, as that of an answer in chunks is.
func readAll(in io.Reader, size, limit int64) ([]byte, error) {
	if size > limit {
		return nil, ErrTooLong
	}
	if size < 0 {
		data, err := io.ReadAll(io.LimitReader(in, limit+1))
		if int64(len(data)) > limit {
			return nil, ErrTooLong
		}
		return data, err
	}
	data := make([]byte, size)
	_, err := io.ReadFull(in, data)
	return data, err
}
