package logs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Ninja's clock starts again with each build, so a short one before a longer one looks like the start of that.
func TestSpansOfBuildsWhoseTimesRunOn(t *testing.T) {
	at := func(millis int64) time.Time { return time.UnixMilli(1e12 + millis) }
	dir, log := t.TempDir(), "# ninja log v5\n"
	for _, line := range []struct {
		output            string
		began, start, end int64
	}{{"short", 0, 0, 30}, {"long", 5000, 0, 400}, {"last", 5000, 400, 500}} {
		log += fmt.Sprintf("%d\t%d\t%d\t%s\t1\n", line.start, line.end, at(line.began+line.end).UnixNano(), line.output)
	}
	if err := os.WriteFile(filepath.Join(dir, CommandsFile), []byte(log), 0o644); err != nil {
		t.Fatal(err)
	}
	logs, err := Open(dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	starts := map[string]time.Time{}
	for _, span := range logs.TakeSpans(at(5500)) {
		starts[span.Output] = span.Start
	}
	for output, want := range map[string]time.Time{"short": at(0), "long": at(5000), "last": at(5400)} {
		if !starts[output].Equal(want) {
			t.Errorf("%s began at %v, not %v", output, starts[output], want)
		}
	}
}

// A torn write can leave digits in front of the next line.
func TestACommandThatEndsBeforeItStartsHasNoSpan(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, CommandsFile), []byte("# ninja log v5\n9000\t1\t1000000000000000000\ta\t1\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	logs, err := Open(dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	if spans := logs.TakeSpans(time.Unix(1e9, 0)); len(spans) != 0 {
		t.Errorf("got %v", spans)
	}
}
