package txn

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A page is a read of the first few records of a range. If every group of the range were asked for that
// many, each page would cost as much as all that follow it. So only the first groups are asked for records,
// and the others for their count if that is wanted. Should the first groups not fill the page, it is read
// afresh from more of them. Each attempt is one read of one snapshot, so the page is one too.

func isPage(txn *kv.Txn) bool {
	if len(txn.If) > 0 || len(txn.Else) > 0 || len(txn.Then) != 1 {
		return false
	}
	read := &txn.Then[0]
	return read.Kind == kv.OpRange && read.Query.Pages() && !read.Span.Empty() && !read.Span.IsPoint()
}

// firstWidth returns how many groups to ask for records at first. A read that counts visits all the groups
// anyway, so it can afford some records too many, to make a second attempt unlikely.
func firstWidth(q *kv.Query) int {
	const spareRecords = 1024
	if q.Uncounted {
		return 1
	}
	return max(int(spareRecords/q.Limit), 4)
}

// page reads a page, with its records from so many groups.
func (c *Coordinator) page(op *operation, width int) {
	read := op.txn.Then[0]
	q, first := read.Query, c.Router.Groups(op.footprint.All, width)
	if len(first) == 0 || first[len(first)-1].Span.End >= read.Span.End {
		c.start(op)
		return
	}
	rest := keys.Span{Start: first[len(first)-1].Span.End, End: read.Span.End}
	read.Span.End = rest.Start
	attempt := c.fork(op)
	attempt.txn = &kv.Txn{Then: []kv.Op{read}, Room: op.txn.Room}
	if !q.Uncounted {
		count := kv.Op{Kind: kv.OpRange, Span: rest, Query: &kv.Query{Revision: q.Revision, CountOnly: true}}
		attempt.txn.Then = append(attempt.txn.Then, count)
	}
	attempt.footprint = attempt.txn.Footprint()
	attempt.done = func(result kv.Result, err error) {
		switch {
		case err != nil || completePage(q, &result):
			c.end(op, result, err)
		case !q.Uncounted && result.Ops[1].Count/4 <= q.Limit:
			c.start(op) // there is too little left for it to matter who is asked
		case q.Uncounted: // it was admitted for only the groups that it has asked
			c.queue.Release(op.seat, false)
			c.enqueue(op, min(4*width, c.groupsOf(op.footprint.All)), func(c *Coordinator, op *operation) { c.page(op, 4*width) })
		default:
			c.page(op, 4*width)
		}
	}
	c.start(attempt)
}

// completePage turns the result of an attempt into that of the whole page, and reports whether it could.
func completePage(q *kv.Query, result *kv.Result) bool {
	page := &result.Ops[0].Answer
	if q.Uncounted {
		return page.More
	}
	rest := result.Ops[1].Count
	full := int64(len(page.Records)) == q.Limit && !q.Filters()
	if !page.More && !full && rest > 0 {
		return false
	}
	page.More, page.Count = page.More || rest > 0, page.Count+rest
	result.Ops = result.Ops[:1]
	return true
}
