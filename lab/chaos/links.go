package chaos

import (
	"context"
	"errors"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// linkCuts leave every site in touch with a majority, so they excuse nobody.
var linkCuts = []faultKind{
	{"cut-link", func(in *injector, ctx context.Context, f history.Fault) error {
		f = in.someSites(f, 2)
		return in.cutLinks(ctx, f, func() error { return in.lab.CutLink(f.Sites[0], f.Sites[1]) })
	}},
	{"cut-way", func(in *injector, ctx context.Context, f history.Fault) error {
		f = in.someSites(f, 2)
		return in.cutLinks(ctx, f, func() error { return in.lab.CutOneWay(f.Sites[:1], f.Sites[1:]) })
	}},
	{"cut-two-links", func(in *injector, ctx context.Context, f history.Fault) error {
		if len(in.lab.Sites()) < 5 {
			return nil
		}
		f = in.someSites(f, 3+in.IntN(2)) // with three, the links share an end
		first, second := f.Sites[:2], f.Sites[len(f.Sites)-2:]
		return in.cutLinks(ctx, f, func() error {
			return errors.Join(in.lab.CutLink(first[0], first[1]), in.lab.CutLink(second[0], second[1]))
		})
	}},
}

// cutLinks holds a cut for long enough that several changes begin and end during it.
func (in *injector) cutLinks(ctx context.Context, f history.Fault, cut func() error) error {
	f.Serving = true
	return in.inflict(ctx, outage{Fault: f, hold: 2 * in.hold(), apply: cut, undo: in.heal})
}
