// Package fec keeps a connection prompt on a path that loses packets, by forward error correction.
//
// TCP repairs a loss a round trip later, and holds back all that follows until then. So while the
// path to a site is lossy, a Sender puts its stream in UDP datagrams instead, in short blocks with
// Reed-Solomon parity, from which the Receiver rebuilds what is lost. The connection remains, and
// carries whatever is not confirmed in time, and everything when datagrams are not needed, do not
// get through, or would add to congestion. The stream arrives whole, in order and once, whatever
// happens to the datagrams.
//
// Datagrams are encrypted and authenticated with a key that is made for one connection and sent
// over it, so they are exactly as trustworthy as the connection.
package fec

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
)

// A datagram is a session's ID, a sequence number and a sealed body. The two numbers are its nonce.
const (
	prefixSize = 16
	keySize    = 32
	// reportFlag is set in the sequence number of a report, which repeats that of the datagram that it answers.
	reportFlag = 1 << 63
)

// A Socket is a *net.UDPConn, or a stand-in for one.
type Socket interface {
	ReadFromUDPAddrPort(p []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(p []byte, to netip.AddrPort) (int, error)
	Close() error
}

// An Endpoint shares one socket among a node's Senders and Receivers.
type Endpoint struct {
	socket   Socket
	sessions sync.Map // sessionKey -> *session
}

// NewEndpoint returns an endpoint, which hears nothing until Serve is called.
func NewEndpoint(socket Socket) *Endpoint { return &Endpoint{socket: socket} }

// Serve reads the socket until it is closed. It ignores whatever is not authentic.
func (e *Endpoint) Serve() {
	buf := make([]byte, 2*shardSize)
	for {
		n, from, err := e.socket.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && n >= prefixSize {
			e.dispatch(buf[:n], from)
		}
	}
}

func (e *Endpoint) dispatch(datagram []byte, from netip.AddrPort) {
	id, sequence := binary.BigEndian.Uint64(datagram), binary.BigEndian.Uint64(datagram[8:])
	found, ok := e.sessions.Load(sessionKey{id, sequence&reportFlag != 0})
	if !ok {
		return
	}
	s := found.(*session)
	if body, err := s.aead.Open(nil, nonce(datagram), datagram[prefixSize:], nil); err == nil {
		s.handle(sequence&^reportFlag, body, from)
	}
}

func nonce(datagram []byte) []byte { return datagram[4:prefixSize] }

type sessionKey struct {
	id      uint64
	sending bool
}

// A session is one end of one connection's datagrams.
type session struct {
	sessionKey
	endpoint *Endpoint
	aead     cipher.AEAD
	handle   func(sequence uint64, body []byte, from netip.AddrPort) // owns body, and must not block
	out      []byte
}

// An offer is a session's ID and key, as they are sent over the connection.
type offer [8 + keySize]byte

func (e *Endpoint) open(o *offer, sending bool, handle func(uint64, []byte, netip.AddrPort)) *session {
	block, _ := aes.NewCipher(o[8:]) // neither fails with a key of this size
	aead, _ := cipher.NewGCM(block)
	s := &session{sessionKey: sessionKey{binary.BigEndian.Uint64(o[:]), sending}, endpoint: e, aead: aead, handle: handle}
	e.sessions.LoadOrStore(s.sessionKey, s)
	return s
}

func (s *session) close() { s.endpoint.sessions.CompareAndDelete(s.sessionKey, s) }

// send returns the datagram's size. No sequence number may be used twice. A failure is just a loss.
func (s *session) send(sequence uint64, body []byte, to netip.AddrPort) int {
	s.out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(s.out[:0], s.id), sequence)
	s.out = s.aead.Seal(s.out, nonce(s.out), body, nil)
	s.endpoint.socket.WriteToUDPAddrPort(s.out, to)
	return len(s.out)
}

// signal wakes whoever waits on a channel of capacity one, now or next.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
