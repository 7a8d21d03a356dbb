// Faketool is the fake monorepo's toolchain as a small program of its own, which starts in about a
// millisecond. The load driver checks it into the repository that it builds.
package main

import (
	"fmt"
	"os"
	"runtime/debug"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
)

func main() {
	debug.SetGCPercent(-1) // A run is short, and allocates about as much as it reads.
	if len(os.Args) < 2 || os.Args[1] != plan.ToolWord {
		fmt.Fprintln(os.Stderr, "usage: faketool", plan.ToolWord, "VERB ...")
		os.Exit(2)
	}
	if err := toolchain.Run(".", os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "faketool:", err)
		os.Exit(1)
	}
}
