package gocacheprog

import (
	"os"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// unkeyedFlag matches Go's flags by which a compiler gets other bytes than the key stands for, or than a watch sees.
var unkeyedFlag = lazy.Regexp(`(^|[\x00\s'"])--?(toolexec|overlay|modfile)[=\x00]`)

// strayArgument matches a go command that names a file, or a module's version. Those may lie anywhere.
var strayArgument = lazy.Regexp(`(^|[/\x00])go\x00(?s:.*)(\.go|\x00[\w-]+\.[\w./-]+@[\w.+-]+)(\x00|$)`)

// isPlainCommand reports whether the go command is known to have none of those.
// It looks at every ancestor, since a
// script may stand between. Go puts the GOFLAGS of its own file into the environment.
func isPlainCommand() bool {
	for pid := os.Getppid(); pid > 0; {
		arguments, parent, err := describeProcess(pid)
		if err != nil && pid != os.Getppid() { // another user's, and so above the go command
			break
		} else if err != nil || unkeyedFlag().Match(arguments) || strayArgument().Match(arguments) {
			return false
		}
		pid = parent
	}
	return !unkeyedFlag().MatchString(os.Getenv("GOFLAGS"))
}
