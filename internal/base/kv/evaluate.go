package kv

import (
	"errors"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Evaluate answers the operations of the branches that the combined verdicts choose. Each sees
// the snapshot at, and the earlier writes of t with the revision rev.
func Evaluate(r Reader, t *Txn, v Verdicts, at, rev Revision) (Answers, error) {
	e := evaluator{draft: draft{snapshot: r, at: at, rev: rev}, room: t.groupRoom()}
	if t.Room == 0 {
		e.room += rehearsalSlack
	}
	answers := make(Answers, t.countOps())
	var err error
	follow(t, v, func(s step) {
		if err == nil && s.needsAnswer() {
			answers[s.position], err = e.answer(s.Span, s.query())
		}
		e.add(s)
	})
	if err != nil {
		return nil, err
	}
	return answers, nil
}

// EvaluateAll answers the reads of every branch of t, and ignores its writes. It serves a group
// that cannot know which branches are taken.
func EvaluateAll(r Reader, t *Txn, at Revision) (Answers, error) {
	e := evaluator{draft: draft{snapshot: r, at: at}, room: t.groupRoom()}
	answers := make(Answers, t.countOps())
	var err error
	position := 0
	t.visit(nil, func(op *Op) {
		if err == nil && op.Kind == OpRange {
			answers[position], err = e.answer(op.Span, op.query())
		}
		position++
	})
	if err != nil {
		return nil, err
	}
	return answers, nil
}

// An evaluator reads a draft, within a budget of bytes.
type evaluator struct {
	draft
	room int
}

func (e *evaluator) answer(span keys.Span, q *Query) (a Answer, err error) {
	switch {
	case span.Empty():
	case span.IsPoint():
		a, err = e.answerPoint(span.Start, q)
	default:
		a, err = e.answerRange(span, q)
	}
	e.room -= sizeOf(a.Records)
	if err == nil && e.room < 0 {
		err = ErrTooLarge
	}
	return a, err
}

// answerPoint fetches a value only if it will be in the answer, since nothing else counts against the room.
func (e *evaluator) answerPoint(key string, q *Query) (Answer, error) {
	record, found, err := e.get(key, q.needsValues() && !q.Filters())
	if !found || err != nil {
		return Answer{}, err
	}
	switch {
	case !q.admits(&record):
		return Answer{Count: 1}, nil
	case !q.needsValues():
		record.Value = nil
	case q.Filters():
		record, _, err = e.get(key, true)
	}
	return Answer{Records: []Record{record}, Count: 1}, err
}

func (e *evaluator) answerRange(span keys.Span, q *Query) (Answer, error) {
	// Until the scan ends, any record may be displaced from a sorted and limited answer.
	// Values are then fetched afterwards, unless it is they that are sorted.
	late := q.needsValues() && q.Limit > 0 && !q.inKeyOrder() && q.SortBy != TargetValue
	s := selection{query: q, values: q.needsValues() && !late, room: e.room}
	if err := e.scan(span, s.offer); err != nil && !errors.Is(err, errEnough) {
		return Answer{}, err
	}
	q.Arrange(&s.Answer)
	if late {
		return s.Answer, e.fetchValues(s.Records)
	}
	return s.Answer, nil
}

func (e *evaluator) fetchValues(records []Record) (err error) {
	room := e.room
	for i := range records {
		if records[i], _, err = e.get(records[i].Key, true); err != nil {
			return err
		}
		room -= records[i].size()
		if room < 0 {
			return ErrTooLarge
		}
	}
	return nil
}

// errEnough ends a scan that has found all that its query wants.
var errEnough = errors.New("enough")

// A selection gathers a query's answer from records in key order. It holds at most twice the
// records of the limit, and about twice the bytes that there is room for.
type selection struct {
	Answer
	query      *Query
	values     bool
	room, held int
}

func (s *selection) offer(r Record, value func() ([]byte, error)) (err error) {
	q := s.query
	s.Count++
	if q.CountOnly && q.Uncounted && q.Limit > 0 && s.Count > q.Limit {
		s.More = true
		return errEnough
	}
	if !q.admits(&r) {
		return nil
	}
	if q.inKeyOrder() && q.Limit > 0 && int64(len(s.Records)) == q.Limit {
		s.More = true
		if q.Uncounted {
			return errEnough
		}
		return nil
	}
	if s.values {
		if r.Value, err = value(); err != nil {
			return err
		}
	}
	s.Records = append(s.Records, r)
	s.held += r.size()
	if q.Limit > 0 && int64(len(s.Records)) > q.Limit {
		if int64(len(s.Records))/2 < q.Limit && s.held <= 2*s.room {
			return nil
		}
		q.Arrange(&s.Answer)
		s.held = sizeOf(s.Records)
	}
	if s.held > s.room {
		return ErrTooLarge
	}
	return nil
}
