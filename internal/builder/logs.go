package builder

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// excerptBytes keeps a log from holding up the reports on the same stream.
const excerptBytes = 256 << 10

// answerLogs prepares the excerpts that the leader asks for, with b.mu held.
func (b *builder) answerLogs(questions []*wire.LogExcerpt) {
	for _, question := range questions {
		answer := &wire.LogExcerpt{Question: question.GetQuestion(), Offset: question.GetOffset()}
		if j := b.jobs[leases.NameOf(question.GetLease())]; j != nil {
			answer.Data, answer.Offset = j.log.From(question.GetOffset(), excerptBytes)
		} else if id := wire.ToDigest(question.GetStep()); id != (step.ID{}) {
			answer.Data = b.endOfLog(id)
		} else if question.Step != nil {
			answer.Printing = b.printing()
		}
		b.excerpts = append(b.excerpts, answer)
		signal(b.news, struct{}{})
	}
}

// mostStopped logs are kept, which is 16 MiB at most. The leader asks for them as soon as their build has ended.
const mostStopped = 64

// A stoppedLog is the end of what a step had printed when it was stopped.
type stoppedLog struct {
	step           step.ID
	end            []byte
	began, stopped time.Time
}

// keepLog is for a job that is being stopped or has failed, with b.mu held.
func (b *builder) keepLog(j *job) {
	if end := j.log.End(excerptBytes); len(end) > 0 {
		b.stopped = slices.Delete(b.stopped, 0, max(len(b.stopped)+1-mostStopped, 0))
		b.stopped = append(b.stopped, stoppedLog{j.step, end, j.started, time.Now()})
	}
}

// endOfLog is for a step that runs here, or was lately stopped, with b.mu held.
func (b *builder) endOfLog(id step.ID) []byte {
	for _, j := range b.jobs {
		if j.step == id {
			return j.log.End(excerptBytes)
		}
	}
	for _, log := range slices.Backward(b.stopped) {
		if log.step == id {
			return log.end
		}
	}
	return nil
}

// printing returns the runs for which endOfLog has something, with b.mu held.
func (b *builder) printing() (runs []*wire.PrintingRun) {
	ago := func(moment time.Time) int64 { return time.Since(moment).Microseconds() }
	for _, log := range b.stopped {
		runs = append(runs, &wire.PrintingRun{Step: log.step[:], Began: ago(log.began), Stopped: ago(log.stopped)})
	}
	for _, j := range b.jobs {
		if len(j.log.End(1)) > 0 {
			runs = append(runs, &wire.PrintingRun{Step: j.step[:], Began: ago(j.started)})
		}
	}
	return runs
}
