package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// A line of a history file, which is gzipped JSON, has one of these fields.
type line struct {
	Op      *Op      `json:"op,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Change  *Change  `json:"change,omitempty"`
	Watch   *Watch   `json:"watch,omitempty"`
	Lease   *Tenancy `json:"lease,omitempty"`
	Sailing *Sailing `json:"sailing,omitempty"`
	Restore *Restore `json:"restore,omitempty"`
	Stall   *Stall   `json:"stall,omitempty"`
	Plan    *Plan    `json:"plan,omitempty"`
	End     *ending  `json:"end,omitempty"`
}

// An ending shows that a file is whole. Without it, writes in flight may be missing.
type ending struct {
	FaultsUnknown bool `json:"faults_unknown,omitempty"`
}

const (
	stallProbe = 10 * time.Millisecond
	leastStall = 50 * time.Millisecond
)

// A Recorder is a clock and a history file. It is safe for concurrent use.
type Recorder struct {
	began   time.Time
	lines   chan line
	closing chan struct{}
	watcher sync.WaitGroup
	written chan error
}

// Create starts a history file.
func Create(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r := &Recorder{
		began:   time.Now(),
		lines:   make(chan line, 1<<16),
		closing: make(chan struct{}),
		written: make(chan error, 1),
	}
	go func() { r.written <- errors.Join(r.write(file), file.Close()) }()
	r.watcher.Go(r.watchForStalls)
	return r, nil
}

// Now reads the recorder's clock.
func (r *Recorder) Now() Time { return Time(r.began.UnixNano()).Add(time.Since(r.began)) }

// Op records an operation that has returned. It must not be changed afterwards.
func (r *Recorder) Op(op *Op) { r.lines <- line{Op: op} }

// Fault records a fault that is over.
func (r *Recorder) Fault(fault Fault) { r.lines <- line{Fault: &fault} }

// Change records a change that is over.
func (r *Recorder) Change(change Change) { r.lines <- line{Change: &change} }

// Tenancy records a lease that is over.
func (r *Recorder) Tenancy(t Tenancy) { r.lines <- line{Lease: &t} }

// Sailing records a sailing that has sold out.
func (r *Recorder) Sailing(s Sailing) { r.lines <- line{Sailing: &s} }

// Watch records a watch that is over.
func (r *Recorder) Watch(watch Watch) { r.lines <- line{Watch: &watch} }

// Restore records a restore that is over, and will not be looked at again.
func (r *Recorder) Restore(restore Restore) { r.lines <- line{Restore: &restore} }

// Plan records what the run sets out to do.
func (r *Recorder) Plan(plan Plan) { r.lines <- line{Plan: &plan} }

// Close ends the file, once every operation has returned. It notes whether there may have been
// faults that the recorder was not told of.
func (r *Recorder) Close(faultsUnknown bool) error {
	close(r.closing)
	r.watcher.Wait()
	r.lines <- line{End: &ending{FaultsUnknown: faultsUnknown}}
	close(r.lines)
	return <-r.written
}

func (r *Recorder) write(file io.Writer) (err error) {
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	encoder := json.NewEncoder(zipped)
	for l := range r.lines {
		if err == nil {
			err = encoder.Encode(l)
		}
	}
	return errors.Join(err, zipped.Close())
}

func (r *Recorder) watchForStalls() {
	ticker := time.NewTicker(stallProbe)
	defer ticker.Stop()
	for last := r.Now(); ; {
		select {
		case <-r.closing:
			return
		case <-ticker.C:
		}
		now := r.Now()
		if now.Sub(last) > stallProbe+leastStall {
			r.lines <- line{Stall: &Stall{Start: last.Add(stallProbe), End: now}}
		}
		last = now
	}
}

// Load reads the files of one run's recorders into one history. If there are several, the caller
// must set its Uncertainty.
func Load(paths ...string) (*History, error) {
	h := new(History)
	for recorder, path := range paths {
		if err := h.load(recorder, path); err != nil {
			return nil, fmt.Errorf("reading %s: %w", path, err)
		}
	}
	return h, nil
}

func (h *History) load(recorder int, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(bufio.NewReader(file))
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(unzipped); ; {
		var l line
		switch err := decoder.Decode(&l); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return errors.New("it is cut short; a recorder must outlive the faults, and finish or get SIGINT")
		case err != nil:
			return err
		case l.Op != nil:
			l.Op.Recorder = recorder
			h.Ops = append(h.Ops, *l.Op)
		case l.Fault != nil:
			h.Faults = append(h.Faults, *l.Fault)
		case l.Change != nil:
			h.Changes = append(h.Changes, *l.Change)
		case l.Watch != nil:
			h.Watches = append(h.Watches, *l.Watch)
		case l.Lease != nil:
			h.Leases = append(h.Leases, *l.Lease)
		case l.Sailing != nil:
			h.Sailings = append(h.Sailings, *l.Sailing)
		case l.Restore != nil:
			h.Restores = append(h.Restores, *l.Restore)
		case l.Stall != nil:
			h.Stalls = append(h.Stalls, *l.Stall)
		case l.Plan != nil:
			h.Plans = append(h.Plans, *l.Plan)
		case l.End != nil:
			h.FaultsUnknown = h.FaultsUnknown || l.End.FaultsUnknown
			return nil
		}
	}
}

// LoadFaults adds the faults in a file of JSON objects, and takes them to be all that there were.
func (h *History) LoadFaults(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for decoder.More() {
		var f Fault
		if err := decoder.Decode(&f); err != nil {
			return fmt.Errorf("reading %s: %w", path, err)
		}
		if f.Start == 0 || f.End < f.Start || f.Recovered < f.End {
			return fmt.Errorf("%s: fault %q needs start <= end <= recovered, in Unix nanoseconds", path, f.Name)
		}
		h.Faults = append(h.Faults, f)
	}
	h.FaultsUnknown = false
	return nil
}
