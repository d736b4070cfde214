package wan

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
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
				for unit, value := range runChild(b, load, attach(b, network, "b")) {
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
	child.Env = append(os.Environ(), trafficEnv+"="+string(spec), "GOMAXPROCS=16")
	child.ExtraFiles = []*os.File{file}
	child.Stderr = os.Stderr
	stdout, err := child.StdoutPipe()
	check(b, err)
	check(b, child.Start())

	// The CPU is sampled once the child says that it is connected, and before it hangs up.
	const sample = benchLength * 9 / 10
	output := json.NewDecoder(stdout)
	check(b, output.Decode(new(string)))
	before := cpuTime(b)
	time.Sleep(sample)
	results = map[string]float64{"cores": float64(cpuTime(b)-before) / float64(sample)}
	check(b, output.Decode(&results))
	check(b, child.Wait())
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
	check(t, json.NewEncoder(os.Stdout).Encode("connected"))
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

// BenchmarkCap floods a link of 150 Mbit/s. It reports the rate achieved, how evenly it was shared,
// how much queue sat in buffers, and what the flood added to a quiet connection's delay.
func BenchmarkCap(b *testing.B) {
	for _, floods := range []int{1, 48} {
		b.Run(fmt.Sprint(floods), func(b *testing.B) { benchmarkCap(b, floods) })
	}
}

func benchmarkCap(b *testing.B, floods int) {
	const mbit = 150
	topo := topology.Uniform(2*benchDelay, "a", "thin")
	topo.Mbit = map[string]float64{"thin": mbit}
	for b.Loop() {
		network := start(b, topo)
		sent, got := make([]atomic.Int64, floods), make([]atomic.Int64, floods)
		conns := make([][2]net.Conn, floods)
		for i := range conns {
			conns[i][0], conns[i][1] = pair(b, network, "a", "thin")
		}
		ping, pong := pair(b, network, "a", "thin")
		for i := range conns {
			go count(conns[i][0].Write, &sent[i])
			go count(conns[i][1].Read, &got[i])
		}
		time.Sleep(benchLength)
		before, shares := make([]int64, floods), make([]int64, floods)
		for i := range got {
			before[i] = got[i].Load()
		}
		began := time.Now()
		var added []time.Duration
		for time.Since(began) < benchLength {
			at := time.Now()
			ping.Write([]byte{0})
			pong.Read([]byte{0})
			added = append(added, time.Since(at)-benchDelay)
		}
		var total, queued int64
		for i := range got {
			shares[i] = got[i].Load() - before[i]
			total += shares[i]
			queued += sent[i].Load() - got[i].Load()
		}
		slices.Sort(added)
		b.ReportMetric(float64(total)*8/1e6/time.Since(began).Seconds(), "Mbit/s")
		b.ReportMetric(float64(slices.Min(shares))/float64(slices.Max(shares)), "least/most")
		b.ReportMetric(float64(queued)/float64(floods)/1000, "queued-KB/conn")
		b.ReportMetric(added[len(added)/2].Seconds()*1000, "quiet-added-ms")
		network.Close()
	}
	b.ReportMetric(0, "ns/op")
}

func count(move func([]byte) (int, error), total *atomic.Int64) {
	for block := make([]byte, 16<<10); ; {
		n, err := move(block)
		if err != nil {
			return
		}
		total.Add(int64(n))
	}
}
