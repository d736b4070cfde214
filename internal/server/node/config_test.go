package node

import (
	"strings"
	"testing"
	"time"
)

func TestSettingsThatCannotWorkAreRefusedWithTheCause(t *testing.T) {
	for refusal, change := range map[string]func(*Config){
		"":                            func(c *Config) { c.Join, c.ListenClient = []string{"[::1]:2380", "a_b.example.:1"}, ":0" },
		"with no scheme":              func(c *Config) { c.ListenClient = "http://127.0.0.1:2379" },
		`--listen-client "127.0.0.1:`: func(c *Config) { c.ListenClient = "127.0.0.1:" },
		`--join "a:23800000"`:         func(c *Config) { c.Join = []string{"a:23800000"} },
		`--join "a=b:2380"`:           func(c *Config) { c.Join = []string{"a=b:2380"} },
		`"0.0.0.0:2379" cannot be`:    func(c *Config) { c.AdvertiseClient = "0.0.0.0:2379" },
		`":2380" cannot be dialled`:   func(c *Config) { c.ListenPeer, c.AdvertisePeer = ":2380", ":2380" },
		"in MiB, and not in bytes":    func(c *Config) { c.CacheMiB = 512 << 20 },
		"--max-range-bytes must be":   func(c *Config) { c.MaxRangeBytes = -1 },
		"--clock-error must be":       func(c *Config) { c.ClockError = -time.Millisecond },
		"from 10µs":                   func(c *Config) { c.ClockError = 5 },
		"to 250ms":                    func(c *Config) { c.ClockError = 5 * time.Second },
	} {
		c := Config{Data: DefaultData, ListenClient: DefaultClient, CacheMiB: 8, Retention: DefaultRetention, MaxRequestBytes: 1 << 20}
		change(&c)
		if err := c.check(); (err != nil) != (refusal != "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("got the error %v, want %q", err, refusal)
		}
	}
}
