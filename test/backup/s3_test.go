package backup_test

import (
	"bytes"
	"fmt"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

const accessKey, secretKey = "the-access-key", "the-secret-key"

// startSeaweedFS returns the endpoint of a real S3 server on loopback, which has the bucket "backups".
func startSeaweedFS(t *testing.T) string {
	weed, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("this needs SeaweedFS's `weed` on the PATH")
	}
	dir, address := t.TempDir(), labtest.Address(t)
	const identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`
	must(t, os.WriteFile(filepath.Join(dir, "s3.json"), fmt.Appendf(nil, identities, accessKey, secretKey), 0o600))
	port := func(address string) string { _, port, _ := net.SplitHostPort(address); return port }
	args := strings.Fields("server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -s3.ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none " +
		"-master.volumeSizeLimitMB=64 -volume.max=30 -volume.minFreeSpace=0 -s3 -s3.config=s3.json -s3.port.iceberg=0 " +
		"-filer.localSocket=filer.sock -s3.localSocket=s3.sock -s3.port=" + port(address))
	for _, flag := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc") {
		args = append(args, "-"+flag+"="+port(labtest.Address(t)))
	}
	server := exec.CommandContext(t.Context(), weed, args...)
	server.Dir, server.Env = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	must(t, err)
	labtest.Eventually(t, timeout, "the server makes a bucket", func() bool {
		return client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) == nil
	})
	return "http://" + address
}

func TestBackupsGoToAnS3Store(t *testing.T) {
	t.Parallel()
	const to = "s3://backups/every day"
	endpoint := startSeaweedFS(t)
	source, target := start(t, "a"), start(t, "a")
	var shown []byte
	run := func(secret, want string, args ...string) {
		t.Helper()
		command := exec.Command(labtest.Binary(t), append(args, "--s3-endpoint", endpoint)...)
		command.Env = []string{"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secret}
		output, err := command.CombinedOutput()
		if shown = append(shown, output...); (err == nil) != (secret == secretKey) || !strings.Contains(string(output), want) {
			t.Fatalf("%v printed %q (%v), want %q in it", args, output, err, want)
		}
	}
	var mu sync.Mutex
	var sent []byte
	for _, s := range []*store{&source, &target} {
		node := s.admin.Addr
		proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", node
			request, _ := httputil.DumpRequest(r.Out, true)
			mu.Lock()
			defer mu.Unlock()
			sent = append(sent, request...)
		}})
		defer proxy.Close()
		s.admin.Addr = proxy.URL
	}
	source.fill("key/", "first")
	run(secretKey+"-wrong", "403", "backup", "--to", to, "--admin", source.admin.Addr)
	run(secretKey, "saved 500 keys", "backup", "--to", to, "--admin", source.admin.Addr)
	source.clear("key/1")
	run(secretKey, "saved 100 keys", "backup", "--to", to+"/", "--incremental", "--admin", source.admin.Addr)
	run(secretKey, "incremental", "backups", to)
	run(secretKey, "restored 400 keys", "restore", "--from", to, "--admin", target.admin.Addr)
	target.has(source.contents(0))
	for _, s := range []store{source, target} {
		log, err := os.ReadFile(s.lab.Nodes()[0].Log)
		must(t, err)
		shown = append(shown, log...)
	}
	if bytes.Contains(shown, []byte(secretKey)) || bytes.Contains(shown, []byte(accessKey)) {
		t.Error("a credential was printed or logged")
	}
	mu.Lock()
	defer mu.Unlock()
	if bytes.Contains(sent, []byte(secretKey)) || !bytes.Contains(sent, []byte(`"export"`)) {
		t.Error("a node was sent the secret key, or no task was seen")
	}
}
