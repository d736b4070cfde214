package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/etcdapi"
	"github.com/shapeshift-kv/shapeshift/internal/server/logging"
)

// The defaults that depend on nothing else.
const (
	DefaultData   = "shapeshift-data"
	DefaultClient = "127.0.0.1:2379"
	DefaultPeer   = "127.0.0.1:2380" // used only with Join
	DefaultAdmin  = "127.0.0.1:2381"
	DefaultSite   = "local"
	// DefaultWorkingMiB is the memory that a node may use besides its cache, if it is given only the size of that.
	DefaultWorkingMiB = 1536
	DefaultRetention  = 5 * time.Minute

	DefaultCheckInterval = 5 * time.Minute

	// The log behind a larger range's snapshot would take too much memory.
	leastRangeBytes, mostRangeBytes = 4 << 10, 1 << 30
)

// Config is a node's settings. Each field is the flag of the same name.
type Config struct {
	Name, Site string // if empty: the data directory's, else the machine's name and DefaultSite
	Data       string
	StateDir   string // if empty: shapeshift, under $XDG_STATE_HOME or ~/.local/state
	RunDir     string // if empty: DefaultRunDir

	ListenClient, ListenPeer, ListenAdmin string // an empty peer or admin address is not listened on
	AdvertiseClient, AdvertisePeer        string
	AdminHosts                            []string
	Join                                  []string
	PeerProxy                             string

	Certs    string
	Insecure bool
	User     string

	Protocols, Survive string // the default policy, if this node founds a cluster

	CacheMiB        int
	MemoryMiB       int // zero for the cache and DefaultWorkingMiB
	MaxDiskMiB      int // zero for no quota
	Retention       time.Duration
	CheckInterval   time.Duration
	SlowRequest     time.Duration // zero to log none
	ClockError      time.Duration // zero if no answer may rest on the wall clock, or with AutoClockError
	AutoClockError  bool          // the kernel gives that bound
	MaxRequestBytes int
	MaxTxnOps       int           // zero for the default
	MaxRangeBytes   int64         // zero for the default
	RepairAfter     time.Duration // likewise

	NoQueueTerms, NoMerging bool
	// ReadLag is the knob of that name. It gives up the order between unrelated keys, and is only for checking the rest.
	ReadLag time.Duration
	// MinPieceBytes is the knob of that name, if it is above zero.
	MinPieceBytes int64

	Logger *slog.Logger
	Log    *logging.Log // the queue behind Logger, if it has one
}

// check finds the mistakes that can be seen without touching the disk or the network.
func (c *Config) check() error {
	switch {
	case c.Data == "":
		return errors.New("--data is empty; give a directory")
	case c.ListenClient == "":
		return errors.New("--listen-client is empty; give HOST:PORT")
	case c.CacheMiB < 1:
		return errors.New("--cache-mib must be at least 1")
	case max(c.CacheMiB, c.MemoryMiB) >= 16<<20 || c.MaxDiskMiB >= 1e9: // 16 TiB, and a petabyte
		return errors.New("--cache-mib, --memory-mib and --max-disk-mib are in MiB, and not in bytes")
	case c.MemoryMiB != 0 && c.MemoryMiB < c.CacheMiB+leastWorkingMiB:
		return fmt.Errorf("--memory-mib must be at least %d more than --cache-mib, which is %d", leastWorkingMiB, c.CacheMiB)
	case c.MaxDiskMiB != 0 && c.MaxDiskMiB < minDiskMiB:
		return fmt.Errorf("--max-disk-mib must be at least %d, or 0 for the whole disk", minDiskMiB)
	case c.Retention < time.Second:
		return errors.New("--retention must be at least 1s")
	case c.SlowRequest < 0:
		return errors.New("--slow-request must be a time such as 200ms, or 0 to log no request")
	case c.CheckInterval != 0 && c.CheckInterval < time.Second:
		return errors.New("--check-interval must be at least 1s, or 0 for never")
	case c.ClockError != 0 && (c.ClockError < leastClockError || c.ClockError > mostClockError):
		return fmt.Errorf("--clock-error must be from %v to %v, auto, or 0 not to rely on wall clocks", leastClockError, mostClockError)
	case c.MaxRequestBytes < 1 || c.MaxRequestBytes > 16<<20:
		return fmt.Errorf("--max-request-bytes must be from 1 to %d", 16<<20)
	case c.MaxTxnOps != 0 && c.MaxTxnOps < etcdapi.DefaultMaxTxnOps, c.MaxTxnOps > etcdapi.HighestMaxTxnOps: // restore needs the default
		return fmt.Errorf("--max-txn-ops must be from %d to %d", etcdapi.DefaultMaxTxnOps, etcdapi.HighestMaxTxnOps)
	case c.MaxRangeBytes != 0 && (c.MaxRangeBytes < leastRangeBytes || c.MaxRangeBytes > mostRangeBytes):
		return fmt.Errorf("--max-range-bytes must be from %d to %d", leastRangeBytes, mostRangeBytes)
	case c.RepairAfter != 0 && c.RepairAfter < time.Second:
		return errors.New("--repair-after must be at least 1s")
	case c.AdvertisePeer != "" && c.ListenPeer == "":
		return errors.New("--advertise-peer needs --listen-peer")
	case strings.ContainsAny(c.Site, ", \t\n"):
		return errors.New("--site must have no commas or spaces")
	}
	_, err := c.defaultPolicy()
	return cmp.Or(
		checkAddresses("listen-client", c.ListenClient), checkAddresses("listen-peer", c.ListenPeer),
		checkAddresses("listen-admin", c.ListenAdmin), checkAddresses("peer-proxy", c.PeerProxy), checkAddresses("join", c.Join...),
		checkAdvertised("advertise-client", c.AdvertiseClient), checkAdvertised("advertise-peer", c.AdvertisePeer), err,
	)
}

// validHost matches a DNS name, an IP address with any zone, or nothing.
var validHost = regexp.MustCompile(`^([\w:][\w.:%-]*)?$`)

func checkAddresses(flag string, addresses ...string) error {
	for _, address := range addresses {
		host, port, _ := net.SplitHostPort(address)
		if _, err := strconv.ParseUint(port, 10, 16); address != "" && (err != nil || !validHost.MatchString(host)) {
			return fmt.Errorf("--%s %q is not an address; give HOST:PORT, with no scheme", flag, address)
		}
	}
	return nil
}

func checkAdvertised(flag, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified() || port == "0") {
		return fmt.Errorf("--%s %q cannot be dialled from elsewhere; give this machine's name or address, and its port", flag, address)
	}
	return checkAddresses(flag, address)
}

func (c *Config) defaultPolicy() (p policy.Policy, err error) {
	if p.Protocols, err = policy.ParseProtocols(c.Protocols); err != nil {
		return p, fmt.Errorf("--protocols: %w", err)
	}
	if c.Survive == "" {
		return p, nil
	}
	if p.Survive, err = policy.ParseSurvive(c.Survive); err != nil {
		return p, fmt.Errorf("--survive: %w", err)
	}
	return p, nil
}

func (c *Config) site() plan.Site { return plan.Site(c.Site) }

// listen binds the address of a flag, and replaces it with the one that it got, so that binding it
// again gives the same port.
func (c *Config) listen(flag string, address *string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", *address)
	if err != nil {
		return nil, fmt.Errorf("--%s %q is not an address (%w); give HOST:PORT", flag, *address, err)
	}
	if !resolved.IP.IsLoopback() && c.Certs == "" && !c.Insecure {
		return nil, fmt.Errorf("--%s %s is open to other machines; give --certs DIR (see `shapeshift certs`), "+
			"or --insecure", flag, *address)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, fmt.Errorf("%w; stop what is using that address, or give another with --%s", err, flag)
	}
	host, _, _ := net.SplitHostPort(*address)
	*address = net.JoinHostPort(host, fmt.Sprint(listener.Addr().(*net.TCPAddr).Port))
	return listener, nil
}

// reachable turns an address that is listened on into one that others can dial, by a name if need be.
func reachable(address, name string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host != "" && !net.ParseIP(host).IsUnspecified() {
		return address
	}
	return net.JoinHostPort(name, port)
}

func hostname() string {
	if name, err := os.Hostname(); err == nil && name != "" {
		return name
	}
	return "localhost"
}
