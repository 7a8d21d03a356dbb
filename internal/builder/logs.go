package builder

import (
	"slices"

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
		} else if question.Step != nil {
			answer.Data = b.endOfLog(wire.ToDigest(question.GetStep()))
		}
		b.excerpts = append(b.excerpts, answer)
		signal(b.news, struct{}{})
	}
}

// mostStopped logs are kept, which is 16 MiB at most. A build's owner asks for them a second after the build has ended.
const mostStopped = 64

// A stoppedLog is the end of what a step had printed when it was stopped.
type stoppedLog struct {
	step step.ID
	end  []byte
}

// keepLog is for a job that is being stopped, with b.mu held.
func (b *builder) keepLog(j *job) {
	if end := j.log.End(excerptBytes); len(end) > 0 {
		b.stopped = append(slices.Delete(b.stopped, 0, max(len(b.stopped)+1-mostStopped, 0)), stoppedLog{j.step, end})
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
