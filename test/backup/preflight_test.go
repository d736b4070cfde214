package backup_test

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestARestoreThatCannotFinishWritesNothingAndNamesTheRemedy(t *testing.T) {
	t.Parallel()
	const large = "--max-request-bytes=4000000"
	source := start(t, "a", large)
	source.succeeds("policy", "set", "--prefix", "a/", "--protocols", "rowaa")
	source.succeeds("policy", "set", "--prefix", "b/", "--sites", "a")
	for i := range 50 { // 105 MiB, of which half compresses to nothing
		value := make([]byte, 2_200_000)
		if i%2 == 0 {
			rand.Read(value)
		}
		_, err := pb.NewKVClient(source.kv.ActiveConnection()).Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, "b/", i), Value: value})
		must(t, err)
	}
	file := filepath.Join(t.TempDir(), "backup")
	source.succeeds("backup", file)

	refusal := func(remedy string, target store) string {
		t.Helper()
		output, err := target.cli("restore", file)
		found := regexp.MustCompile(remedy).FindString(output)
		if err == nil || found == "" {
			t.Errorf("got %q, want a refusal with %q", output, remedy)
		}
		if keys, policies := len(target.contents(0)), target.policies(); keys+len(policies) > 0 {
			t.Errorf("%q left %d keys, and the policies %v", output, keys, policies)
		}
		return found
	}
	refusal("--no-policies", start(t, "x", large))
	refusal("--max-disk-mib", start(t, "a", large, "--max-disk-mib=64"))
	var flag, value string
	fmt.Sscan(refusal(`--max-request-bytes \d+`, start(t, "a")), &flag, &value)
	start(t, "a", flag+"="+value, "--max-disk-mib=128").succeeds("restore", file)
}
