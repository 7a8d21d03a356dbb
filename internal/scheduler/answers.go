package scheduler

import (
	"context"
	"iter"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

// This file bounds the answers whose size a user decides.

const (
	// answersDivisor is the memory for the answers about whole builds, as a divisor of the heap.
	answersDivisor = 8
	// bytesPerAnsweredStep covers a step's line, its span, and their encoding.
	bytesPerAnsweredStep = 1 << 10
	// maxAnswers is how many such answers may be under way, however few steps they have: names may be long.
	maxAnswers = 16

	linesPerBatch = 1024
	bytesPerBatch = 1 << 20
)

// answerRoom has questions wait until their answers fit in memory. One that never would goes alone.
type answerRoom struct {
	bytes int64
	taken *semaphore.Weighted
}

func newAnswerRoom(heap int64) answerRoom {
	return answerRoom{heap / answersDivisor, semaphore.NewWeighted(heap / answersDivisor)}
}

// reserve holds room until call ends. That must be the context of the call itself, which outlasts the encoding of its answer.
func (r answerRoom) reserve(ctx, call context.Context, progress *wire.Progress) error {
	bytes := min(max(progress.GetTotal()*bytesPerAnsweredStep, r.bytes/maxAnswers), r.bytes)
	err := r.taken.Acquire(ctx, bytes)
	if err == nil {
		context.AfterFunc(call, func() { r.taken.Release(bytes) })
	}
	return err
}

// inBatches groups lines so that each group fits in a message. A large line has a group of its own.
func inBatches[Line proto.Message](lines iter.Seq[Line]) iter.Seq[[]Line] {
	return func(yield func([]Line) bool) {
		var batch []Line
		bytes := 0
		for line := range lines {
			size := proto.Size(line)
			if len(batch) == linesPerBatch || len(batch) > 0 && bytes+size > bytesPerBatch {
				if !yield(batch) {
					return
				}
				batch, bytes = nil, 0
			}
			batch, bytes = append(batch, line), bytes+size
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}
