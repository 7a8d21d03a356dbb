package logs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestARunHasEndedWhenItsLogWasWrittenInTheSameTick(t *testing.T) {
	dir, at := t.TempDir(), time.Unix(1_700_000_000, 0)
	file := filepath.Join(dir, CommandsFile)
	if err := os.WriteFile(file, fmt.Appendf(nil, "# ninja log v5\n0\t5000\t%d\tout\t1\n", at.UnixNano()), 0o644); err != nil {
		t.Fatal(err)
	}
	if err := os.Chtimes(file, at, at); err != nil {
		t.Fatal(err)
	}
	l, err := Open(dir, func() string { return "" })
	if err != nil {
		t.Fatal(err)
	}
	if _, to := l.Span("out"); !to.Equal(at.Add(ClockTick)) {
		t.Errorf("the run ends %v after its output's time", to.Sub(at))
	}
}
