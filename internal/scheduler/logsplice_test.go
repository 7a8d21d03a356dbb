package scheduler

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/steplog"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAReaderTellsApartTwoRunsWithOneLongStart(t *testing.T) {
	testkit.KnownBug(t, "followed-log-spliced", "the reader went on in another run's log")
	start := strings.Repeat("a line\n", steplog.HeadBytes/6)
	sink := new(pieceSink)
	live := &logReader{stream: sink, logPlace: logPlace{attempt: "builder-1 1.1"}}
	live.pass(&wire.LogExcerpt{Data: []byte(start + "one\n")})
	_ = live.send(new(wire.LogPiece))
	_ = (&logReader{stream: sink, logPlace: placeOf(&sink.request)}).sendFrom([]byte(start + "two\nthree\n"))
	if !strings.Contains(sink.notes.String(), startedAgain) {
		t.Errorf("the reader went on in another run's log, with %.30q", &sink.data)
	}
}
