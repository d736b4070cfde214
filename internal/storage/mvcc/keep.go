package mvcc

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Keep has an import preserve what this store now shows of the span at revisions from one up to another. The export
// must start at gcThreshold, with upTo <= gcThreshold, and must continue the same history. Once it is installed, reads
// at the kept revisions and from gcThreshold on are right, and reads in between are not. Call it before Add.
func (i *Importer) Keep(from, upTo, gcThreshold kv.Revision) {
	i.older = &olderHistory{source: i.store.View().Export(i.span, from, upTo), gcThreshold: gcThreshold}
}

// An olderHistory merges the store's own versions into an import. None of them is above the import's GC threshold,
// so each key's own versions follow its imported ones.
type olderHistory struct {
	source      *Exporter
	gcThreshold kv.Revision // of the import

	versions  []exported // read from the source, and not yet merged
	deletions []deletion
	drained   bool     // the source has no more
	merged    exported // the last version taken from the source
	base      exported // the last imported version at or below gcThreshold, without its value
}

const olderChunkBytes = 256 << 10

// before passes on the kept versions that sort before an imported one. With no history to keep, it does nothing.
func (o *olderHistory) before(next exported, put func(exported) error) error {
	if o == nil {
		return nil
	}
	err := o.merge(func(key string) bool { return key < next.Key }, put)
	if next.Modified <= o.gcThreshold {
		o.base.Key, o.base.Modified = next.Key, next.Modified
	}
	return err
}

// merge passes on the kept versions for as long as their keys are due.
func (o *olderHistory) merge(due func(key string) bool, put func(exported) error) error {
	for {
		for len(o.versions) == 0 && !o.drained {
			k, _, err := o.source.nextChunk(olderChunkBytes)
			if err != nil {
				return err
			}
			o.versions, o.deletions, o.drained = k.versions, append(o.deletions, k.deletions...), k.last
		}
		if len(o.versions) == 0 || !due(o.versions[0].Key) {
			return nil
		}
		if err := o.pass(o.versions[0], put); err != nil {
			return err
		}
		o.versions = o.versions[1:]
	}
}

func (o *olderHistory) pass(v exported, put func(exported) error) error {
	newest := o.merged.Modified == 0 || o.merged.Key != v.Key
	exists := o.base.Modified != 0 && o.base.Key == v.Key // at gcThreshold
	o.merged = v
	switch {
	case exists && v.Modified >= o.base.Modified:
		return nil // the import has it too
	case !exists && newest && !v.tombstone && o.source.upTo < o.gcThreshold:
		// The key was deleted at one of the revisions that neither side has. It must not come back to life.
		if err := put(exported{Record: kv.Record{Key: v.Key, Modified: o.gcThreshold}, tombstone: true}); err != nil {
			return err
		}
	}
	return put(v)
}

// addOlder finishes the merge, once the last chunk is in.
func (i *Importer) addOlder() error {
	if i.older == nil {
		return nil
	}
	err := i.older.merge(func(string) bool { return true }, i.put)
	i.deletions = append(i.deletions, i.older.deletions...)
	slices.SortFunc(i.deletions, compareDeletions)
	return err
}
