// Package prefetch asks the processor to start loading memory that is about to be used. It affects only speed.
//
// Code that follows pointers through cold memory waits for one cache miss after another. Misses that are known
// beforehand overlap, and take about an eighth as long each. See journal/cache-misses.md.
package prefetch

import "unsafe"

// A Region is the address and size of some memory. It does not keep that alive, and is harmless once that is gone.
type Region struct{ start, size uintptr }

// WithPrefix returns the region with so many bytes before it.
func (r Region) WithPrefix(bytes int) Region {
	return Region{r.start - uintptr(bytes), r.size + uintptr(bytes)}
}

// Of returns the region of a value, which is empty if p is nil.
func Of[T any](p *T) Region {
	if p == nil {
		return Region{}
	}
	return Region{uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)}
}

// most bounds the region of a slice or a string. The processor follows a longer one by itself.
const most = 1024

// Slice returns the region of the start of a slice. That of an empty one is where its first element would be appended.
func Slice[T any](s []T) Region {
	var element T
	return Region{uintptr(unsafe.Pointer(unsafe.SliceData(s))), min(uintptr(min(max(len(s), 1), cap(s)))*unsafe.Sizeof(element), most)}
}

// String returns the region of the start of a string.
func String(s string) Region {
	return Region{uintptr(unsafe.Pointer(unsafe.StringData(s))), uintptr(min(len(s), most))}
}

// Load starts loading some regions, and does not wait for them.
func Load(regions ...Region) { load(regions) }

// WithSuffix returns the region with so many bytes after it.
func (r Region) WithSuffix(bytes int) Region { return Region{r.start, r.size + uintptr(bytes)} }
