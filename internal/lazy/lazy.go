// Package lazy puts off work that would slow the start of every process. The program starts once for each build, and
// once in each step of a Go project, while most of those processes use none of its regular expressions.
package lazy

import (
	"regexp"
	"sync"
	"testing"
)

// Regexp returns a function that compiles a pattern at its first call, and panics if the pattern is invalid.
// In a test it compiles at once, so that a mistake fails the package even if no test uses the pattern.
func Regexp(pattern string) func() *regexp.Regexp {
	compiled := sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
	if testing.Testing() {
		compiled()
	}
	return compiled
}
