//go:build !linux || portable

package main

// The client for macOS starts no copy of itself.
func runAsChild() {}
