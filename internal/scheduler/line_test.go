package scheduler

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A listReader takes each batch when the test receives it.
type listReader struct {
	wire.Scheduler_StepsServer
	ctx     context.Context
	batches chan *wire.StepsBatch
}

func (r listReader) Context() context.Context { return r.ctx }

func (r listReader) Send(sent *wire.StepsBatch) error {
	batch := new(wire.StepsBatch)
	data, err := proto.Marshal(sent)
	if err == nil {
		err = proto.Unmarshal(data, batch)
	}
	select {
	case r.batches <- batch:
		return err
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}

type diskWithFree struct {
	vfs.FS
	bytes uint64
}

func (d diskWithFree) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.bytes}, nil
}

func roomWithFree(bytes uint64) answerRoom {
	room := newAnswerRoom(1 << 30)
	room.disk = diskWithFree{bytes: bytes}
	return room
}

const listedBatches = 3

func longName(batch int) []byte { return bytes.Repeat([]byte{byte(batch)}, bytesPerBatch) }

// askForList returns the reader of a list that takes all the room.
func askForList(t *testing.T, room answerRoom) listReader {
	reader, dir := listReader{ctx: t.Context(), batches: make(chan *wire.StepsBatch)}, t.TempDir()
	go func() {
		huge := &wire.Progress{Total: 2_000_000}
		_ = room.sendSpooled(reader.ctx, reader, dir, huge, func(add func(*wire.StepsBatch) error) (err error) {
			for i := 0; i < listedBatches && err == nil; i++ {
				err = add(&wire.StepsBatch{Steps: []*wire.StepLine{{Name: longName(i)}}})
			}
			return err
		})
	}()
	synctest.Wait()
	return reader
}

func TestReadersWhoTakeNothingHoldUpNoList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := roomWithFree(1 << 40)
		var readers []listReader
		for range maxAnswers + 2 {
			readers = append(readers, askForList(t, room))
		}
		for _, reader := range []listReader{readers[len(readers)-1], readers[0]} {
			for i := range listedBatches {
				if got := (<-reader.batches).GetSteps(); len(got) != 1 || !bytes.Equal(got[0].GetName(), longName(i)) {
					t.Fatalf("batch %d is wrong", i)
				}
			}
		}
	})
}

func TestPastTheDisksBoundOnlyLargeListsWait(t *testing.T) {
	for _, room := range []func() answerRoom{
		func() answerRoom { return roomWithFree(ledgersBytes) },
		func() answerRoom {
			room := roomWithFree(1 << 40)
			room.spooled = semaphore.NewWeighted(bytesPerBatch)
			return room
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			room := room()
			first := askForList(t, room)
			select {
			case <-askForList(t, room).batches:
				t.Error("a second list went on the disk")
			default:
			}
			if _, err := room.reserve(t.Context(), t.Context(), &wire.Progress{Total: 1}); err != nil {
				t.Error(err)
			}
			if got := (<-first.batches).GetSteps(); len(got) != 1 || !bytes.Equal(got[0].GetName(), longName(0)) {
				t.Error("the first list is wrong")
			}
		})
	}
}

func TestHeavyQuestionsThatWaitLeaveTheirPlacesToLightOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scheduler{queries: semaphore.NewWeighted(shard.MaxQuestions)}
		ctx, stop := context.WithCancel(t.Context())
		for range 2 * shard.MaxQuestions {
			go func() {
				_ = s.inTurn(ctx, nil, func(asker shard.Asker) (err error) {
					for err == nil {
						err = asker.AwaitTurn(ctx)
					}
					return err
				})
			}()
		}
		synctest.Wait()
		if !s.queries.TryAcquire(shard.MaxQuestions) {
			t.Fatal("those that wait hold places")
		}
		s.queries.Release(shard.MaxQuestions)
		stop()
		if synctest.Wait(); !s.queries.TryAcquire(shard.MaxQuestions) {
			t.Error("those that have given up hold places")
		}
	})
}
