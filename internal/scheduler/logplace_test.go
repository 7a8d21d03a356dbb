package scheduler

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/steplog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A pieceSink is the client of a log.
type pieceSink struct {
	wire.Insight_LogServer
	data, notes strings.Builder
	request     wire.LogRequest // with which it would go on
}

func (s *pieceSink) Send(piece *wire.LogPiece) error {
	s.data.Write(piece.GetData())
	s.notes.Write(piece.GetNote())
	s.request.Attempt, s.request.Offset = piece.GetAttempt(), piece.GetOffset()
	return nil
}

func TestAReaderGoesOnInAStoredLogOnlyIfItHasSeenItsStart(t *testing.T) {
	long := strings.Repeat("a line\n", steplog.HeadBytes/6)
	for i, c := range []struct {
		seen, stored, rest string
		again              bool
	}{
		{"", "one\n", "one\n", false},
		{"one\n", "one\ntwo\n", "two\n", false},
		{"one\n", "two\nthree\n", "two\nthree\n", true},
		{"one\ntwo\n", "one\n", "one\n", true},
		{"one\n", "", "", true},
		{long, long + "end\n", "end\n", false},
		{long, "b" + long, "b" + long, true},
	} {
		sink := new(pieceSink)
		live := &logReader{stream: sink, logPlace: logPlace{attempt: "builder-1 1.1"}}
		for offset := 0; offset < len(c.seen); offset += 100_000 {
			live.pass(&wire.LogExcerpt{Offset: int64(offset), Data: []byte(c.seen[offset:min(offset+100_000, len(c.seen))])})
		}
		_ = live.send(new(wire.LogPiece))
		for range 2 { // each time after a change of leader
			_ = (&logReader{stream: sink, logPlace: placeOf(&sink.request)}).sendFrom([]byte(c.stored))
		}
		if sink.data.String() != c.rest || (sink.notes.String() == startedAgain+"builder-1") != c.again {
			t.Errorf("case %d gave %.30q, and the note %q", i, &sink.data, &sink.notes)
		}
	}
}
