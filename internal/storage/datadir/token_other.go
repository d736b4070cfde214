//go:build !linux

package datadir

import "errors"

// OpenToken fails, so every boot is cold.
func OpenToken(dir, name string) (*TokenFile, error) { return openToken(name, 0) }

func openToken(string, int) (*TokenFile, error) { return nil, errors.New("that needs Linux") }
