package main

import (
	"fmt"
	"math/rand/v2"
)

// Transactions of any shape on a few contended keys. The even keys hold numbers.
const fuzzKeys = 24

func fuzzKey(i int) string { return fmt.Sprintf("h/2/%02d", i) }

func fuzzSpan(rng *rand.Rand) span {
	if i := rng.IntN(fuzzKeys); rng.IntN(3) > 0 {
		return span{Key: fuzzKey(i)}
	} else {
		return span{fuzzKey(i), fuzzKey(i + 1 + rng.IntN(5))}
	}
}

func (r *run) fuzzTxn(rng *rand.Rand, depth int, gentle bool) *txn {
	t := &txn{}
	for range pick(rng, 0, 0, 1, 1, 2) {
		g := guard{Span: fuzzSpan(rng), What: pick(rng, "mod", "create", "version", "version", "lease", "value"), Is: pick(rng, "=", "!", "<", ">")}
		if gentle {
			g.Span.End, g.What = "", pick(rng, "create", "version")
		}
		switch g.What {
		case "mod", "create":
			g.Number = pick(rng, 0, r.past(rng, second))
		case "version":
			g.Number = rng.Int64N(pick[int64](rng, 2, 6, 40))
		case "value":
			g.Value = fmt.Sprint(rng.IntN(9))
		}
		t.If = append(t.If, g)
	}
	steps := func(n int) (all []step) {
		for range n {
			i := rng.IntN(fuzzKeys)
			s := r.put(fuzzKey(i))
			if i%2 == 0 {
				s.Value = fmt.Sprint(rng.IntN(9))
			}
			switch c := rng.IntN(16); {
			case c < 6:
				s = step{Do: "add", Span: span{Key: fuzzKey(i &^ 1)}, By: rng.Int64N(7) - 3, Max: 8, Bounded: rng.IntN(4) > 0}
			case c < 8:
				s = step{Do: "get", Span: fuzzSpan(rng), Limit: rng.Int64N(3), Sort: pick(rng, "", "", "key", "mod", "create", "version"), CountOnly: rng.IntN(6) == 0}
				if s.Down = s.Sort != "" && rng.IntN(2) == 0; rng.IntN(4) == 0 {
					s.MinMod = r.past(rng, second)
				}
			case gentle:
			case c == 8 && rng.IntN(3) == 0:
				s = step{Do: "delete", Span: fuzzSpan(rng)}
			case c == 9 && depth < 2:
				s = step{Do: "txn", Txn: r.fuzzTxn(rng, depth+1, false)}
			case c == 10:
				if s.KeepLease = rng.IntN(2) == 0; rng.IntN(2) == 0 {
					s.KeepValue, s.Value = true, ""
				}
			}
			s.Prev = s.Do != "get" && s.Do != "txn" && rng.IntN(3) == 0
			all = append(all, s)
		}
		return all
	}
	if t.Then = steps(1 + rng.IntN(3)); rng.IntN(2) == 0 {
		t.Else = steps(rng.IntN(3))
	}
	return t
}

func (r *run) fuzz() {
	r.loop(r.fuzzers, 5*ms, func(rng *rand.Rand) {
		o := &op{Class: "contended", Kind: "fuzz", Txn: *r.fuzzTxn(rng, 0, rng.IntN(4) > 0)}
		if rng.IntN(2) == 0 {
			o.Txn.Then = append(o.Txn.Then, r.put(calm(rng)))
			o.Txn.Else = append(o.Txn.Else, r.put(calm(rng)))
		}
		if r.do(pick(rng, r.nodes...), vary(rng, o)).Error == errNotConnected {
			pause(r.loading, 100*ms)
		}
	})
	r.loop(1, 700*ms, func(rng *rand.Rand) {
		r.change(rng, &change{Prefix: "h/2/"}, pick(rng, "split", "merge", "merge"), fuzzKey(3*rng.IntN(fuzzKeys/3)))
	})
}
