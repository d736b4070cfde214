package demo

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

const timeout = 90 * time.Second

// A show is `shapeshift demo`, running in an empty directory that is also its temporary one.
type show struct {
	t       *testing.T
	dir     string
	process *exec.Cmd
	ended   chan struct{}
	address string // of the dashboard
	nodes   []cluster.Node

	mu     sync.Mutex
	output bytes.Buffer
}

func (s *show) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.output.Write(p)
}

func (s *show) printed() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.output.String()
}

func launch(t *testing.T, flags ...string) *show {
	s := &show{t: t, dir: t.TempDir(), ended: make(chan struct{})}
	flags = append([]string{"demo", "--scale=0.002"}, flags...)
	s.process = exec.Command(labtest.Binary(t), flags...)
	s.process.Dir, s.process.Stdout, s.process.Stderr = s.dir, s, s
	s.process.Env = append(os.Environ(), "TMPDIR="+s.dir, "GORACE=halt_on_error=1 atexit_sleep_ms=0")
	if err := s.process.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = s.process.Wait() // checkEnd looks at the state
		close(s.ended)
	}()
	t.Cleanup(func() {
		_ = s.process.Process.Signal(os.Interrupt) // if it is still there
		<-s.ended
		t.Log(s.printed())
	})
	return s
}

func start(t *testing.T, flags ...string) *show {
	s := launch(t, flags...)
	s.address = s.await(`Dashboard +http://(\S+)/`)[1]
	labs, _ := filepath.Glob(filepath.Join(s.dir, "*", cluster.FileName))
	if len(labs) != 1 {
		t.Fatalf("the labs are %v", labs)
	}
	file, err := cluster.LoadFile(labs[0])
	if err != nil {
		t.Fatal(err)
	}
	s.nodes = file.Nodes
	return s
}

func (s *show) await(pattern string) (match []string) {
	s.t.Helper()
	labtest.Eventually(s.t, timeout, pattern, func() bool {
		match = regexp.MustCompile(pattern).FindStringSubmatch(s.printed())
		return match != nil
	})
	return match
}

// checkEnd waits for the demo to end well, and to leave nothing behind.
func (s *show) checkEnd() {
	s.t.Helper()
	select {
	case <-s.ended:
	case <-time.After(timeout):
		s.t.Fatal("the demo does not end")
	}
	if !s.process.ProcessState.Success() {
		s.t.Errorf("the demo ended with %v", s.process.ProcessState)
	}
	if left, _ := os.ReadDir(s.dir); len(left) > 0 {
		s.t.Errorf("it left %v", left)
	}
	for _, n := range s.nodes {
		if syscall.Kill(n.PID, 0) == nil {
			s.t.Errorf("it left %s running", n.Name)
		}
	}
}

func TestADayEndsWithTheLatenciesByPhase(t *testing.T) {
	s := start(t, "--time-scale=0.04")
	s.await(`etcdctl --endpoints 127\.0\.0\.1:\d+ put`)
	s.checkEnd()
	s.await(`(?s)day +\d+ .*port-closure +\d+ .*night +\d+ .*morning +\d+ .*0 were wrong`)
	s.await(`(?s)switching +[1-9][\d.]* ms +measured.*always owner +[1-9][\d.]* ms +predicted.* \d+% \w+ the prediction for \w+`)
}

func TestInterruptWhileStarting(t *testing.T) {
	s := launch(t)
	labtest.Eventually(t, timeout, "the first node", func() bool {
		logs, _ := filepath.Glob(filepath.Join(s.dir, "*", "*.log"))
		return len(logs) > 0
	})
	if err := s.process.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	s.checkEnd()
}

func TestOtherPagesCannotUseTheControls(t *testing.T) {
	handler := new(stage).handler()
	for name, spoil := range map[string]func(*http.Request){
		"a script":  func(r *http.Request) { r.Header.Set("Origin", "http://evil.example") },
		"a form":    func(r *http.Request) { r.Header.Set("Content-Type", "text/plain") },
		"rebinding": func(r *http.Request) { r.Host = "evil.example" },
	} {
		request := httptest.NewRequest(http.MethodPost, "http://127.0.0.1/api/demo", strings.NewReader("{}"))
		request.Header.Set("Content-Type", "application/json")
		before, after := httptest.NewRecorder(), httptest.NewRecorder()
		handler.ServeHTTP(before, request)
		spoil(request)
		handler.ServeHTTP(after, request)
		if before.Code != http.StatusOK || after.Code < http.StatusForbidden {
			t.Errorf("%s: got %d, where the page itself gets %d", name, after.Code, before.Code)
		}
	}
}

func TestAReadOutlivesTheCutOfTheNodeThatItWasSentTo(t *testing.T) {
	s := new(stage)
	cutOff := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.shown = 1
		http.Error(w, "no leader", http.StatusServiceUnavailable)
	}))
	defer cutOff.Close()
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer other.Close()
	s.recorders[0].Admin, s.recorders[1].Admin = cutOff.Listener.Addr().String(), other.Listener.Addr().String()

	answer := httptest.NewRecorder()
	s.handler().ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "http://127.0.0.1/api/explain?key=a", nil))
	if answer.Code != http.StatusOK {
		t.Errorf("got %d: %s", answer.Code, answer.Body)
	}
}
