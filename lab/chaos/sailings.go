package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/clientv3util"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

const bookers, placesPerSailing = 8, 60

// A sailing is one count of places, which is being sold out by adds.
type sailing struct {
	*Load
	key, markers     string
	loading, finally context.Context
}

// sellOften sells out one sailing after another until loading ends. It finishes the last, unless finally ends too.
func (l *Load) sellOften(loading, finally context.Context, split bool) {
	for n := 0; sleep(loading, lookEvery); n++ {
		if split { // so that each booking is in two groups, until the controller merges them
			_ = l.admins[0].Post(loading, "split", map[string]string{"key": l.Keys.sailings()})
		}
		s := sailing{l, fmt.Sprint(l.Keys.sailings(), n), l.Keys.bookings(n), loading, finally}
		if sold, err := s.sell(); err == nil {
			l.recorder.Sailing(sold)
		}
	}
}

// sell fails if the store turns a request down for good, as it does while a recovery has left the keys in doubt.
func (s sailing) sell() (history.Sailing, error) {
	sold := history.Sailing{Key: s.key, Places: placesPerSailing, Start: s.recorder.Now()}
	_, err := s.insist([]clientv3.Cmp{clientv3util.KeyMissing(s.key)}, []clientv3.Op{clientv3.OpPut(s.key, fmt.Sprint(sold.Places))})
	if err != nil {
		return sold, err
	}
	var made [bookers][]history.Booking
	var booking errgroup.Group
	for i := range made {
		booking.Go(func() (err error) {
			made[i], err = s.bookUntilFull(i)
			return err
		})
	}
	if err := booking.Wait(); err != nil {
		return sold, err
	}
	final, err := s.insist(nil, []clientv3.Op{clientv3.OpGet(s.key), clientv3.OpGet(s.markers, clientv3.WithPrefix())})
	if err != nil {
		return sold, err
	}
	for _, count := range final.Responses[0].GetResponseRange().Kvs {
		sold.Puts = count.Version
		sold.Left, err = strconv.ParseInt(string(count.Value), 10, 64)
		if err != nil {
			sold.Left = -1
		}
	}
	found := make(map[string]int64)
	for _, marker := range final.Responses[1].GetResponseRange().Kvs {
		found[string(marker.Key)] = marker.ModRevision
	}
	for i := range made {
		for n, b := range made[i] {
			b.Found = found[s.marker(i, n)]
			sold.Bookings = append(sold.Bookings, b)
		}
	}
	sold.End = s.recorder.Now()
	return sold, nil
}

func (s sailing) marker(booker, n int) string { return fmt.Sprint(s.markers, booker, "-", n) }

// bookUntilFull takes one or two places at a time, until it is refused one.
func (s sailing) bookUntilFull(booker int) (made []history.Booking, err error) {
	for {
		sleep(s.loading, rand.N(2*lookEvery))
		b, marker := history.Booking{Places: 1 + rand.Int64N(2)}, s.marker(booker, len(made))
		take := clientv3.OpPut(s.key, fmt.Sprintf("add -%d min 0", b.Places), clientv3.WithIgnoreValue())
		answer, err := s.insist([]clientv3.Cmp{clientv3util.KeyMissing(marker)}, []clientv3.Op{take, clientv3.OpPut(marker, "")}, clientv3.OpGet(marker))
		switch {
		case err != nil:
			return nil, err
		case answer.Succeeded:
			b.Made = answer.Header.Revision
		case answer.Responses[0].GetResponseRange().Count > 0:
			b.Made = answer.Responses[0].GetResponseRange().Kvs[0].ModRevision
		default:
			b.Refused = answer.Header.Revision
		}
		made = append(made, b)
		if b.Refused != 0 && b.Places == 1 || len(made) > 2*placesPerSailing { // the second is of a store that oversells
			return made, nil
		}
	}
}

// insist sends a transaction through one node after another, until it has an answer.
func (s sailing) insist(conditions []clientv3.Cmp, then []clientv3.Op, otherwise ...clientv3.Op) (*pb.TxnResponse, error) {
	for {
		ctx, cancel := context.WithTimeout(s.finally, 2*time.Second)
		answer, err := s.Clients[rand.N(len(s.Clients))].kv.Txn(ctx).If(conditions...).Then(then...).Else(otherwise...).Commit()
		cancel()
		if err == nil || blamesRequest(err) || !sleep(s.finally, lookEvery) {
			return (*pb.TxnResponse)(answer), err
		}
	}
}
