package history

import "slices"

// checkCoverage fails the rows that the run's plan should have tested, and that checked nothing.
func (r *Report) checkCoverage(h *History) {
	var plan Plan
	for _, p := range h.Plans {
		plan.Load, plan.Changes = plan.Load || p.Load, plan.Changes || p.Changes
		plan.Faults, plan.CutOff = append(plan.Faults, p.Faults...), plan.CutOff || p.CutOff
	}
	if slices.ContainsFunc(h.Plans, func(p Plan) bool { return p.Restores }) {
		r.require(Restores, r.Verdicts[Restores].Checked > 0, "no backup was made to restore")
	}
	for _, name := range plan.Faults {
		if r.Faults[name]+r.Changes[name] == 0 {
			r.Unused = append(r.Unused, name)
		}
	}
	if !plan.Load {
		return
	}
	for _, p := range []Promise{
		Durability, Linearizability, Serializability, Totals, NoGoingBack, Errors, Revisions, Snapshots, Headers,
	} {
		r.require(p, r.Verdicts[p].Checked > 0, "there was no request to check it by")
	}
	if h.FaultsUnknown {
		return
	}
	if plan.CutOff || slices.ContainsFunc(h.Faults, func(f Fault) bool { return f.CutOff }) {
		r.require(Minorities, r.Verdicts[Minorities].Checked > 0, "no request came 2 s into a cut")
	}
	if slices.ContainsFunc(h.Faults, func(f Fault) bool { return !f.Severe || f.Spared != nil }) {
		r.require(Recovery, r.Verdicts[Recovery].Checked > 0, "no request was judged during a fault")
	}
	if len(plan.Faults) > 0 {
		r.require(Recovery, len(r.Unused) < len(plan.Faults), "none of the faults was applied")
	}
	if plan.Changes {
		switches := h.judgedSwitches()
		r.Verdicts[SwitchDelay].note("%d switches under requests", switches)
		r.require(SwitchDelay, switches > 0, "no request was judged while its keys were switching")
		r.require(Changes, r.Verdicts[Changes].Checked > 0, "no change was carried out")
	}
}

func (r *Report) require(p Promise, tested bool, otherwise string) {
	if v := &r.Verdicts[p]; !tested {
		v.Skipped = true
		v.example(otherwise)
	}
}

// judgedSwitches counts the changes of protocol during which a request for their keys was held to the bound.
func (h *History) judgedSwitches() (count int) {
	for _, c := range h.Changes {
		if c.Switched == (Span{}) || c.Error != "" {
			continue
		}
		for i := range h.Ops {
			op := &h.Ops[i]
			if !op.overlaps(c.Start, c.End) || !slices.ContainsFunc(op.footprint(), c.Switched.overlaps) {
				continue
			}
			if excused, _ := h.excuses(op, nil); !excused {
				count++
				break
			}
		}
	}
	return count
}
