//go:build !linux || portable

package cluster

// Identify cannot tell a file from its copy here, so a pinned permit counts as a copy.
func Identify(string) string { return "" }
