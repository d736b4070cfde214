package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

const (
	// lookTimeout is how long one node gets to answer a question, before the next is asked.
	lookTimeout = 8 * time.Second
	lookPause   = 200 * time.Millisecond
)

// An order is a call to the admin API, and the way to see that it has been obeyed.
type order struct {
	history.Change // as far as it is known beforehand
	verb           string
	args           any
	answer         any // what the answer is decoded into, if anything
	// inForce returns an unmetError or an unsafeError for what it saw, or another if it could not see.
	inForce func(context.Context, Admin) error
}

func newOrder(verb string, args any) order {
	return order{Change: history.Change{Name: verb}, verb: verb, args: args}
}

type (
	// An unmetError describes a cluster that is not as it was told to be, or not yet.
	unmetError struct{ error }
	// An unsafeError describes a cluster that is as it must never be, even on the way.
	unsafeError struct{ error }
)

func unmet(format string, args ...any) error { return unmetError{fmt.Errorf(format, args...)} }

// Change asks a node for a pin, unpin, split or merge, and records it under a name.
func (l *Load) Change(ctx context.Context, via Admin, name, verb string, args map[string]string) history.Change {
	return l.carryOut(ctx, via, order{Change: history.Change{Name: name}, verb: verb, args: args})
}

// carryOut gives an order once, waits until it is seen in force, and records it. It outlasts any fault,
// and the context. An order that was abandoned could not be judged, and might take effect after later ones.
func (l *Load) carryOut(ctx context.Context, via Admin, o order) history.Change {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*recoveryLimit)
	defer cancel()
	change := o.Change
	change.Detail, change.Start = fmt.Sprint(o.verb, " ", o.args), l.recorder.Now()
	for _, client := range l.Clients {
		if Admin(client.Node.Admin) == via {
			change.Site, change.Node = client.Node.Site, client.Node.Name
		}
	}
	err := via.Exchange(ctx, o.verb, o.args, o.answer)
	if err == nil && o.inForce != nil {
		err = l.await(ctx, via, func(ctx context.Context, via Admin) error {
			err := o.inForce(ctx, via)
			switch {
			case errors.As(err, new(unsafeError)) && change.Unsafe == "":
				change.Unsafe = err.Error()
			case errors.As(err, new(unmetError)) && change.Unmet == "" && !o.Gradual:
				change.Unmet = err.Error()
			}
			return err
		})
	}
	if err != nil {
		change.Error = err.Error()
	}
	change.End = l.recorder.Now()
	l.recorder.Change(change)
	return change
}

// await repeats a check until it passes. It asks one node for as long as that can tell, and then the next.
func (l *Load) await(ctx context.Context, via Admin, check func(context.Context, Admin) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	var obstacle error
	for {
		looking, cancel := context.WithTimeout(ctx, lookTimeout)
		err := check(looking, via)
		cancel()
		if err == nil {
			return nil
		}
		if obstacle == nil || ctx.Err() == nil {
			obstacle = err
		}
		if !errors.As(err, new(unmetError)) {
			via = l.admins[(slices.Index(l.admins, via)+1)%len(l.admins)]
		}
		if !sleep(ctx, lookPause) {
			return fmt.Errorf("gave up waiting: %w", obstacle)
		}
	}
}

// groups returns the groups that hold some keys, once each of them has answered.
func (l *Load) groups(ctx context.Context, keys history.Span) (groups []Group, err error) {
	err = l.await(ctx, l.admins[0], func(ctx context.Context, via Admin) (err error) {
		groups, err = via.groupsOf(ctx, keys)
		return err
	})
	return groups, err
}

// eachGroup returns a check of every group that holds some keys. What is unsafe is reported first.
func eachGroup(keys history.Span, check func(Group) error) func(context.Context, Admin) error {
	return func(ctx context.Context, via Admin) error {
		groups, err := via.groupsOf(ctx, keys)
		for _, g := range groups {
			if problem := check(g); problem != nil && !errors.As(err, new(unsafeError)) {
				err = problem
			}
		}
		return err
	}
}
