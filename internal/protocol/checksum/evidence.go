package checksum

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A header is the first line that Contents.Dump writes.
type header struct {
	Entry string `json:"entry"`
	State []byte `json:"state"`
}

// Redact copies what Contents.Dump has written, less some keys, and reports whether it has left anything out. tells
// reports whether a row is one of those keys or names one. The lines of all other rows stay as they are.
func Redact(w io.Writer, dump io.Reader, barred keys.Set, tells func(row string, value []byte) bool) (redacted bool, err error) {
	lines := bufio.NewReader(dump)
	var first header
	if _, err := readLine(lines, &first); err != nil {
		return false, fmt.Errorf("it does not start as evidence does: %w", err)
	}
	var state group.State
	if err := codec.Unmarshal(first.State, &state); err != nil {
		return false, err
	}
	if state.ShedNames(barred) {
		first.State, redacted = codec.Marshal(&state), true
	}
	if err := json.NewEncoder(w).Encode(first); err != nil {
		return false, err
	}
	for {
		var row struct {
			Key   string
			Value []byte
		}
		text, err := readLine(lines, &row)
		if errors.Is(err, io.EOF) {
			return redacted, nil
		}
		if err != nil {
			return false, err
		}
		bare, err := strconv.Unquote(`"` + row.Key + `"`)
		if err != nil {
			return false, err
		}
		// A line does not say which namespace its key is in, and a group may have keys of both.
		isBarred := func(key string) bool { return state.Span.Contains(key) && tells(key, row.Value) }
		if isBarred(keys.User(bare)) || isBarred(keys.Leases.Start+bare) {
			redacted = true
		} else if _, err := w.Write(text); err != nil {
			return false, err
		}
	}
}

// readLine decodes the next line, and also returns it as it is. It returns io.EOF only if nothing is left.
func readLine(lines *bufio.Reader, into any) ([]byte, error) {
	text, err := lines.ReadBytes('\n')
	if errors.Is(err, io.EOF) && len(text) > 0 {
		return nil, io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, err
	}
	return text, json.Unmarshal(text, into)
}
