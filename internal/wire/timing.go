package wire

import "github.com/quarrylabs/quarry/internal/step"

// TimingOf returns how long each phase of a run took.
func TimingOf(run *step.Run) *Timing {
	return &Timing{
		Stage: run.Stage.Microseconds(), Run: run.Run.Microseconds(),
		Seal: run.Seal.Microseconds(), Store: run.Store.Microseconds(),
	}
}

// Add adds other's times to t's.
func (t *Timing) Add(other *Timing) {
	t.Stage += other.GetStage()
	t.Run += other.GetRun()
	t.Seal += other.GetSeal()
	t.Store += other.GetStore()
}
