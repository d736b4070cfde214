package wan

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

const (
	trafficEnv   = "WAN_BENCH_TRAFFIC"
	benchDelay   = 40 * time.Millisecond
	benchLength  = 3 * time.Second
	benchStreams = 550
)

// traffic is what the benchmark asks of its child process.
type traffic struct {
	Proxy      string // empty for direct connections
	Rate, Size int    // writes a second, and their mean size
}

// BenchmarkRelay reports the network's CPU, and how much later than its delay each write arrives.
// The traffic comes from a child process, so that its CPU is not counted. "direct" bypasses the
// network, and shows the lateness of the measurement itself.
func BenchmarkRelay(b *testing.B) {
	for _, c := range []struct {
		name       string
		rate, size int
	}{{"light", 2_000, 500}, {"half", 50_000, 2700}, {"peak", 150_000, 2700}, {"direct", 150_000, 2700}} {
		b.Run(c.name, func(b *testing.B) {
			network := start(b, topology.Uniform(2*benchDelay, "a", "b"))
			load := traffic{Rate: c.rate, Size: c.size}
			if c.name != "direct" {
				load.Proxy = network.Proxy("a")
			}
			for b.Loop() {
				before := cpuTime(b)
				results := runChild(b, load, attach(b, network, "b"))
				results["cores"] = float64(cpuTime(b)-before) / float64(benchLength)
				for unit, value := range results {
					b.ReportMetric(value, unit)
				}
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func cpuTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	check(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func runChild(b *testing.B, load traffic, listener *net.TCPListener) (results map[string]float64) {
	file, err := listener.File()
	check(b, err)
	defer file.Close()
	spec, err := json.Marshal(load)
	check(b, err)
	child := exec.Command(os.Args[0], "-test.run=^TestBenchTraffic$")
	child.Env = append(os.Environ(), trafficEnv+"="+string(spec), "GOMAXPROCS=10")
	child.ExtraFiles = []*os.File{file}
	output, err := child.Output()
	if err != nil {
		b.Fatalf("%v: %s", err, output)
	}
	line, _, _ := bytes.Cut(output, []byte("\n"))
	check(b, json.Unmarshal(line, &results))
	return results
}

// TestBenchTraffic is the child process of BenchmarkRelay.
func TestBenchTraffic(t *testing.T) {
	var load traffic
	if json.Unmarshal([]byte(os.Getenv(trafficEnv)), &load) != nil {
		t.Skip("run only by BenchmarkRelay")
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	check(t, err)
	conns := make([]net.Conn, benchStreams)
	took := make([][]time.Duration, benchStreams)
	var senders, receivers sync.WaitGroup
	for i := range conns {
		receivers.Go(func() { took[i] = receiveStamped(listener) })
		senders.Go(func() {
			var err error
			if load.Proxy == "" {
				conns[i], err = net.Dial("tcp", listener.Addr().String())
			} else {
				conns[i], err = connect(t.Context(), load.Proxy, listener.Addr().String())
			}
			if err != nil {
				panic(err)
			}
		})
	}
	senders.Wait()
	const writers = 5
	for share := range slices.Chunk(conns, benchStreams/writers) {
		senders.Go(func() { sendStamped(share, load.Rate/writers, load.Size) })
	}
	receivers.Wait()

	all := slices.Concat(took...)
	slices.Sort(all)
	late := func(percent int) float64 {
		d := all[len(all)*percent/100]
		if load.Proxy != "" {
			d -= benchDelay
		}
		return float64(d.Microseconds())
	}
	check(t, json.NewEncoder(os.Stdout).Encode(map[string]float64{
		"p50-µs": late(50), "p99-µs": late(99), "writes/s": float64(len(all)) / benchLength.Seconds(),
	}))
}

// sendStamped makes Poisson writes, spinning between them: sleeping would send them in bursts,
// which are cheaper to relay.
func sendStamped(conns []net.Conn, rate, meanSize int) {
	message := make([]byte, 16+2*meanSize)
	for next, end := now(), now()+benchLength; now() < end; {
		if now() < next {
			continue
		}
		next += time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate))
		size := rand.IntN(2 * meanSize)
		binary.BigEndian.PutUint64(message, uint64(now()))
		binary.BigEndian.PutUint64(message[8:], uint64(size))
		if _, err := conns[rand.IntN(len(conns))].Write(message[:16+size]); err != nil {
			panic(err)
		}
	}
	for _, conn := range conns {
		conn.Close()
	}
}

func receiveStamped(listener net.Listener) (took []time.Duration) {
	conn, err := listener.Accept()
	if err != nil {
		panic(err)
	}
	reader := bufio.NewReaderSize(conn, 32<<10)
	header := make([]byte, 16)
	for {
		if _, err := io.ReadFull(reader, header); err != nil {
			return took
		}
		if _, err := reader.Discard(int(binary.BigEndian.Uint64(header[8:]))); err != nil {
			panic(err)
		}
		took = append(took, now()-instant(binary.BigEndian.Uint64(header)))
	}
}
