// Quarry is a distributed build queue. This one program is its client and each
// of its nodes.
package main

import (
	"os"

	"github.com/quarrylabs/quarry/internal/cli"
	"github.com/quarrylabs/quarry/internal/ninja"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

func main() {
	sandbox.Main()
	ninja.Main()
	offline.Main()
	os.Exit(cli.Main())
}
