package logs

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// What another process can see of the log is what a kill would leave.
func TestTheLogIsNeverEmptyWhileItIsSaved(t *testing.T) {
	dir := t.TempDir()
	l, err := Open(dir, func() string { return "1.11.1" })
	if err != nil {
		t.Fatal(err)
	}
	save := func(second int64) {
		l.Record(Run{Outputs: []Output{{Path: "out"}}, Command: "true", Started: time.Unix(second, 0)})
		if err := l.Save(); err != nil {
			t.Error(err)
		}
	}
	save(1)
	done := make(chan struct{})
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		defer close(done)
		for second := range int64(500) {
			save(2 + second)
		}
	})
	for {
		select {
		case <-done:
			return
		default:
			if info, err := os.Stat(filepath.Join(dir, CommandsFile)); err != nil || info.Size() == 0 {
				t.Fatal("the log is empty or missing:", err)
			}
		}
	}
}

// A build that is killed after a checkpoint must leave ninja no work for the runs before it.
func TestACheckpointAddsTheNewRuns(t *testing.T) {
	dir, version := t.TempDir(), func() string { return "1.11.1" }
	l, err := Open(dir, version)
	if err != nil || l.Save() != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"a", "b"} {
		made := time.Unix(5, 0)
		l.Record(Run{Outputs: []Output{{name, made}}, Command: name, Started: made, HasDeps: true,
			Deps: []string{name + ".h"}})
		if err := l.Checkpoint(); err != nil {
			t.Fatal(err)
		}
	}
	if l, err = Open(dir, version); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"a", "b"} {
		if deps, _ := l.Deps(name); !l.Current(name, name, "") || len(deps) != 1 || deps[0] != name+".h" {
			t.Errorf("%s is not logged, or has the deps %q", name, deps)
		}
	}
}
