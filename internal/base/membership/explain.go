package membership

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Names returns some nodes' names, sorted. A removed node is marked, since its name may be in use again.
func (r *View) Names(nodes plan.Nodes) []string {
	names := make([]string, len(nodes))
	for i, id := range nodes {
		switch m, found := r.Member(id); {
		case !found:
			names[i] = fmt.Sprintf("#%d", id)
		case m.Standing == Removed:
			names[i] = fmt.Sprintf("%s (removed ID %d)", m.Name, id)
		default:
			names[i] = m.Name
		}
	}
	slices.Sort(names)
	return names
}

// Explain says to an operator why a replica waits, and for whom.
func (r *View) Explain(b plan.Blocker) string {
	const most = 12
	awaited := r.Names(b.Nodes)
	for _, site := range b.Sites {
		awaited = append(awaited, "site "+string(site))
	}
	if len(awaited) == 0 {
		return b.Kind.Text()
	}
	if len(awaited) > most {
		awaited = append(awaited[:most], fmt.Sprintf("and %d more", len(awaited)-most))
	}
	text := b.Kind.Text() + "; waiting for " + strings.Join(awaited, ", ")
	if b.Kind == plan.DiskCheck {
		text += "; start what is down, or if no disk was restored from a copy, run `shapeshift recover --no-disk-was-restored`"
		text += "; if a disk is lost for good, run `" + r.recovery(b.Nodes, most) + " --they-are-off`"
	}
	if b.Kind == plan.Provisional && len(r.Fenced) > 0 && slices.ContainsFunc(b.Sites, func(s plan.Site) bool { return len(r.In(s)) < 3 }) {
		text += "; start or add nodes there, or relax any policy that needs them"
	}
	return text
}

// recovery returns the command that gives up on some nodes. It names none that has been removed, since that name may be
// in use again, and a recovery finds those by itself.
func (r *View) recovery(nodes plan.Nodes, most int) string {
	names := r.Names(slices.DeleteFunc(slices.Clone(nodes), r.Removed))
	if len(names) == 0 || len(names) > most {
		return "shapeshift recover"
	}
	return "shapeshift recover --lost " + strings.Join(names, ",")
}
