package unary

import (
	"io"
	"net/url"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// reader applies the server's frames to a connection.
type reader struct {
	*Conn
	frames   *http2.Framer
	decoder  *hpack.Decoder
	consumed uint32 // of the connection's window, and not yet given back
	settled  bool

	// Of the block of headers being read.
	endsStream    bool
	code, message string
}

func newReader(c *Conn, from io.Reader) *reader {
	r := &reader{Conn: c, frames: http2.NewFramer(nil, from)}
	r.frames.SetReuseFrames()
	r.decoder = hpack.NewDecoder(headerTableSize, func(field hpack.HeaderField) {
		switch field.Name {
		case "grpc-status":
			r.code = field.Value
		case "grpc-message":
			r.message = field.Value
		}
	})
	return r
}

func (r *reader) loop() error {
	for {
		frame, err := r.frames.ReadFrame()
		if err == nil {
			err = r.apply(frame)
		}
		if err != nil {
			return err
		}
	}
}

func (r *reader) apply(frame http2.Frame) error {
	r.mu.Lock()
	defer r.unlock()
	k := r.calls[frame.Header().StreamID] // nil if we have given up on it
	switch f := frame.(type) {
	case *http2.DataFrame:
		r.consumed += f.Length
		if r.consumed > receiveWindow/4 {
			r.wrote(r.framer.WriteWindowUpdate(0, r.consumed))
			r.consumed = 0
		}
		if k != nil {
			k.answer = append(k.answer, f.Data()...)
		}
	case *http2.HeadersFrame:
		r.endsStream, r.code, r.message = f.StreamEnded(), "", ""
		return r.readHeaders(k, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		return r.readHeaders(k, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.RSTStreamFrame:
		if k != nil && f.ErrCode == http2.ErrCodeRefusedStream {
			r.finish(k, ErrNotSent)
		} else if k != nil {
			r.finish(k, status.Errorf(codes.Unavailable, "the server reset the stream: %v", f.ErrCode))
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			r.window += int(f.Increment)
		} else if k != nil {
			k.credit += int(f.Increment)
		}
		r.sendBlocked()
	case *http2.PingFrame:
		if !f.IsAck() {
			r.wrote(r.framer.WritePing(true, f.Data))
		}
	case *http2.GoAwayFrame:
		r.retire()
		for id, unseen := range r.calls {
			if id > f.LastStreamID {
				r.finish(unseen, ErrNotSent)
			}
		}
	case *http2.SettingsFrame:
		return r.readSettings(f)
	}
	return nil
}

func (r *reader) readHeaders(k *Call, fragment []byte, last bool) error {
	if _, err := r.decoder.Write(fragment); err != nil || !last {
		return err
	}
	if k != nil && r.endsStream {
		if len(k.unsent) > 0 { // the server has answered early, so the rest will never be sent
			r.wrote(r.framer.WriteRSTStream(k.id, http2.ErrCodeCancel))
		}
		r.answers++
		r.finish(k, r.status())
	}
	return r.decoder.Close()
}

func (r *reader) status() error {
	if r.code == "0" {
		return nil
	}
	code, err := strconv.ParseUint(r.code, 10, 32)
	if err != nil {
		return status.Error(codes.Unknown, "the answer has no gRPC status")
	}
	message, err := url.PathUnescape(r.message)
	if err != nil {
		message = r.message
	}
	return status.Error(codes.Code(code), message)
}

func (r *reader) readSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	err := f.ForeachSetting(func(s http2.Setting) error {
		switch s.ID {
		case http2.SettingInitialWindowSize:
			r.streamWindow = int(s.Val)
		case http2.SettingMaxFrameSize:
			r.maxFrame = int(s.Val)
		case http2.SettingMaxConcurrentStreams:
			r.maxInFlight = int(s.Val)
		case http2.SettingHeaderTableSize:
			r.encoder.SetMaxDynamicTableSizeLimit(s.Val)
			clear(r.blocks)
		}
		return s.Valid()
	})
	r.wrote(r.framer.WriteSettingsAck())
	r.sendBlocked()
	if !r.settled {
		r.settled = true
		close(r.greeted)
	}
	return err
}
