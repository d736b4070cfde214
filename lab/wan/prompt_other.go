//go:build !linux

package wan

func bePrompt() (restore func()) { return func() {} }
