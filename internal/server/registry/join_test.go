package registry

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnApplicantThatHasWaitedCallsLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		busy := func(context.Context, string, []byte) ([]byte, error) {
			calls.Add(1)
			return nil, errors.New("busy")
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		applicant := Applicant{Member: member("a"), Call: busy, Logger: slog.New(slog.DiscardHandler)}
		if _, err := applicant.Join(ctx, []string{"b", "c", "d"}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		if n := calls.Load(); n < 75 || n > 300 {
			t.Errorf("it made %d calls in five minutes; about 185 are expected", n)
		}
	})
}
