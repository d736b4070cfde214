package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() {
	register("backup-s3", "P123 P120 P131", "backups with leases go to an S3 store while nodes fail; needs SeaweedFS's weed, curl and a network namespace", backupS3)
}

const accessKey, secretKey = "audit-access-key", "audit-secret-key"

// s3 starts a store with the bucket "backups". It returns the environment for it, which no node is given.
func (t *T) s3() []string {
	if os.Getenv("PRIVATE_NETWORK") == "" {
		t.stop("not tested: no network namespace")
	}
	const endpoint = "http://127.0.0.1:8333"
	dir := t.path("s3.backup")
	t.must(os.Mkdir(dir, 0o700))
	t.must(os.WriteFile(dir+"/s3.json", fmt.Appendf(nil, `{"identities": [{"name": "audit", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKey, secretKey), 0o600))
	cmd := exec.Command("weed", strings.Fields("server -dir=. -ip=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64 -volume.max=30 "+
		"-volume.minFreeSpace=0 -s3 -s3.config=s3.json -filer.localSocket=filer.sock -s3.localSocket=s3.sock")...)
	cmd.Dir, cmd.Env, cmd.SysProcAttr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	t.must(cmd.Start())
	t.cleanups = append(t.cleanups, func() { cmd.Process.Kill(); cmd.Wait() })
	if !eventually(time.Minute, func() bool {
		return exec.Command("curl", "-sf", "-m5", "--noproxy", "*", "-XPUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-u", accessKey+":"+secretKey, endpoint+"/backups").Run() == nil
	}) {
		t.stop("not tested: no bucket could be made")
	}
	return []string{"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_ENDPOINT_URL=" + endpoint}
}

func backupS3(t *T) {
	const to, ttl = "s3://backups/audit", 600
	env, c := t.s3(), t.cluster("a,b,c", 1)
	c.spread()
	var shown strings.Builder
	run := func(meanwhile func(), args ...string) Output {
		_, wait := launchOf("env", "", append(append(env, binary), args...)...)
		meanwhile()
		o := wait()
		shown.WriteString(o.String())
		if t.logf("$ %v: %.600v", args, o); !t.expect(o.rc == 0, "P120", "%v fails", args) {
			t.stop("nothing can be compared")
		}
		return o
	}
	a := c.nodes[0]
	a.awkward(10)
	lease, err := pb.NewLeaseClient(a.conn).LeaseGrant(within(20), &pb.LeaseGrantRequest{TTL: ttl})
	t.must(err)
	_, err = a.kv.Put(within(20), &pb.PutRequest{Key: []byte(receipt("y/")), Lease: lease.ID})
	t.must(err)
	l, b := c.load(), Backup{file: to}
	l.reshape()
	for i := range 3 {
		sleep(4)
		b.began = time.Now()
		run(func() { sleep(0.15); c.fault(c.nodes[1+i%2], i, 3) }, "backup", "--to", to, fmt.Sprint("--incremental=", i > 0), "--admin", a.admin())
	}
	var listed []struct{ Revision int64 }
	t.must(json.Unmarshal([]byte(run(func() {}, "backups", to, "--json").out), &listed))
	b.rev = listed[len(listed)-1].Revision
	l.stop()
	m, target := c.verify(), t.single()
	began := time.Now()
	run(func() {}, "restore", "--from", to, "--no-policies", "--admin", target.admin())
	left, err := pb.NewLeaseClient(target.conn).LeaseTimeToLive(within(20), &pb.LeaseTimeToLiveRequest{ID: lease.ID, Keys: true})
	t.expect(len(left.GetKeys()) == 1 && float64(left.GetTTL()+1) >= ttl-time.Since(began).Seconds(), "P131", "the restored lease: %v %v", left, err)
	t.compare(b, m, c, target)
	for _, n := range append(c.all(), target) {
		log, err := os.ReadFile(n.logPath())
		t.must(err)
		shown.Write(log)
		t.expect(n.corrupt(secretKey, secretKey) == 0, "P123", "%s has the secret key in its memory", n.name)
	}
	t.expect(target.corrupt(target.data, target.data) > 0, "the checker", "a node's memory could not be searched")
	for _, credential := range []string{accessKey, secretKey} {
		t.expect(!strings.Contains(shown.String(), credential), "P123", "%s was printed or logged", credential)
		t.expect(c.holders(credential) == nil && target.c.holders(credential) == nil, "P123", "%s was stored", credential)
	}
}
