package bucket

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// S3 is how to reach an S3-compatible store.
type S3 struct {
	Endpoint     string
	Region       string
	AccessKey    string
	SecretKey    string
	SessionToken string
}

// transport uses no proxy, whatever the environment says.
var transport = &http.Transport{
	DialContext:           (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
	TLSHandshakeTimeout:   10 * time.Second,
	ResponseHeaderTimeout: 20 * time.Second,
	IdleConnTimeout:       time.Minute,
	MaxIdleConnsPerHost:   8,
	DisableCompression:    true,
}

type s3Bucket struct {
	client         minio.Core
	bucket, prefix string
}

func openS3(endpoint *url.URL, path string, access *S3) (Bucket, error) {
	name, prefix, _ := strings.Cut(path+"/", "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, err
	}
	// For Amazon's endpoints the library takes the host from the region.
	named := s3utils.GetRegionFromURL(*endpoint)
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(access.AccessKey, access.SecretKey, access.SessionToken),
		Region: cmp.Or(named, access.Region, "us-east-1"),
		Secure: endpoint.Scheme == "https", Transport: transport, BucketLookup: minio.BucketLookupPath, MaxRetries: 4,
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack.")) // or else it would use another of Amazon's hosts
	if named != "" {
		// This only signs. The library puts another region's host in place of one that it does not know.
		signed, err := client.Presign(context.Background(), http.MethodGet, name, "probe", lentFor, nil)
		if err != nil || s3utils.GetRegionFromURL(*signed) != named {
			return nil, fmt.Errorf("this release cannot reach Amazon's region %.40q; use a bucket in another", named)
		}
	}
	return s3Bucket{*client, name, prefix}, nil
}

// brief keeps only the status and code of a server's refusal. The rest may repeat credentials, or be a page of some
// server that is not a store at all.
func brief(err error) error {
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	case lasts(refusal):
		return fmt.Errorf("the store answered %d, %.40q; %w", refusal.StatusCode, refusal.Code, ErrRefused)
	case refusal.StatusCode != 0:
		return fmt.Errorf("the store answered %d, %.40q", refusal.StatusCode, refusal.Code)
	}
	return err
}

// passingCodes can come with the status 400, though nothing is wrong with the request. The library also retries an expired
// token, which cannot help here, since the credentials are fixed.
var passingCodes = []string{
	"IncompleteBody", "BadDigest", "RequestError", "RequestTimeout", "InternalError",
	"Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled", "SlowDown", "SlowDownRead", "SlowDownWrite",
}

// lasts reports whether a refusal is of the request itself, and not for load, a conflict or a broken transfer.
func lasts(refusal minio.ErrorResponse) bool {
	switch refusal.StatusCode {
	case http.StatusMovedPermanently, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed:
		return true
	case http.StatusBadRequest:
		return !slices.Contains(passingCodes, refusal.Code)
	}
	return false
}

func (b s3Bucket) object(name string, use func(key string) error) error {
	if !fs.ValidPath(name) {
		return fs.ErrInvalid
	}
	return brief(use(b.prefix + name))
}

func (b s3Bucket) Put(ctx context.Context, name string, data []byte) error {
	return b.object(name, func(key string) error {
		options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
		_, err := b.client.Client.PutObject(ctx, b.bucket, key, bytes.NewReader(data), int64(len(data)), options)
		return err
	})
}

func (b s3Bucket) Get(ctx context.Context, name string, limit int64) (data []byte, err error) {
	err = b.object(name, func(key string) error {
		body, info, _, err := b.client.GetObject(ctx, b.bucket, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		data, err = readAll(body, info.Size, limit)
		return err
	})
	return data, err
}

func (b s3Bucket) List(ctx context.Context) (names []string, err error) {
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if object.Err != nil {
			return nil, brief(object.Err)
		}
		names = append(names, strings.TrimPrefix(object.Key, b.prefix))
	}
	return names, ctx.Err()
}

func (b s3Bucket) Remove(ctx context.Context, name string) error {
	return b.object(name, func(key string) error {
		return b.client.RemoveObject(ctx, b.bucket, key, minio.RemoveObjectOptions{})
	})
}
