package auth

import (
	"fmt"
	"sync"
	"time"
)

// In each second the log takes so many refusals. The bound on one name keeps its flood from hiding the others.
const (
	linesPerName = 5
	linesInAll   = 25
)

type refusalLog struct {
	mu      sync.Mutex
	began   time.Time // the present second
	lines   int
	byName  map[string]int
	omitted int // since the last line
}

// admit reports whether to log a refusal, and if so how many have gone unlogged before it.
func (r *refusalLog) admit(name string) (log bool, omitted int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now := time.Now(); now.Sub(r.began) >= time.Second {
		r.began, r.lines, r.byName = now, 0, make(map[string]int)
	}
	if r.lines == linesInAll || r.byName[name] == linesPerName {
		r.omitted++
		return false, 0
	}
	r.lines++
	r.byName[name]++
	omitted, r.omitted = r.omitted, 0
	return true, omitted
}

// logRefusal logs err if it is a refusal, and returns it.
func (g *Guard) logRefusal(caller Caller, err error) error {
	if err == nil {
		return nil
	}
	return g.logRefusalOf(caller.Name(), caller, err)
}

func (g *Guard) logRefusalOf(name string, caller Caller, err error) error {
	if !IsRefusal(err) {
		return err
	}
	if log, omitted := g.refusals.admit(name); log {
		attributes := append(caller.attributes(name), "because", err)
		if omitted > 0 {
			attributes = append(attributes, "omitted_before", omitted)
		}
		g.logger.Warn("refused a caller", attributes...)
	}
	return err
}

// attributes describes a caller for the log. It never includes the token.
func (c Caller) attributes(name string) []any {
	attributes := []any{"user", fmt.Sprintf("%.100s", name), "call", fmt.Sprintf("%.100s", c.Call)}
	if c.Certificate != "" {
		attributes = append(attributes, "certificate", c.Certificate)
	}
	if c.Address != nil {
		attributes = append(attributes, "from", c.Address.String())
	}
	return attributes
}
