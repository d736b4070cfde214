package bucket

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// lentFor is twice the skew that S3 allows a signer's clock.
const lentFor = 30 * time.Minute

// Lent is a few presigned requests to an S3 store. It has no secret key, and allows nothing else.
type Lent struct {
	Base    string            `json:"base"`    // the URL that a name is added to
	Queries map[string]string `json:"queries"` // by the method, a space and the name
}

// Lend returns a location to send to another process, which can then get some files, and put one unless that name is empty.
func (l Location) Lend(ctx context.Context, put string, get ...string) (Location, error) {
	opened, err := l.Open()
	b, isS3 := opened.(s3Bucket)
	if !isS3 {
		return l, err
	}
	lent := &Lent{Queries: make(map[string]string)}
	for _, name := range append(get, put) {
		method := http.MethodGet
		if name == "" {
			continue
		} else if name == put {
			method = http.MethodPut
		}
		signed, err := b.client.Presign(ctx, method, b.bucket, b.prefix+name, lentFor, nil)
		if err != nil {
			return Location{}, err
		}
		object, query, _ := strings.Cut(signed.String(), "?")
		lent.Base, lent.Queries[method+" "+name] = strings.TrimSuffix(object, name), query
	}
	return Location{Path: l.Path, Lent: lent}, nil
}

// do follows no redirect, and its errors have no URL. It sends no Content-MD5: Amazon refuses one that is not signed, and
// the URL is signed before the data is known.
func (l *Lent) do(ctx context.Context, method, name string, data []byte, limit int64) ([]byte, error) {
	query, lent := l.Queries[method+" "+name]
	request, err := http.NewRequestWithContext(ctx, method, l.Base+name+"?"+query, bytes.NewReader(data))
	if err != nil || !lent || !strings.HasSuffix(request.URL.Path, "/"+name) {
		return nil, fs.ErrPermission
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode != http.StatusOK:
		refusal := minio.ErrorResponse{StatusCode: response.StatusCode}
		_ = xml.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(&refusal) // or else it has no code
		return nil, brief(refusal)
	case method == http.MethodPut:
		return nil, nil
	}
	return readAll(response.Body, response.ContentLength, limit)
}

// Put implements Bucket.
func (l *Lent) Put(ctx context.Context, name string, data []byte) error {
	_, err := l.do(ctx, http.MethodPut, name, data, 0)
	return err
}

// Get implements Bucket.
func (l *Lent) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	return l.do(ctx, http.MethodGet, name, nil, limit)
}

// List is never lent.
func (*Lent) List(context.Context) ([]string, error) { return nil, fs.ErrPermission }

// Remove is never lent.
func (*Lent) Remove(context.Context, string) error { return fs.ErrPermission }
