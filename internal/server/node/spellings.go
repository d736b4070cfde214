package node

import (
	"context"
	"net"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const maxLookups = 16

// spellings has, for each of some addresses, itself and those that its host's name resolves to.
type spellings map[string][]string

func spellingsOf(ctx context.Context, addresses []string) spellings {
	var mu sync.Mutex
	var lookups errgroup.Group
	lookups.SetLimit(maxLookups)
	all := spellings{}
	for _, address := range addresses {
		lookups.Go(func() error {
			found := []string{address}
			host, port, _ := net.SplitHostPort(address)
			hosts, _ := net.DefaultResolver.LookupHost(ctx, host) // a name that is gone matches only itself
			for _, h := range hosts {
				found = append(found, net.JoinHostPort(h, port))
			}
			mu.Lock()
			defer mu.Unlock()
			all[address] = found
			return nil
		})
	}
	_ = lookups.Wait()
	return all
}

// among reports whether an address is one of some others, however it is spelt.
func (s spellings) among(address string, others []string) bool {
	return slices.ContainsFunc(others, func(other string) bool {
		return slices.ContainsFunc(s[other], func(spelt string) bool { return slices.Contains(s[address], spelt) })
	})
}
