package admin

import (
	"fmt"
	"io"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// A Waiver is what `shapeshift recover --no-disk-was-restored` has done.
type Waiver struct {
	Silent    []string   `json:"silent"`     // the nodes that nobody waits for any more; they are still members
	StillDown []KeyRange `json:"still_down"` // the keys whose groups have no majority among the rest
}

// Check refuses a request that asks both to remove nobody and to give nodes up.
func (r RecoverRequest) Check() error {
	givesUp := len(r.Lost) > 0 || r.TheyAreOff || r.AllowEmpty
	if r.NoDiskWasRestored && (givesUp || r.Apply) {
		return registry.Refusal("--no-disk-was-restored removes nobody, so it goes with none of --lost, --they-are-off and --allow-empty")
	}
	return nil
}

func waived(result *recovery.Result) Recovery {
	return Recovery{
		Cluster: fmt.Sprintf("%016x", result.Origin.Cluster), Applied: true, Survivors: result.Membership.Names(result.Survivors),
		Lost: []string{}, Spans: []RecoveredSpan{}, Transactions: []CaughtTransaction{}, InDoubt: []KeyRange{},
		Waiver: &Waiver{Silent: result.Membership.Names(result.Waived), StillDown: keyRanges(keys.NewSet(result.WithoutMajority...))},
	}
}

func printWaiver(w io.Writer, waiver *Waiver) error {
	if len(waiver.Silent) == 0 {
		_, err := fmt.Fprintln(w, "Every node answers, so no group waits for a silent one.")
		return err
	}
	_, err := fmt.Fprintf(w, "Restarted voters no longer wait for %s.\nNobody was removed. Those nodes catch up by themselves when they return.\n",
		strings.Join(waiver.Silent, ", "))
	if err == nil && len(waiver.StillDown) > 0 {
		_, err = fmt.Fprintf(w, "\nStill down, for want of a majority: %s.\n", someKeys(waiver.StillDown))
	}
	return err
}
