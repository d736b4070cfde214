// Package faults takes labs of real processes through failures and repairs, one story to a test. Each
// is under the load of package chaos, and its history must keep every promise.
package faults
