//go:build !portable

package main

import (
	"github.com/quarrylabs/quarry/internal/ninja"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

// runAsChild does not return if Quarry started this process for a part of its own work.
func runAsChild() {
	sandbox.Main()
	ninja.Main()
	offline.Main()
}
