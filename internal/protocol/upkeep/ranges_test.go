package upkeep

import (
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

func rowKey(row int64) string { return keys.User(fmt.Sprintf("%04d", row)) }

// evenRows returns the size of so many rows of 100 bytes, each but the first of which is a mark.
func evenRows(rows int64) Size {
	s := Size{measured: true, usage: mvcc.Usage{LiveBytes: 100 * rows, LiveKeys: rows, TotalBytes: 100 * rows}}
	for row := int64(1); row < rows; row++ {
		s.usage.Marks = append(s.usage.Marks, mvcc.Mark{Key: rowKey(row), LiveBytes: 100 * row, LiveKeys: row, TotalBytes: 100 * row})
	}
	return s
}

func TestAGroupIsCutIntoPiecesAndJoinedWithoutBeingMeasuredAgain(t *testing.T) {
	const rows, pieceRows = 1000, 10
	rest, span := evenRows(rows), keys.Users
	var joined Size
	for row := int64(pieceRows); rest.Large(100 * pieceRows); row += pieceRows {
		at := rest.FirstPiece(span, 100*pieceRows+1)
		if at != rowKey(row) {
			t.Fatalf("a piece ends at %q, want row %d", at, row)
		}
		piece := rest
		rest = piece.Split(at)
		joined.Merge(&piece, span.Start)
		span.Start = at
	}
	joined.Merge(&rest, span.Start)
	if got := joined.Usage(); got.LiveKeys != rows || got.TotalBytes != 100*rows || len(joined.usage.Marks) > maxMarks {
		t.Errorf("the pieces add up to %+v, with %d marks", got, len(joined.usage.Marks))
	}
	for _, mark := range joined.usage.Marks {
		if mark.Key != rowKey(mark.LiveKeys) || mark.LiveBytes != 100*mark.LiveKeys {
			t.Fatalf("a mark has become %+v", mark)
		}
	}
}

func TestOneLargeValueIsNoPiece(t *testing.T) {
	s := evenRows(1)
	if at := s.FirstPiece(keys.Users, 10); !s.Large(10) || at != "" {
		t.Errorf("it would be cut at %q", at)
	}
}
