package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

var protocols = []string{"rowaa", "quorum", "owner", "subset"}

// The policies of these prefixes keep changing, so a pin of theirs may be refused, or wait for a copy.
var governed = []string{"a/3/", "a/4/", "b/1/", "h/1/", "l/1/", "m/1/", "n/1/"}

func (r *run) play() {
	r.up()
	all := slices.Clone(prefixes)
	if r.auth {
		r.enableAuth()
		all = append(all, "g/0/", "g/1/")
	}
	if r.fuzzers > 0 {
		all = append(all, "h/2/")
	}
	if r.flying > 0 {
		all = []string{"t/0/", "t/1/", "t/2/", "t/3/", "t/4/"}
	}
	if r.copies != "" {
		r.change(r.rng, &change{}, "policy", "set", "--prefix", "", "--copies", r.copies)
	}
	for _, prefix := range all {
		r.change(r.rng, &change{}, "split", prefix)
	}
	feeding, stopFeed := context.WithCancel(r.alive)
	defer stopFeed()
	r.feed(feeding)
	var stopLoad func()
	r.loading, stopLoad = context.WithCancel(r.alive)
	defer r.audit(stopLoad)
	r.startLoad()
	r.inFlight()
	if r.fuzzers > 0 {
		r.fuzz()
	}
	if r.backup {
		r.backups()
	}
	if r.auth {
		r.guests()
	}
	r.sleep(3 * second)
	r.churn(all)
	end, kinds := r.now()+r.length, strings.Split(r.faults, ",")
	if r.faults == "all" {
		kinds = strings.Fields("kill restart kill-site reboot reboot-site pause pause-site long-pause blip cut cut-out cut-in cut-link cut-way wake stop flap wipe rollback drain")
	}
	for order := []int{}; r.now() < end; order = order[1:] {
		if len(order) == 0 {
			if order = r.rng.Perm(len(kinds)); r.inOrder {
				slices.Sort(order)
			}
		}
		if kind := kinds[order[0]]; kind == "none" {
			r.sleep(end - r.now())
		} else {
			r.strike(kind)
			rested := r.now() + 3*second
			r.recovered(kind)
			r.sleep(rested - r.now())
		}
	}
}

func (r *run) someSites(rng *rand.Rand, n int) (sites []string) {
	for _, i := range rng.Perm(len(r.sites))[:min(n, len(r.sites))] {
		sites = append(sites, r.sites[i])
	}
	return sites
}

func (r *run) churn(all []string) {
	if r.churnRest == 0 {
		return
	}
	for i := range 3 { // each prefix has one pinner, or a pin could be replaced while it waits
		var mine []string
		for j := i; j < len(all); j += 3 {
			mine = append(mine, all[j])
		}
		r.loop(1, r.churnRest, func(rng *rand.Rand) {
			prefix, site := pick(rng, mine...), r.healthy(rng).Site
			if rng.IntN(3) == 0 {
				r.change(rng, &change{Prefix: prefix}, "unpin", "--prefix", prefix)
			} else if r.policies && slices.Contains(governed, prefix) && rng.IntN(3) > 0 {
				r.govern(rng, prefix)
			} else {
				timed := r.copies == "" && !(r.policies && slices.Contains(governed, prefix))
				r.change(rng, &change{Prefix: prefix, Leader: site, Timed: timed}, "pin", "--prefix", prefix, "--protocol", pick(rng, protocols...), "--leader", site)
			}
		})
	}
	r.loop(2, r.churnRest, func(rng *rand.Rand) {
		var groups []group
		r.ask(rng, &groups, "groups")
		key := pick(rng, calm, calm, hot, counter, big)(rng)
		if rng.Float64()*r.heat >= 1 {
			key = pick(rng, hot, counter)(rng)
		}
		if r.flying > 0 {
			key = fmt.Sprint("t/", rng.IntN(5), "/", rng.IntN(10))
		}
		inner := slices.DeleteFunc(groups, func(g group) bool { return len(g.Start) <= 4 || slices.Contains(all, g.Start) })
		if rng.IntN(12) < len(inner) {
			key = pick(rng, inner...).Start
			r.change(rng, &change{Prefix: key[:4]}, "merge", key)
		} else {
			r.change(rng, &change{Prefix: key[:4]}, "split", key)
		}
	})
}

// govern changes a prefix's policy, and looks whether its groups have left any barred sites.
func (r *run) govern(rng *rand.Rand, prefix string) {
	r.change(rng, &change{Prefix: prefix}, "unpin", "--prefix", prefix)
	sites, copies, survive := r.someSites(rng, 3+rng.IntN(2)), "", ""
	switch rng.IntN(4) {
	case 0:
		sites = nil
	case 1:
		sites, copies = nil, pick(rng, "3", "4")
	case 2:
		sites, copies, survive = nil, "5", "two-sites"
	}
	c := r.change(rng, &change{Prefix: prefix}, "policy", "set", "--prefix", prefix, "--sites", strings.Join(sites, ","), "--copies", copies, "--survive", survive)
	var groups []group
	if c.Error != "" || sites == nil || r.ask(rng, &groups, "groups") != nil {
		return
	}
	broken := ""
	for _, g := range groups {
		if strings.HasPrefix(g.Start, prefix) && !g.Down && slices.ContainsFunc(g.Replicas, func(s string) bool { return !slices.Contains(sites, s) }) {
			broken = fmt.Sprintf("%s has returned, but the group at %s is in %v", c.Text, g.Start, g.Replicas)
		}
	}
	r.note("P479", broken)
}

func (r *run) labEach(verb, target string) {
	for part := range strings.SplitSeq(target, ",") {
		r.lab(verb, part)
	}
}

// stopped applies a verb that stops a target's processes, and starts or resumes them after a while.
func (r *run) stopped(verb, target string, d time.Duration, promises ...string) {
	f := &fault{Name: verb + " " + target, Promises: promises, Struck: r.named(target), Stopped: true, Paused: verb == "pause", Severe: target == "*", Gentle: verb == "stop"}
	r.begin(f, func() { r.labEach(verb, target) })
	r.sleep(d)
	r.end(f, func() { r.labEach(map[bool]string{true: "resume", false: "start"}[verb == "pause"], target) })
}

func (r *run) cut(verb, sites string, d time.Duration, promises ...string) {
	f := &fault{Name: verb + " " + sites, Promises: promises}
	if verb != "cut-link" && verb != "cut-way" {
		f.Struck, f.CutOff = r.named(sites), true
	}
	r.begin(f, func() { r.lab(verb, sites) })
	r.sleep(d)
	r.end(f, func() { r.lab("heal") })
}

func (r *run) saveDisk(name string) {
	r.end(r.begin(&fault{Name: "save-disk " + name, Promises: []string{"P12"}, Struck: []string{name}, Stopped: true, Paused: true}, func() { r.lab("save-disk", name) }), func() {})
	r.sleep(between(r.rng, 3*second, 8*second))
}

// strike applies one fault, and undoes it. The sites take turns, so that none fails often enough to be kept in quarantine.
func (r *run) strike(kind string) {
	if len(r.turns) == 0 {
		r.turns = r.someSites(r.rng, 5)
	}
	site, pair := r.turns[0], strings.Join(r.someSites(r.rng, 2), ",")
	one, d, lost := pick(r.rng, r.named(site)...), between(r.rng, 3*second, 7*second), []string{"P12", "P13"}
	switch r.turns = r.turns[1:]; kind {
	case "kill", "reboot", "pause":
		r.stopped(kind, one, d, lost...)
	case "kill-site", "reboot-site", "pause-site":
		r.stopped(strings.TrimSuffix(kind, "-site"), site, d, lost...)
	case "restart":
		r.stopped("kill", one, 0, lost...)
	case "long-pause":
		r.stopped("pause", one, between(r.rng, 22*second, 35*second), append(lost, "P15")...)
	case "long-kill":
		r.stopped("reboot", site, between(r.rng, 22*second, 35*second), append(lost, "P15")...)
	case "blip":
		r.stopped("pause", one, between(r.rng, 250*ms, 600*ms), lost...)
	case "cut", "cut-out", "cut-in":
		r.cut(kind, site, d, lost...)
	case "long-cut":
		r.cut("cut", site, between(r.rng, 22*second, 35*second), append(lost, "P15")...)
	case "cut-link", "cut-way":
		r.cut(kind, pair, d, "P20")
	case "two-sites": // for --survive two-sites
		r.stopped(pick(r.rng, "kill", "pause"), pair, d, "P41")
	case "two-cut":
		r.cut("cut", pair, d, "P41")
	case "wake": // a site wakes behind a cut, with requests waiting in its sockets
		asleep := r.begin(&fault{Name: "pause " + site, Promises: lost, Struck: r.named(site), Stopped: true, Paused: true}, func() { r.lab("pause", site) })
		r.lab("cut", site)
		r.sleep(3 * second)
		cut := r.begin(&fault{Name: "waking " + site + " behind a cut", Promises: lost, Struck: asleep.Struck, CutOff: true, Gentle: true}, func() { r.lab("resume", site) })
		r.sleep(4 * second)
		r.end(cut, func() { r.lab("heal") })
		r.end(asleep, func() {})
	case "stop":
		r.stopped("stop", one, 0, "P38")
	case "flap":
		for range 3 {
			r.stopped("pause", one, between(r.rng, 600*ms, 1200*ms), "P45")
			r.sleep(second)
		}
	case "wipe":
		r.stopped("wipe", pick(r.rng, one, site), second, "P12", "P15")
	case "rollback":
		r.saveDisk(one)
		r.stopped("rollback", one, second, "P12", "P15")
	case "drain":
		f := r.begin(&fault{Name: "drain " + one, Promises: []string{"P15", "P61"}, Gentle: true}, func() {})
		if c := r.change(r.rng, &change{}, "drain", one); c.Error == "" {
			r.command(20*second, "nodes", "--wait", "--admin", r.healthy(r.rng).Admin)
		}
		r.end(f, func() { r.change(r.rng, &change{}, "undrain", one) })
	case "power":
		r.stopped(pick(r.rng, "kill", "reboot"), "*", between(r.rng, 0, 3*second), "P18")
	case "mayhem":
		r.mayhem("", "kill", "kill", "reboot", "stop")
	case "mayhem-disk": // a reboot beside a bad disk is documented to need an operator
		r.mayhem(one, "kill")
	default:
		if !r.metal(kind, site, one) {
			r.pair(kind)
		}
	}
}

// pair applies two faults to the three voters of a/0/, which leave a majority running. It needs -churn 0.
func (r *run) pair(kind string) {
	r.change(r.rng, &change{Prefix: "a/0/"}, "pin", "--prefix", "a/0/", "--protocol", "owner", "--leader", "rotterdam")
	r.sleep(2 * second)
	f := r.begin(&fault{Name: kind, Struck: r.named("*"), Severe: true, Stopped: true}, func() {})
	serves := func(promise string, within time.Duration) bool {
		for end := r.now() + within; ; r.sleep(100 * ms) {
			o := plain("probe", "put", r.put("a/0/probe"))
			if o.GiveUp = 2 * second; r.do(r.nodes[0], o).Outcome == answered {
				r.note(promise, "")
				return true
			} else if r.now() > end {
				r.note(promise, fmt.Sprintf("%v after %s, with a majority running: %s", within, kind, r.describe(o)))
				return false
			}
		}
	}
	script, known := map[string]string{
		"restart-beside-dead": "P95 kill genoa kill newark start newark",
		"reboot-later":        "P143 kill genoa wait 5s reboot newark start newark",
		"reboot-beside-dead":  "P17 kill genoa reboot newark start newark",
		"reboot-beside-wipe":  "P10 wipe genoa reboot newark start newark start genoa",
		"power-one-away":      "P17 reboot * start rotterdam start newark start longbeach start singapore",
		"two-return":          "P410 kill singapore wait 5s reboot genoa reboot newark start genoa start newark",
	}[kind]
	if !known {
		panic(stop{fmt.Errorf("no fault is named %s", kind)})
	}
	words := strings.Fields(script)
	if words[0] == "P410" && r.perSite < 3 { // that table is for three nodes a site
		words[0] = "P143"
	}
	for i := 1; i < len(words); i += 2 {
		if d, err := time.ParseDuration(words[i+1]); err == nil {
			r.sleep(d)
		} else {
			r.lab(words[i], words[i+1])
		}
	}
	if !serves(words[0], 12*second) {
		text, _ := r.command(time.Minute, "recover", "--no-disk-was-restored", "--admin", r.nodes[0].Admin)
		fmt.Println(text)
		serves("P144", 10*second)
	}
	r.end(f, func() { r.lab("start", "*") })
}

// mayhem overlaps faults at random for a while. Only answers and the recovery are judged. One node may get a bad disk.
func (r *run) mayhem(bad string, stops ...string) {
	damage := pick(r.rng, "wipe", "rollback")
	if bad != "" && damage == "rollback" {
		r.saveDisk(bad)
	}
	f := r.begin(&fault{Name: "mayhem " + bad, Struck: r.named("*"), Severe: true, Stopped: true, Paused: true}, func() {})
	state, text := map[string]string{}, ""
	act := func(verb string, target ...string) {
		text += fmt.Sprint(" ", r.clock(r.now())[6:], " ", verb, target)
		r.lab(verb, target...)
	}
	for end := r.now() + between(r.rng, 10*second, 20*second); r.now() < end; r.sleep(between(r.rng, 100*ms, 1200*ms)) {
		n := pick(r.rng, r.nodes...)
		if len(state) > 0 && r.rng.IntN(len(r.nodes)/5+2) < len(state) {
			for n = pick(r.rng, r.nodes...); state[n.Name] == ""; {
				n = pick(r.rng, r.nodes...)
			}
			act(state[n.Name], n.Name)
			delete(state, n.Name)
			continue
		}
		switch choice := r.rng.IntN(10); {
		case bad != "" && choice < 3 && state[bad] == "":
			act(damage, bad)
			state[bad], bad = "start", ""
		case choice < 3 && state[n.Name] == "":
			act(pick(r.rng, stops...), n.Name)
			state[n.Name] = "start"
		case choice < 5 && state[n.Name] == "":
			act("pause", n.Name)
			state[n.Name] = "resume"
		case choice < 7:
			act("heal")
		case choice < 8:
			act(pick(r.rng, "cut", "cut-in", "cut-out"), strings.Join(r.someSites(r.rng, 1+r.rng.IntN(2)), ","))
		default:
			act(pick(r.rng, "cut-link", "cut-way"), strings.Join(r.someSites(r.rng, 2), ","))
		}
	}
	fmt.Println(text)
	r.end(f, func() {
		r.lab("heal")
		for name, verb := range state {
			r.lab(verb, name)
		}
	})
}

// audit ends the load. It then reboots every node, lets the leases end, reads everything at every node, and compares the replicas.
func (r *run) audit(stopLoad func()) {
	failure := recover()
	if failure == nil && r.faults != "none" {
		r.stopped("reboot", "*", 0, "P18")
		r.sleep(6 * second)
	}
	stopLoad()
	done := make(chan bool)
	go func() { r.clients.Wait(); close(done) }()
	if failure != nil {
		panic(failure)
	}
	r.recovered("the end")
	for end := r.now() + 35*second; r.now() < end; r.sleep(second) {
		if o := r.do(r.healthy(r.rng), plain("final", "count", step{Do: "get", Span: prefixSpan("l/"), CountOnly: true})); o.Outcome == answered && o.Result.Steps[0].Count == 0 {
			break
		}
	}
	<-done
	var last int64
	for i, n := range r.nodes {
		for s := (step{Do: "get", Span: prefixSpan(""), Limit: 250}); i%r.perSite == 0; {
			o := r.do(n, plain("final", "page", s))
			if last = max(last, o.Rev); o.Outcome != answered {
				r.note("P35", "a final read failed: "+r.describe(o))
			}
			if o.Outcome != answered || !o.Result.Steps[0].More {
				break
			}
			page := o.Result.Steps[0].Cells
			if s.Span.Key = page[len(page)-1].Key + "\x00"; s.Span.Key > "c" {
				s.Limit = 5000
			}
		}
	}
	for end := r.now() + time.Minute; r.witness.Load() < last && r.now() < end; {
		r.sleep(100 * ms)
	}
	_, err := r.command(2*time.Minute, "check", "--admin", r.healthy(r.rng).Admin)
	if r.note("P36", ""); err != nil {
		r.note("P36", err.Error())
	}
	r.dump("final")
	r.restores()
}
