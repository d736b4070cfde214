package backup

import (
	"bytes"
	"regexp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Before cluster version 15, a restore kept its state among the keys that it wrote: one marker for as long as it ran, and
// some scratch keys. A backup that was made meanwhile has them. They are never restored, and a marker shows that its prefix
// had only some of its keys.

// mark is in the name of each of those keys.
const mark = "shapeshift-restore-"

var (
	// ownName matches such a name from its mark on. Only a marker's has no second part. The others have a zero byte before the mark.
	ownName = regexp.MustCompile(`^` + mark + `(\d+)-[0-9a-f]{16}(-\d+(?:/[-\d]*)?)?$`)
	// markerValue matches the value of a marker: a number first, and a nonce last.
	markerValue = regexp.MustCompile(`^-?\d+ (?:\w+ )*[A-Z2-7]{26,}$`)
)

// parseOwn reports whether a key is named as one of those, and whether as a marker, and on what prefix.
func parseOwn(key []byte) (prefix []byte, isOwn, isMarker bool) {
	if !bytes.Contains(key, []byte(mark)) { // which is far quicker than LastIndex
		return nil, false, false
	}
	at := bytes.LastIndex(key, []byte(mark))
	parts := ownName.FindSubmatch(key[at:])
	isMarker = parts != nil && len(parts[2]) == 0
	return key[:at], isMarker || parts != nil && bytes.HasSuffix(key[:at], []byte{0}), isMarker
}

// markersOn returns the span in which any marker on a prefix is.
func markersOn(prefix []byte) keys.Span { return keys.Prefix(keys.User(string(prefix) + mark)) }

// isScratch reports whether a key is a scratch key of the restore of one of some markers.
func isScratch(key []byte, markers [][]byte) bool {
	return slices.ContainsFunc(markers, func(marker []byte) bool {
		before, isOwn, isMarker := parseOwn(key)
		if !isOwn || isMarker {
			return false
		}
		on, _, _ := parseOwn(marker)
		return bytes.HasPrefix(before, on) && bytes.HasPrefix(key[len(before):], marker[len(on):])
	})
}
