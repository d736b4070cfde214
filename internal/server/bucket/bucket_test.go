package bucket

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestLocationsAsPeopleTypeThem(t *testing.T) {
	access := S3{Endpoint: "http://127.0.0.1:1/", AccessKey: "id", SecretKey: "hush"}
	for text, want := range map[string]string{
		"/mnt/a b/": "/mnt/a b", "s3://name": "s3://name", "S3://name/daily/": "s3://name/daily",
		"": "", "s3://": "", "s3:/name": "", "s3://name//x": "", "s3://name/../x": "", "gs://name": "", "~/backups": "",
		" /mnt": "", "/mnt\r": "", `"/mnt"`: "", "$DIR": "", "s3://id:hush@name": "", "https://id:hush@host/name": "",
	} {
		l, err := Parse(text, access)
		if err == nil && l.String() != want || err != nil && (want != "" || strings.Contains(err.Error(), "hush")) {
			t.Errorf("%q gave %v and %v, want %q", text, l, err, want)
		}
	}
	for _, access.Endpoint = range []string{"", "127.0.0.1:1", "http://id:hush@127.0.0.1:1", "http://127.0.0.1:1/name", "http://"} {
		if _, err := Parse("s3://name", access); err == nil || strings.Contains(err.Error(), "hush") {
			t.Errorf("the endpoint %q gave %v", access.Endpoint, err)
		}
	}
}

func TestNoNameLeavesADirectoryOrReplacesAFile(t *testing.T) {
	dir, outside, ctx := t.TempDir(), t.TempDir(), t.Context()
	b := directory(dir)
	err := errors.Join(b.Put(ctx, "a/b", []byte("first")), directory(outside).Put(ctx, "old", nil), os.Symlink(outside, filepath.Join(dir, "link")))
	if err != nil {
		t.Fatal(err)
	}
	for _, way := range []string{outside, "../" + filepath.Base(outside), "link"} {
		if _, err := b.Get(ctx, way+"/old", 9); err == nil || b.Put(ctx, way+"/new", nil) == nil {
			t.Errorf("%s leads outside", way)
		}
	}
	err = b.Put(ctx, "a/b", []byte("second"))
	if data, _ := b.Get(ctx, "a/b", 9); err == nil || string(data) != "first" {
		t.Errorf("a second put gave %v, and left %q", err, data)
	}
}

func TestOnePathInTwoStoresIsTwoBuckets(t *testing.T) {
	at := func(endpoint string) string { return Location{Path: "name", S3: &S3{Endpoint: endpoint}}.Identity() }
	if one := at("http://127.0.0.1:1"); one == at("http://127.0.0.1:2") || one != at("HTTP://127.0.0.1:1/") {
		t.Errorf("%s is not told from other stores, or is from itself", one)
	}
}
