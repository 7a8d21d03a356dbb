package builder

import (
	"os"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestADoubtOfTheImageIsReportedAsRot(t *testing.T) {
	f := startFarm(t, t.TempDir())
	f.builder.noteDoubt(&image.Doubt{Since: time.Now().Add(-time.Hour)})
	f.await(func(m *wire.BuilderMessage) bool { return m.GetRot().GetAge() >= time.Hour.Microseconds() })
}

func TestARestartedBuilderTellsOfTheRotThatItFound(t *testing.T) {
	dir, key := t.TempDir(), ""
	t.Run("before", func(t *testing.T) {
		f := startFarm(t, dir)
		f.builder.noteDoubt(&image.Doubt{Since: time.Now().Add(-time.Hour)})
		f.await(func(*wire.BuilderMessage) bool {
			_, err := os.Stat(dir + rotFile)
			return err == nil
		})
		key = f.await(func(m *wire.BuilderMessage) bool { return m.GetRot() != nil }).GetRot().GetKey()
	})
	rot := startFarm(t, dir).await(func(*wire.BuilderMessage) bool { return true }).GetRot()
	if rot.GetKey() != key || rot.GetAge() < (59*time.Minute).Microseconds() {
		t.Errorf("after the key %q, it tells of %v", key, rot)
	}
}

func TestLaterRotHidesNoEarlierOne(t *testing.T) {
	for _, later := range []int{1, maxRots} {
		dir := t.TempDir()
		tellsOfTheFirst := func(m *wire.BuilderMessage) bool {
			return m.GetRot().GetAge() >= (59 * time.Minute).Microseconds()
		}
		t.Run("before", func(t *testing.T) {
			f := startFarm(t, dir)
			f.builder.noteDoubt(&image.Doubt{Since: time.Now().Add(-time.Hour)})
			for range later {
				f.builder.noteDoubt(&image.Doubt{Since: time.Now()})
			}
			close(f.stream.hangUp)
			if !tellsOfTheFirst(f.accept()) {
				t.Error("a new stream does not tell of the first")
			}
			f.await(func(m *wire.BuilderMessage) bool { return later == maxRots || !tellsOfTheFirst(m) })
		})
		if !tellsOfTheFirst(startFarm(t, dir).hello) {
			t.Error("a restarted builder does not tell of the first")
		}
	}
}

func TestNoSuccessFromBeforeRotFollowsTheNewsOfIt(t *testing.T) {
	f := startFarm(t, t.TempDir())
	name := f.lease(1, ": >out")
	f.report()
	f.builder.noteDoubt(&image.Doubt{Since: time.Now().Add(-time.Hour)})
	close(f.stream.hangUp)
	if hello := f.accept(); hello.GetRot() != nil {
		t.Fatal("the rot came before the success")
	}
	if next := f.await(func(m *wire.BuilderMessage) bool { return m.GetRot() != nil }); len(next.GetReports()) != 1 {
		t.Fatalf("the rot came with %v", next.GetReports())
	}
	f.acknowledge(name, true)
	f.requireFault(wire.Fault_CAUSE_ABORTED)
	f.acknowledge(name, false)
	f.requireWorking()
}
