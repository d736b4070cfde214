package rpc

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
)

func pick[T any](rng *rand.Rand, of ...T) T { return of[rng.IntN(len(of))] }

// play makes some calls, sound and unsound, with their frames cut and interleaved at random. It returns how each ended, and
// the answers of those that succeeded.
func play(t *testing.T, address string, seed uint64, value []byte) (log []string) {
	rng := rand.New(rand.NewPCG(seed, 0))
	client := dialRaw(t, address, nil, pick[uint32](rng, 50, 1000, defaultWindow))
	var bodies [][]byte
	for range 1 + rng.IntN(6) {
		method := pick(rng, "Now", "Now", "Later", "Handled", "Chat", "Fail", "Unknown")
		headers := pick(rng, nil, nil, nil, []string{"grpc-encoding", pick(rng, "gzip", "gzip", "identity", "zstd")},
			[]string{"grpc-timeout", pick(rng, "1H", "59999999u", "0n", "1", "", "1x", "123456789S")}, []string{"x-bin", pick(rng, "AA", "AA==", "!")})
		var body []byte
		for range pick(rng, 1, 1, 1, 1, 1, 0, 2) {
			message := messageOf(bytes.Repeat(value[:min(len(value), 100)], pick(rng, 0, 1, 1, 200)))
			switch rng.IntN(12) {
			case 0, 1:
				message = compressed(message)
			case 2:
				message[0] = pick[byte](rng, 1, 2, 0x80)
			case 3:
				if body == nil || method == "Chat" { // of a message that is one too many and too large, each names another fault
					message[1] = pick[byte](rng, 1, 0xff)
				}
			case 4:
				message = Message(append(message, 0xff)).sealed()
			}
			body = append(body, message...)
		}
		if rng.IntN(10) == 0 {
			body = body[:rng.IntN(len(body)+1)]
		}
		client.open(method, headers...)
		bodies, log = append(bodies, body), append(log, fmt.Sprintf("%s %q with %d bytes, %.12x:", method, headers, len(body), body))
	}
	sent := make([]bool, len(bodies))
	for left := len(bodies); left > 0; {
		if i := rng.IntN(len(bodies)); !sent[i] {
			n := min(len(bodies[i]), pick(rng, 0, 1, 4, 100, 8000, 8000))
			if sent[i] = n == len(bodies[i]) && rng.IntN(3) > 0; sent[i] {
				left--
			}
			_ = client.WriteDataPadded(uint32(2*i+1), sent[i], bodies[i][:n], pick(rng, nil, nil, make([]byte, 9)))
			bodies[i] = bodies[i][n:]
		}
	}
	answers := make([][]byte, len(bodies))
	for range bodies {
		id, outcome := client.next(func(f *http2.DataFrame) {
			answers[f.StreamID/2] = append(answers[f.StreamID/2], f.Data()...)
			_ = client.WriteWindowUpdate(f.StreamID, 2*f.Length)
		})
		if log[id/2] += " " + outcome; outcome == "0" {
			log[id/2] += fmt.Sprintf(" %x", answers[id/2])
		}
	}
	return log
}

func FuzzCallsEndAsTheyDoWithGRPC(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed, []byte("value"))
	}
	ours, theirs, listener := start(f), grpc.NewServer(grpc.MaxRecvMsgSize(maxMessage)), must(net.Listen("tcp", "127.0.0.1:0"))
	uncompressed := grpc.ServiceDesc{ServiceName: "echo", HandlerType: new(any), Streams: Streams(echoService)}
	for i, m := range uncompressed.Streams {
		uncompressed.Streams[i].Handler = func(service any, s grpc.ServerStream) error {
			_ = grpc.SetSendCompressor(s.Context(), "identity")
			return m.Handler(service, s)
		}
	}
	theirs.RegisterService(&uncompressed, ours)
	go theirs.Serve(listener)
	f.Cleanup(theirs.Stop)
	f.Fuzz(func(t *testing.T, seed uint64, value []byte) {
		got, want := play(t, ours.address, seed, value), play(t, listener.Addr().String(), seed, value)
		for i := range want {
			if got[i] != want[i] {
				t.Errorf("ours:   %.150s\ngRPC's: %.150s", got[i], want[i])
			}
		}
		expectEmpty(t, <-ours.conns)
	})
}

// Each four bytes of the input choose a frame, so that the fuzzer gets past the first check.
func FuzzNoFramesLeaveAnythingBehind(f *testing.F) {
	for seed := range byte(100) {
		input := make([]byte, 200)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(input)
		f.Add(input)
	}
	e := start(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		client := dialRaw(t, e.address, nil, 10)
		client.AllowIllegalWrites = true
		for ; len(input) >= 4; input = input[4:] {
			id, x, y := 2*(uint32(input[1])%max(client.calls, 1))+1, input[2], input[3]
			switch kind := input[0] % 16; {
			case kind < 4 || client.calls == 0:
				client.open([]string{"Now", "Later", "Handled", "Chat"}[x%4], "grpc-timeout", []string{"1H", "1H", "1H", "1u"}[y%4])
			case kind < 9:
				_ = client.WriteData(id, y%3 > 0, messageOf(make([]byte, 60*int(x))))
			case kind == 9:
				_ = client.WriteData(id, y%2 == 0, input[:min(int(x), len(input))])
			case kind == 10:
				_ = client.WriteRSTStream(id, http2.ErrCodeCancel)
			case kind < 14:
				_ = client.WriteWindowUpdate(id, (uint32(x)+1)<<(y%24))
			case kind == 14:
				_ = client.WriteSettings(http2.Setting{ID: http2.SettingID(1 + y%2*3), Val: uint32(x) << (y % 24)})
			default:
				_ = client.WriteRawFrame(http2.FrameType(x%12), http2.Flags(y), uint32(x/64)*id, input[:min(int(input[1]%12), len(input))])
			}
		}
		_ = client.socket.(*net.TCPConn).CloseWrite()
		_, _ = io.Copy(io.Discard, client.socket)
		expectEmpty(t, <-e.conns)
	})
}
