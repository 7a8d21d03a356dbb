package execute

// A result that comes alone wakes and syncs each cache node and scheduler by itself. So those that can wait leave all
// builders at the same moments, and share that. See journal/cost-of-an-edge.md.

import (
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

// Quicker steps come close enough together anyway, and slower ones too seldom to meet.
const storingBeat, quickestGathered, slowestGathered = 50 * time.Millisecond, 10 * time.Millisecond, time.Second / 4

// untilStoring returns how long the outputs of a run that has just ended should wait.
// Ordinary steps never do, since a gain is known only for the edges of translations.
func untilStoring(task *step.Task, ran time.Duration, now time.Time) time.Duration {
	if !task.Unhurried || ran < quickestGathered || ran > slowestGathered || !task.Command.HasWorkspace() {
		return 0
	}
	return now.Truncate(storingBeat).Add(storingBeat).Sub(now)
}
