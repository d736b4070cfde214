package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// A page is a tab of headless Chromium. Whatever it writes to its console fails the test, and that
// includes exceptions, failed requests, and breaches of the content security policy.
type page struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T) page {
	names := []string{"chromium", "chromium-browser", "google-chrome"}
	found := slices.IndexFunc(names, func(name string) bool {
		_, err := exec.LookPath(name)
		return err == nil
	})
	if found < 0 {
		t.Skip("the dashboard is not tested: install Chromium, as with `apt-get install chromium`")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(names[found]), chromedp.DisableGPU,
		chromedp.WindowSize(1440, 1100), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(timeout))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // it will not start otherwise
	}
	ctx, closeBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	// Console would start it too, but say nothing if that failed, and the library panics at a second attempt.
	if err := chromedp.Do(ctx); err != nil {
		closeTab()
		t.Fatal("start the browser:", err)
	}
	messages := chromedp.Console(ctx)
	var listening sync.WaitGroup
	listening.Go(func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			t.Errorf("the console says: %v (%s)", message, message.URL)
		}
	})
	t.Cleanup(func() {
		closeTab()
		listening.Wait()
	})
	return page{t, ctx}
}

func (p page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, timeout)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

func (p page) await(condition string) {
	p.t.Helper()
	labtest.Eventually(p.t, timeout, condition, func() bool {
		holds, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean("+condition+")"))
		return err == nil && holds
	})
}

func (p page) awaitText(id, text string) {
	p.t.Helper()
	p.await(fmt.Sprintf("document.getElementById(%q).textContent.includes(%q)", id, text))
}

func (p page) awaitSitesUp(count int) {
	p.t.Helper()
	p.await(fmt.Sprint(`document.querySelectorAll("#sites .good").length === `, count))
}

func (p page) clickFootOf(id string) {
	p.t.Helper()
	script := fmt.Sprintf("document.getElementById(%q).getBoundingClientRect().toJSON()", id)
	box, err := chromedp.Run(p.ctx, chromedp.Evaluate[map[string]float64](script))
	if err != nil {
		p.t.Fatal(err)
	}
	p.do(chromedp.MouseClickXY(box["left"]+box["width"]/2, box["bottom"]-2))
}

func TestDashboard(t *testing.T) {
	p := openBrowser(t)
	s := start(t, "--days=0")

	// The last two groups start at keys that are markup, and not text.
	const hostile = `\xff<img src=x onerror=alert(1)>&\"`
	pin := admin.PinRequest{Prefix: hostile, Protocol: "quorum"}
	if err := (admin.Client{Addr: s.address}).Post(t.Context(), "/api/pin", pin); err != nil {
		t.Fatal(err)
	}

	t.Log("any node's own dashboard shows the whole cluster, and has no controls")
	p.do(chromedp.Navigate("http://" + s.nodes[len(s.nodes)-1].Admin + "/"))
	p.awaitSitesUp(5)
	p.await(`document.querySelectorAll("#map .trip").length === 10`)
	p.await(`document.querySelector("#latency .mean") && document.querySelector("#model .bubble")`)
	p.await(`document.getElementById("demo").hidden`)
	p.await(`!document.querySelector("#latency .baseline")`)
	p.awaitText("legend", "quorum 1")
	p.await(`document.querySelector("#top td code")`)

	t.Log("a click explains a group, and keys are shown as text")
	p.clickFootOf("keyspace")
	p.awaitText("explain", "onerror=alert(1)>&# … (end)")
	p.await(`(key => key && document.querySelector("#explain code").textContent.startsWith(key))` +
		`(document.getElementById("key").value)`)
	p.do(chromedp.KeyEvent(kb.ArrowUp))
	p.awaitText("explain", hostile+" … ")
	p.awaitText("explain", "pinned")
	p.await(`!document.querySelector("main img")`)
	p.do(chromedp.SetValue(chromedp.CSS("#key"), "a"), chromedp.SendKeys(chromedp.CSS("#key"), kb.Enter))
	p.awaitText("explain", "(start) … ")
	p.do(chromedp.SetValue(chromedp.CSS("#key"), hostile), chromedp.SendKeys(chromedp.CSS("#key"), kb.Enter))
	p.awaitText("explain", hostile+" … ")
	p.await(`!document.querySelector("main img")`)

	t.Log("the demo's controls work, even on the site whose node serves the page")
	p.do(chromedp.Navigate("http://"+s.address+"/"), chromedp.Click(chromedp.CSS("#port")))
	s.await("A port closes")
	p.awaitText("port", "Reopen")
	p.await(`document.querySelector("#latency polyline.baseline").points.length > 1`)
	p.awaitText("baseline", "predicted for ")
	p.awaitText("source", "rotterdam-1")
	p.do(chromedp.SetValue(chromedp.CSS("#victim"), "rotterdam"), chromedp.Click(chromedp.CSS("#cut")))
	p.awaitText("sites", "rotterdamunreachable")
	p.awaitSitesUp(4)
	p.await(`document.querySelector("#shifts td") && document.querySelector("#latency .switch")`)
	s.await(`, (now )?led from`)
	p.do(chromedp.Click(chromedp.CSS("#cut")))
	p.awaitSitesUp(5)

	p.do(chromedp.Navigate("about:blank"))
	if err := s.process.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	s.checkEnd()
	s.await("0 were wrong")
}

func TestTheDashboardNamesGroupsThatAreDown(t *testing.T) {
	p := openBrowser(t)
	lab := labtest.Start(t, cluster.Options{Topology: topology.Uniform(time.Millisecond, "a", "b", "c"), MaxProcs: 2})
	p.do(chromedp.Navigate("http://" + lab.Nodes()[2].Admin + "/"))
	p.awaitSitesUp(3)
	if err := errors.Join(lab.Kill("a"), lab.Kill("b")); err != nil {
		t.Fatal(err)
	}
	p.awaitText("outages", "waiting for a-1, b-1the system group")
	p.awaitText("outages", "group 2, from the first key to the last")
	p.awaitText("explain", "It is down: no majority")
	if err := lab.Start(cluster.All); err != nil {
		t.Fatal(err)
	}
	p.await(`document.getElementById("outages").hidden`)
	p.do(chromedp.Navigate("about:blank")) // the lab stops before the browser does, and the page would go on asking it
}
