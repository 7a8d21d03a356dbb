// Quarry is a distributed build queue. This one program is its client and each
// of its nodes.
package main

import (
	"os"

	"github.com/quarrylabs/quarry/internal/cli"
)

func main() {
	runAsChild()
	os.Exit(cli.Main())
}
