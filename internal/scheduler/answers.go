package scheduler

import (
	"bytes"
	"context"
	"io"
	"iter"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content/spool"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file bounds the answers whose size a user decides. An answer holds memory only while it is made. It then waits
// for its reader on disk, so that a slow one holds up nobody.

const (
	// answersDivisor is the memory for the answers about whole builds, as a divisor of the heap.
	answersDivisor = 8
	// bytesPerAnsweredStep covers a step's line, its span, and their encoding.
	bytesPerAnsweredStep = 1 << 10
	// maxAnswers is how many such answers may be under way, however few steps they have: names may be long.
	maxAnswers = 16
	// maxSpooledBytes is the disk for answers that wait for their readers.
	maxSpooledBytes = 2 << 30
	// ledgersBytes is what those leave free for the ledger, whose disk it is.
	ledgersBytes = 1 << 30

	linesPerBatch = 1024
	bytesPerBatch = 1 << 20
)

// answerRoom has questions wait until their answers fit in memory. One that never would goes alone.
// Those about builds of one batch have places of their own.
type answerRoom struct {
	bytes                 int64
	taken, small, spooled *semaphore.Weighted
	disk                  vfs.FS
}

func newAnswerRoom(heap int64) answerRoom {
	return answerRoom{
		heap / answersDivisor, semaphore.NewWeighted(heap / answersDivisor),
		semaphore.NewWeighted(maxAnswers), semaphore.NewWeighted(maxSpooledBytes), vfs.Default,
	}
}

// reserve holds room until release is called, or call ends. That must be the context of the call itself, which outlasts
// the encoding of its answer.
func (r answerRoom) reserve(ctx, call context.Context, progress *wire.Progress) (release func(), err error) {
	room, weight := r.taken, min(max(progress.GetTotal()*bytesPerAnsweredStep, r.bytes/maxAnswers), r.bytes)
	if progress.GetTotal() <= linesPerBatch {
		room, weight = r.small, 1
	}
	if err := queue(ctx, room, weight); err != nil {
		return nil, err
	}
	release = sync.OnceFunc(func() { room.Release(weight) })
	context.AfterFunc(call, release)
	return release, nil
}

// sendSpooled has compose make a list within its room, and then sends that from a file in dir.
// A list for which the disk has no room keeps its memory, so that the next ones wait.
func (r answerRoom) sendSpooled(
	ctx context.Context, stream wire.Scheduler_StepsServer, dir string, progress *wire.Progress,
	compose func(add func(*wire.StepsBatch) error) error,
) error {
	release, err := r.reserve(ctx, stream.Context(), progress)
	if err != nil {
		return err
	}
	var list []byte
	var sizes []int
	err = compose(func(batch *wire.StepsBatch) (err error) {
		before := len(list)
		list, err = proto.MarshalOptions{}.MarshalAppend(list, batch)
		sizes = append(sizes, len(list)-before)
		return err
	})
	if err != nil {
		return err
	}
	size := int64(len(list))
	if size > spool.MemoryBytes && !r.diskHasRoom(dir) || !r.spooled.TryAcquire(size) {
		return sendBatches(stream, bytes.NewReader(list), sizes)
	}
	defer r.spooled.Release(size)
	file := spool.New(dir, size).Expect(size)
	defer file.Close()
	if _, err := file.Write(list); err != nil {
		return err
	}
	list = nil // or it would stay for as long as its reader
	release()
	reader, err := file.Blob().Open()
	if err != nil {
		return err
	}
	defer reader.Close()
	return sendBatches(stream, reader, sizes)
}

// diskHasRoom allows for all the lists that may be on their way there.
func (r answerRoom) diskHasRoom(dir string) bool {
	usage, err := r.disk.GetDiskUsage(dir)
	return err == nil && usage.AvailBytes >= maxSpooledBytes+ledgersBytes
}

func sendBatches(stream wire.Scheduler_StepsServer, encoded io.Reader, sizes []int) error {
	for _, size := range sizes {
		batch, data := new(wire.StepsBatch), make([]byte, size)
		if _, err := io.ReadFull(encoded, data); err != nil {
			return err
		}
		batch.ProtoReflect().SetUnknown(data) // which is sent as it is
		if err := stream.Send(batch); err != nil {
			return err
		}
	}
	return nil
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
