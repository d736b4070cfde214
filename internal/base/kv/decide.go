package kv

// A Decision is what follows from the verdicts alone. With a Failure, nothing is written or answered.
type Decision struct {
	Succeeded    bool // the comparisons of the outermost transaction hold
	Writes       bool // the branches taken change something
	NeedsAnswers bool // Assemble needs the output of Evaluate
	Failure      Failure
}

// Decide takes the combined verdicts of all groups. It looks at no span and no value, so it gives the same for t and for
// every clip of t. For a Cutter's part, Writes and NeedsAnswers may speak only of that part.
func Decide(t *Txn, v Verdicts) Decision {
	if v.at(0).has(tooCostly) {
		return Decision{Failure: TooCostly}
	}
	var d Decision
	d.Succeeded = follow(t, v, func(s step) {
		if d.Failure == 0 {
			d.Failure = s.failure()
		}
		d.Writes = d.Writes || s.changes()
		d.NeedsAnswers = d.NeedsAnswers || s.needsAnswer()
	})
	if d.Failure != 0 {
		d.Writes, d.NeedsAnswers = false, false
	}
	return d
}

// TriesToWrite reports whether the branches taken have a put or a delete, even one that changes nothing.
func TriesToWrite(t *Txn, v Verdicts) (tries bool) {
	follow(t, v, func(s step) { tries = tries || s.writes() })
	return tries
}

// A step is an operation on a branch taken.
type step struct {
	*Op
	position int // in Answers
	found    verdict
}

func (s step) failure() Failure {
	switch {
	case s.Failure != 0 || !s.needsKey():
		return s.Failure
	case !s.found.has(present):
		return NoSuchKey
	case s.found.has(notNumeric):
		return NotANumber
	case s.found.has(overflows):
		return Overflow
	case s.found.has(refuted):
		return OutOfBounds
	}
	return 0
}

func (s step) changes() bool { return s.Kind == OpPut || s.Kind == OpDelete && s.found.has(present) }

func (s step) needsAnswer() bool {
	switch s.Kind {
	case OpRange:
		return true
	case OpPut:
		return s.Previous
	case OpDelete:
		return s.found.has(uncounted) || s.Previous && s.found.has(present)
	default:
		return false
	}
}

// follow shows the operations of the branches taken, in order, and reports whether t succeeds.
func follow(t *Txn, v Verdicts, visit func(step)) bool {
	p := path{verdicts: v}
	return p.follow(t, visit)
}

// A path goes down the branches taken, and keeps its place in the order of the whole tree.
type path struct {
	verdicts            Verdicts
	nextVerdict, nextOp int
}

func (p *path) follow(t *Txn, visit func(step)) bool {
	ops, succeeded := p.enter(t)
	for i := range ops {
		visit(p.take(&ops[i]))
		if ops[i].Kind == OpTxn {
			p.follow(ops[i].Txn, visit)
		}
	}
	p.leave(t, succeeded)
	return succeeded
}

// enter judges t's comparisons, and moves to the start of the branch taken.
func (p *path) enter(t *Txn) (branch []Op, succeeded bool) {
	succeeded = true
	for i := range t.If {
		c := &t.If[i]
		if c.Elided > 0 {
			succeeded = succeeded && !p.verdicts.anyRefuted(p.nextVerdict, c.width())
		} else {
			succeeded = succeeded && c.holds(p.verdicts.at(p.nextVerdict))
		}
		p.nextVerdict += c.width()
	}
	if succeeded {
		return t.Then, true
	}
	p.skip(t.Then)
	return t.Else, false
}

// leave moves from the end of the branch taken to the end of t.
func (p *path) leave(t *Txn, succeeded bool) {
	if succeeded {
		p.skip(t.Else)
	}
}

func (p *path) take(op *Op) step {
	s := step{Op: op, position: p.nextOp}
	p.nextOp++
	p.nextVerdict += int(op.Skipped)
	if op.hasVerdict() {
		s.found = p.verdicts.at(p.nextVerdict)
		p.nextVerdict++
	}
	return s
}

func (p *path) skip(ops []Op) {
	visitOps(ops, func(c *Compare) { p.nextVerdict += c.width() }, func(op *Op) { p.take(op) })
}
