package main

// These bugs each lose a value that has been left in a segment of the log, or bring back a row.
func init() {
	const sim, mvcc = "", "./internal/storage/mvcc"
	const model = "TestAgainstModelWithBorrowedSegments"
	for _, b := range []struct {
		in, script string // with no script, seeds catch it
		bug
	}{
		{sim, "", bug{"segment-freed-with-a-row", "storage/mvcc/tidy.go", "return t.rows > 0 })", "return t.rows > 1 })"}},
		{sim, "", bug{"segment-reused-by-the-log", "storage/wal/wal.go", "reusable && !onLoan &&", "reusable &&"}},
		{mvcc, model, bug{"segment-freed-unflushed", "storage/mvcc/tidy.go", "err := s.flush(); err != nil {", "err := s.Err(); err != nil {"}},
		{mvcc, model, bug{"segment-link-unsynced", "storage/mvcc/borrow.go", "s.file.Sync(), durable.SyncDir(b.fs, b.dir))", "s.file.Sync())"}},
		{mvcc, model, bug{"segment-freed-under-a-view", "storage/mvcc/borrow.go", "readers.Load() == 0", "readers.Load() >= 0"}},
		{mvcc, "TestNoRowIsGivenAPlaceInASegmentThatIsBeingEmptied",
			bug{"segment-closed-in-vain", "storage/mvcc/places.go", "s.state != segmentOpen", "s.state == segmentEmptied"}},
		{mvcc, "TestARowThatIsDroppedWhileItsValueIsCopiedStaysDropped",
			bug{"segment-copy-revives-row", "storage/mvcc/tidy.go", "if c.hasPlace(m.row, m.from) {", "if c.hasPlace(m.row, m.from) || true {"}},
		{mvcc, "TestAnImportKeepsItsValuesThoughTheStoreIsVacated",
			bug{"segment-closed-amid-import", "storage/mvcc/tidy.go", "slices.DeleteFunc(b.all(), b.importing)", "b.all()"}},
		{mvcc, "TestAnImportWritesItsValuesOnce", bug{"segment-of-import-unsynced", "storage/mvcc/spool.go", ", durable.SyncDir(b.fs, b.dir)), nil", "), nil"}},
		{mvcc, "TestAValueThatLooksLikeAPlaceIsAValue", bug{"segment-place-forged", "storage/mvcc/places.go", "!v.sum.Fits(stored)", "true"}},
	} {
		bugs = append(bugs, b.bug)
		families[b.name] = "TestBorrowedSegments"
		if b.script != "" {
			scripts[b.name] = b.script
		}
		if b.in != sim {
			packages[b.name] = b.in
		}
	}
}
