package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// oldestSnapshot is well within the five minutes for which nodes keep old revisions by default.
const oldestSnapshot = 4 * time.Minute

// A task is a request or two by one client.
type task struct {
	*Load
	*rand.Rand
	client *Client
	era    int
}

// The mix of tasks, in percent.
var mix = []struct {
	share int
	run   func(*task)
}{
	{34, (*task).get},
	{10, (*task).put},
	{2, (*task).delete},
	{5, (*task).compareAndSwap},
	{8, (*task).scan},
	{12, (*task).readMany},
	{5, (*task).readAndWrite},
	{3, (*task).skew},
	{3, (*task).transfer},
	{2, (*task).audit},
	{8, (*task).insert},
	{5, (*task).readSnapshot},
	{3, (*task).readOldEra},
}

func (t *task) run() {
	pick := t.IntN(100)
	for _, kind := range mix {
		pick -= kind.share
		if pick < 0 {
			kind.run(t)
			return
		}
	}
}

// do sends a request. An acknowledged write is often read back at once from some other node, which
// is when a replica that missed it would show.
func (t *task) do(r Request) *history.Op {
	op := t.client.Do(r)
	if op.Outcome != history.OK || op.Declined || len(op.Writes) == 0 {
		return op
	}
	t.recent[t.writes.Add(1)%int64(len(t.recent))].Store(op)
	if t.IntN(2) == 0 {
		other, key := t.Clients[t.IntN(len(t.Clients))], op.Writes[t.IntN(len(op.Writes))].Key
		other.Do(Request{Kind: "get", Gets: []string{key}, Alone: r.Alone})
	}
	return op
}

// shelf picks a shelf. Each of the controller's shelves is mostly used by one site, which changes
// every few eras, so that the controller has cause to act.
func (t *task) shelf() int {
	for {
		shelf := t.IntN(Shelves)
		home := t.sites[(shelf+t.era/3)%len(t.sites)]
		if shelf < forcedShelves || t.client.Node.Site == home || t.IntN(10) == 0 {
			return shelf
		}
	}
}

// someRegisters picks different registers, mostly on different shelves.
func (t *task) someRegisters(n int) []string {
	var keys []string
	for len(keys) < n {
		if key := t.Keys.register(t.shelf(), t.era, t.IntN(registers)); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (t *task) puts(keys ...string) []history.Write {
	var writes []history.Write
	value := t.Value()
	for _, key := range keys {
		writes = append(writes, history.Write{Key: key, Value: value})
	}
	return writes
}

func (t *task) get() {
	t.do(Request{Kind: "get", Gets: t.someRegisters(1), Serializable: t.IntN(4) == 0})
}

func (t *task) put() {
	t.do(Request{Kind: "put", Writes: t.puts(t.someRegisters(1)...), Swap: t.IntN(3) == 0})
}

func (t *task) delete() {
	key := t.Keys.register(t.shelf(), t.era, t.IntN(deletable))
	t.do(Request{Kind: "delete", Writes: []history.Write{{Key: key}}})
}

func (t *task) compareAndSwap() {
	keys := t.someRegisters(1)
	if read := t.do(Request{Kind: "get", Gets: keys}); read.Outcome == history.OK {
		t.do(Request{Kind: "compare-and-swap", If: read.Reads, Writes: t.puts(keys...)})
	}
}

func (t *task) scan() {
	shelf, first := t.shelf(), t.IntN(registers/2)
	span := history.Span{
		Start: t.Keys.register(shelf, t.era, first),
		End:   t.Keys.register(shelf, t.era, first+registers/2+1),
	}
	t.do(Request{Kind: "scan", Scans: []history.Span{span}, Serializable: t.IntN(4) == 0})
}

func (t *task) readMany() {
	t.do(Request{Kind: "read-many", Gets: t.someRegisters(2 + t.IntN(4))})
}

// readAndWrite reads up to two keys and writes two others, of which it may delete one.
func (t *task) readAndWrite() {
	keys := t.someRegisters(2 + t.IntN(3))
	writes := t.puts(keys[:2]...)
	doomed := t.Keys.register(t.shelf(), t.era, t.IntN(deletable))
	if t.IntN(8) == 0 && !slices.Contains(keys, doomed) {
		writes[1] = history.Write{Key: doomed}
	}
	t.do(Request{Kind: "read-write", Gets: keys[2:], Writes: writes, Swap: t.IntN(3) == 0})
}

// skew writes one of two keys, provided that neither has changed: the shape of write skew.
func (t *task) skew() {
	n := deletable + t.IntN(2)
	shelves := t.Perm(Shelves)
	keys := []string{t.Keys.register(shelves[0], t.era, n), t.Keys.register(shelves[1], t.era, n)}
	if read := t.do(Request{Kind: "read-many", Gets: keys}); read.Outcome == history.OK {
		t.do(Request{Kind: "skew", If: read.Reads, Writes: t.puts(keys[0])})
	}
}

func (t *task) transfer() {
	shelves := t.Perm(Shelves)
	keys := []string{
		t.Keys.account(shelves[0], t.era, t.IntN(accounts)),
		t.Keys.account(shelves[1], t.era, t.IntN(accounts)),
	}
	read := t.do(Request{Kind: "read-many", Gets: keys})
	if read.Outcome != history.OK {
		return
	}
	writes, amount := t.puts(keys...), 1+t.Int64N(100)
	for i, change := range []int64{-amount, amount} {
		writes[i].Value = history.WithBalance(writes[i].Value, history.Balance(read.Reads[i].Value)+change)
	}
	t.do(Request{Kind: "transfer", If: read.Reads, Writes: writes})
}

func (t *task) audit() {
	var spans []history.Span
	for shelf := range Shelves {
		spans = append(spans, under(t.Keys.era(shelf, t.era)+"a"))
	}
	t.do(Request{Kind: history.Audit, Scans: spans})
}

// insert writes receipts. Nothing overwrites them, so the loss of any one shows in the final reads.
func (t *task) insert() {
	kind, value := "insert", t.Value()
	shelves := t.Perm(Shelves)[:1+t.IntN(3)]
	if len(shelves) > 1 {
		kind = "insert-many"
	}
	var writes []history.Write
	for _, shelf := range shelves {
		writes = append(writes, history.Write{Key: t.Keys.receipt(shelf, t.era, value), Value: value})
	}
	t.do(Request{Kind: kind, Writes: writes, Alone: true})
}

// readSnapshot reads at or just below the revision of a write, which is as often as not the latest.
func (t *task) readSnapshot() {
	back := int64(t.IntN(2) * t.IntN(len(t.recent)))
	write := t.recent[max(t.writes.Load()-back, 0)%int64(len(t.recent))].Load()
	if write == nil || t.recorder.Now().Sub(write.Call) > oldestSnapshot {
		return
	}
	r := Request{Kind: "snapshot", At: write.Revision - t.Int64N(2)}
	for _, w := range write.Writes {
		r.Gets = append(r.Gets, w.Key)
	}
	r.Scans = append(r.Scans, under(t.Keys.era(t.shelf(), t.era)+"r"))
	t.do(r)
}

func (t *task) readOldEra() {
	span := under(t.Keys.era(t.shelf(), t.IntN(t.era+1)) + "r")
	t.do(Request{Kind: "scan", Scans: []history.Span{span}})
}
