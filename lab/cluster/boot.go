package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

const pollInterval = 50 * time.Millisecond

var adminClient = &http.Client{
	Timeout:   10 * time.Second,
	Transport: &http.Transport{DisableKeepAlives: true},
}

// boot brings up every node, and founds the cluster if there is none yet.
func (l *Lab) boot(ctx context.Context) error {
	l.mu.Lock()
	was := *l.layout
	l.mu.Unlock()
	timeout := cmp.Or(l.opts.StartTimeout, 2*time.Minute+time.Duration(len(was.Seats))*time.Second)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	if err := l.Start(All); err != nil {
		return err
	}
	if !was.Founded {
		if err := l.found(ctx); err != nil {
			return err
		}
		if err := l.remember(func() { l.layout.Founded = true }); err != nil {
			return err
		}
	}
	if err := l.waitReady(ctx, All, wasRemoved); err != nil {
		return err
	}
	if !was.Settled {
		if err := l.WaitSettled(ctx); err != nil {
			return err
		}
	}
	return l.remember(func() { l.layout.Settled, l.published = true, true })
}

// found runs init on the first node, as an operator would.
func (l *Lab) found(ctx context.Context) error {
	nodes, err := l.find(All)
	if err != nil {
		return err
	}
	first := admin.Client{Addr: nodes[0].Admin}
	var request admin.InitRequest
	for _, site := range l.topology.Sites {
		request.Sites = append(request.Sites, plan.Site(site))
	}
	if survive, err := policy.ParseSurvive(l.layout.Survive); err == nil { // init would wait for more nodes
		census := make(map[plan.Site]int)
		for _, n := range nodes {
			census[plan.Site(n.Site)]++
		}
		if err := policy.Check(policy.Table{{Survive: survive}}, census); err != nil {
			return err
		}
	}
	// Init waits for the other nodes, so one that has crashed must end the wait.
	var crash error
	err = l.poll(ctx, nodes[0], pollInterval, func() error {
		for _, n := range nodes {
			if crash = l.checkUp(n); crash != nil {
				return nil
			}
		}
		if _, err := get(ctx, first.Addr, "/api/policies"); err != nil {
			return first.Post(ctx, "/api/init", request)
		}
		// An earlier run was stopped in the middle of this.
		for _, site := range request.Sites {
			if err := first.Post(ctx, "/api/sites/add", admin.SiteRequest{Site: site}); err != nil {
				return err
			}
		}
		return nil
	})
	return cmp.Or(crash, err)
}

// remember makes a change, and brings the lab's files up to date with it.
func (l *Lab) remember(change func()) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	if err := l.layout.save(l.opts.Dir); err != nil {
		return err
	}
	return l.publishLocked()
}

// WaitReady waits until every node of the target serves. It fails at once if one of them is down.
func (l *Lab) WaitReady(ctx context.Context, target string) error {
	return l.waitReady(ctx, target, func(error) bool { return false })
}

// wasRemoved reports whether an error is that of a node which has stopped because it is no longer a member.
func wasRemoved(err error) bool {
	crash, _ := errors.AsType[Crash](err)
	said := strings.TrimSpace(crash.Log)
	said = said[strings.LastIndex(said, "\n")+1:]
	return strings.Contains(said, registry.ErrRemoved.Error()) || strings.Contains(said, registry.ErrFenced.Error())
}

func (l *Lab) waitReady(ctx context.Context, target string, excused func(error) bool) error {
	nodes, err := l.find(target)
	if err != nil {
		return err
	}
	// With hundreds of nodes, eager polling would slow the very start that it waits for.
	interval := pollInterval + time.Duration(len(nodes))*time.Millisecond
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range nodes {
		group.Go(func() error {
			err := l.poll(ctx, n, interval, func() error {
				_, err := get(ctx, n.Admin, "/readyz")
				return err
			})
			if excused(err) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

// WaitSettled waits until every group has a replica in every site, and none is switching.
func (l *Lab) WaitSettled(ctx context.Context) error {
	nodes, err := l.find(All)
	if err != nil {
		return err
	}
	for _, n := range nodes {
		if p, paused := l.processOf(n); p != nil && !paused {
			return l.poll(ctx, n, pollInterval, func() error { return l.checkSettled(ctx, n) })
		}
	}
	return errors.New("no node is running; start one")
}

func (l *Lab) checkSettled(ctx context.Context, n *node) error {
	body, err := get(ctx, n.Admin, "/api/groups")
	if err != nil {
		return err
	}
	var groups []struct {
		ID        uint64   `json:"id"`
		Replicas  []string `json:"replicas"`
		Switching bool     `json:"switching"`
		Down      bool     `json:"down"`
	}
	if err := json.Unmarshal(body, &groups); err != nil {
		return fmt.Errorf("/api/groups: %w", err)
	}
	if len(groups) == 0 {
		return errors.New("there are no groups")
	}
	for _, group := range groups {
		for _, site := range l.topology.Sites {
			if !slices.Contains(group.Replicas, site) {
				return fmt.Errorf("group %d has no replica in %s", group.ID, site)
			}
		}
		if group.Switching || group.Down {
			return fmt.Errorf("group %d is switching, or down", group.ID)
		}
	}
	return nil
}

// poll repeats a check on n until it passes, n is down, or the context ends.
func (l *Lab) poll(ctx context.Context, n *node, interval time.Duration, check func() error) error {
	var obstacle error
	for {
		if err := l.checkUp(n); err != nil {
			return err
		}
		err := check()
		if err == nil {
			return nil
		}
		if obstacle == nil || ctx.Err() == nil {
			obstacle = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("gave up on %s (%w): %v; see %s", n.Name, ctx.Err(), obstacle, n.data+logSuffix)
		case <-time.After(interval):
		}
	}
}

func (l *Lab) checkUp(n *node) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case n.crash != nil:
		return *n.crash
	case n.process == nil:
		return fmt.Errorf("%s is down; start it", n.Name)
	}
	return nil
}

func get(ctx context.Context, addr, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s says %s %.200q", path, response.Status, body)
	}
	return body, err
}
