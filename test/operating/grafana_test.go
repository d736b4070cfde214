package operating_test

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	metricName = regexp.MustCompile(`\w+\{`)
	// labelUse finds the labels in a legend, a grouping and a matcher.
	labelUse = regexp.MustCompile(`\{\{(\w+)\}\}|by \(([\w, ]+)\)|(\w+)[!=]+~?"`)
)

func TestTheGrafanaDashboardUsesRealMetricsAndLabels(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../../deploy/grafana.json")
	must(t, err)
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	must(t, json.Unmarshal(text, &dashboard))
	var series []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			names := metricName.FindAllString(target.Expr, -1)
			if len(names) == 0 || len(names) != strings.Count(target.Expr, "shapeshift_") {
				t.Errorf("%s: each metric must be a node's, and be filtered by $node: %s", panel.Title, target.Expr)
			}
			for _, name := range names {
				line := `(?m)^` + strings.TrimSuffix(name, "{") + `[ {]`
				series = append(series, line)
				for _, use := range labelUse.FindAllStringSubmatch(target.Expr+target.LegendFormat, -1) {
					for label := range strings.SplitSeq(strings.Join(use[1:], ""), ", ") {
						if label != "instance" { // Prometheus adds it
							series = append(series, line+`.*\b`+label+`="`)
						}
					}
				}
			}
		}
	}
	if len(series) == 0 {
		t.Fatal("the dashboard names no metric")
	}

	dir := t.TempDir()
	a := startFounder(t, dir, "a")
	startMember(t, dir, "b", "--join", a.peer) // some metrics exist only for peers
	eventually(t, func() error {
		metrics := fetch(t, a.admin, "/metrics")
		for _, pattern := range series {
			if !regexp.MustCompile(pattern).MatchString(metrics) {
				return fmt.Errorf("nothing in /metrics matches %s", pattern)
			}
		}
		return nil
	})
}
