package cluster

// SetBinary has the target run another binary from its next start.
func (l *Lab) SetBinary(target, binary string) error {
	return l.act("set-binary", target, func(n *node) error {
		n.binary = binary
		return nil
	})
}

// peerName is the address that a node advertises under Options.NamedPeers. Only the lab's proxies know it.
func (s seat) peerName() string { return s.Name + ".invalid:2380" }

// Binary returns the shapeshift that the nodes run, unless SetBinary has given them another.
func (l *Lab) Binary() string { return l.opts.Binary }
