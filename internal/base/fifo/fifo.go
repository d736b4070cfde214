// Package fifo lets a slice serve as a queue.
package fifo

// Drop returns a queue without its first n elements, which it no longer refers to. Other slices of the queue's
// array are void afterwards.
//
// Reslicing alone uses the array up, so that a queue which is mostly empty would allocate at each append.
// Drop moves a short remainder to the front instead. A large array is still used up, and so is let go of after a burst.
func Drop[S ~[]T, T any](queue S, n int) S {
	const short, large = 4, 64
	if rest := len(queue) - n; n > 0 && rest <= max(n, short) && cap(queue) <= large {
		copy(queue, queue[n:])
		clear(queue[rest:])
		return queue[:rest]
	}
	clear(queue[:n])
	return queue[n:]
}
