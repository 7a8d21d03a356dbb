package image

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func (m machine) live() (*Watcher, *System) {
	w := m.watch(m.t.Context())
	s := w.Current()
	s.ShowLive()
	must(m.t, s.Confirm(nil))
	return w, s
}

// awaitLiveTruth confirms each import, as a builder does. One that nobody confirms can lag by a minute.
func (m machine) awaitLiveTruth(w *Watcher) *System {
	testkit.Returns(m.t, func() { await(w, func(s *System) bool { return s.Confirm(nil) == nil }) })
	return m.awaitTruth(w)
}

func TestAWriteThroughANewNameVoidsARunOnLiveFiles(t *testing.T) {
	for _, lacksWatches := range []bool{false, true} {
		t.Run(fmt.Sprint(lacksWatches), func(t *testing.T) {
			defer crowded.Store(crowded.Swap(lacksWatches))
			m := newMachine(t)
			time.Sleep(20 * time.Millisecond) // a tick of the files' clock
			w, first := m.live()
			_, second := m.live()
			unheard["through another name"](m)()
			m.write("elsewhere", "one")
			must(t, os.Remove(m.root+"/elsewhere"))
			for _, s := range []*System{second, first} {
				if err := s.Confirm(nil); !errors.Is(err, ErrChanged) {
					t.Fatalf("a change that was undone gave %v", err)
				}
			}
			if must(t, m.awaitLiveTruth(w).Confirm([]string{"/usr/bin/cc"})); w.Doubt() != nil {
				t.Error("it was taken for rot")
			}
		})
	}
}

func TestASystemImportedBetweenTwoUnheardWritesServesNoRunOnLiveFiles(t *testing.T) {
	m := newMachine(t)
	change := unheard["through another name"](m)
	time.Sleep(20 * time.Millisecond) // a tick of the files' clock
	w, _ := m.live()
	change()
	_ = w.Current().Confirm(nil) // it finds the change, if no watch has
	between := m.awaitTruth(w)
	m.write("elsewhere", "one")
	if err := between.Confirm(nil); !errors.Is(err, ErrChanged) {
		t.Errorf("got %v", err)
	}
	m.awaitTruth(w)
}

func TestAnUnheardChangeOfAFileThatARunUsedVoidsIt(t *testing.T) {
	for name, prepare := range unheard {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			change := prepare(m)
			_, s := m.live()
			change()
			if err := s.Confirm([]string{"/usr/absent", "/usr/bin", "/usr/bin/cc"}); !errors.Is(err, ErrChanged) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestRotInLiveFilesLeadsToADoubt(t *testing.T) {
	m, began := newMachine(t), time.Now()
	m.options.lookInterval = 10 * time.Millisecond
	unheard["rot"](m)
	w := m.watch(t.Context())
	w.Current().ShowLive()
	if m.awaitTruth(w); w.Doubt() == nil || w.Doubt().Since.After(began) {
		t.Errorf("the doubt is %v", w.Doubt())
	}
}

func TestRotInLiveFilesVoidsARunThatWasNotObserved(t *testing.T) {
	testkit.KnownBug(t, "system-times-and-locks", "the run counts")
	m := newMachine(t)
	unheard["rot"](m)
	s := m.watch(t.Context()).Current()
	if s.ShowLive(); s.Confirm(nil) == nil {
		t.Error("the run counts")
	}
}
