package main

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// countingTime is the "few seconds" after which the manual says that a build which has ended counts.
const countingTime = 10 * time.Second

// askAboutThePast asks for the farm's builds, its usage and its flaky steps.
func askAboutThePast(ctx context.Context, client record.Client) error {
	s := session{ctx: ctx, client: client}
	s.ask(record.OpUsage, "")
	s.ask(record.OpFlaky, "")
	s.ask(record.OpBuilds, record.AllBuilds)
	return s.err
}
