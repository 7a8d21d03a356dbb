package dispatcher_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func killedRun(lease *wire.Lease, unconfirmed bool) *wire.Report {
	report := failure(lease)
	report.Killed, report.ByLogAlone = true, unconfirmed
	return report
}

func TestOnlyAKillThatItsBuilderSawIsNoAttempt(t *testing.T) {
	for unconfirmed, failedRuns := range map[bool]int{false: 0, true: 2} {
		f := newFarm(t)
		b := f.addBuilder("b", 1)
		f.submit("build", "u", withAttempts(1))
		f.send(b, killedRun(f.take(b), unconfirmed))
		f.send(b, killedRun(f.take(b), unconfirmed))
		f.succeed(b)
		f.wantFailedRuns("build", failedRuns)
		f.wantAnswers("build", "entry")
	}
}

func TestAnUnconfirmedKillFailsNoBuildThroughAFailover(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", withAttempts(1))
	f.elect()
	f.connect(b, killedRun(f.take(b), true))
	f.submit("build", "u", withAttempts(1))
	f.wantAnswers("build")
	f.succeed(b)
	f.wantFailedRuns("build", 1)
	f.wantAnswers("build", "entry")
}

func TestAnUnconfirmedKillForgivesNoLaterFailure(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", withAttempts(2))
	f.send(b, killedRun(f.take(b), true))
	f.send(b, failure(f.take(b)))
	f.wantFailedRuns("build", 1)
	f.wantAnswers("build", step.StepFailed)
}
