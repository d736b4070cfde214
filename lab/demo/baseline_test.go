package demo

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func explained(rate, measured, rowaa, quorum, owner float64) (float64, admin.Explanation) {
	e := admin.Explanation{Options: []admin.Option{
		{Plan: "subset@a+b", Predicted: 1}, {Plan: "owner@b", Predicted: owner},
		{Plan: "quorum@a", Predicted: quorum}, {Plan: "rowaa@a (pledged)", Predicted: rowaa},
	}}
	e.Group.Measured = measured
	return rate, e
}

func TestTheBaselineIsOneProtocolForTheWholeDay(t *testing.T) {
	var c comparison
	c.add(time.Unix(10, 0), cost{})
	if b := c.baseline(); b != nil {
		t.Errorf("with no traffic it is %+v", b)
	}
	// 300 requests favour rowaa, and then 100 favour owner. Unweighted, owner would win.
	c.add(time.Unix(11, 0), costOf(explained(300, 4, 4, 80, 20)))
	c.add(time.Unix(13, 0), costOf(explained(50, 88, 120, 110, 80)))
	want := &Baseline{Protocol: "rowaa", Predicted: 33, Measured: 25, Series: []Prediction{{11000, 4}, {13000, 120}}}
	if got := c.baseline(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if c.beginDay(); c.baseline() != nil {
		t.Error("a new day keeps the totals of the last")
	}
}

func TestAGroupWithoutEveryPredictionCountsOnNeitherSide(t *testing.T) {
	rate, e := explained(100, 5, 5, 80, 20)
	e.Options = e.Options[:3]
	if got := costOf(rate, e); got != (cost{}) {
		t.Errorf("got %+v", got)
	}
}

func TestTheStoryTellsOfALossAsWellAsASaving(t *testing.T) {
	for measured, want := range map[float64]string{30: "25% below the prediction for owner", 50: "25% above the prediction for owner"} {
		var out strings.Builder
		newStory(&out, nil).compare(costOf(explained(10, measured, 60, 80, 40)))
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}
