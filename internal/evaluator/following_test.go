package evaluator_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/test/model"
)

const compilesInRebuild = 12_000

// beforeRebuild returns a farm that knows how long each compile takes, and a build that has met an edit of their header.
func beforeRebuild(t *testing.T) (f *farm, first *build) {
	f = newFarm(t, 1, hasher)
	f.losesNothing = true
	f.build(underHeader(compilesInRebuild, ""))
	for _, entry := range f.trace {
		entry.Recorded = entry.Started.Add(time.Duration(1+int(entry.ID[0])) * time.Second)
	}
	f.memo = evaluator.NewMemo(1 << 30)
	f.build(underHeader(compilesInRebuild, ""))
	f.wants, f.members = 0, 0
	first = f.submit(underHeader(compilesInRebuild, "edited"))
	for f.wants < compilesInRebuild/10 {
		first.resume()
	}
	return f, first
}

func TestBuildsThatMeetARebuildTogetherLeaveItsStepsToTheFirst(t *testing.T) {
	const followers = 4
	f, first := beforeRebuild(t)
	builds := []*build{first}
	for range followers {
		builds = append(builds, f.submit(first.commit))
	}
	for resting := 0; resting < len(builds); {
		resting = 0
		for _, b := range builds {
			if b.waiting {
				resting++
			} else {
				b.resume()
			}
		}
	}
	if f.wants != len(builds)*compilesInRebuild || f.members < followers*compilesInRebuild*9/10 {
		t.Errorf("the builds want %d steps, of which only %d are in groups", f.wants, f.members)
	}
}

func TestABuildGoesOnWithoutAFirstThatIsStuckOrCancelled(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		f, first := beforeRebuild(t)
		second := f.submit(first.commit)
		for second.idle == 0 && !second.waiting {
			second.resume()
		}
		paused := second.idle
		if cancelled {
			first.cancel()
		}
		if second.rest(); paused == 0 || second.progress.Wanted != compilesInRebuild || cancelled != (second.idle == paused) {
			t.Errorf("cancelled is %t, and it wants %d steps after %v", cancelled, second.progress.Wanted, second.idle)
		}
	}
}

// withEdits adds to the header's edit one of a source, and one of a library's own header if that is named.
func withEdits(source, library string) *model.Value {
	steps := underHeader(compilesInRebuild, "edited").Recipe.Steps
	steps[source].Inputs[0].Local = model.File("the build's own")
	if library != "" {
		steps[library+"/headers"].Inputs[0].Local = model.File("the build's own")
	}
	return seal(steps, from("link"))
}

func (b *build) wantsOf(prefix string) (count int) {
	for _, r := range b.farm.running {
		if strings.HasPrefix(r.Name, prefix) && slices.Equal(r.waiters, []*build{b}) {
			count++
		}
	}
	return count
}

func TestACommitsOwnEditsGoAheadOfTheRebuildThatItInherits(t *testing.T) {
	const source, library = "components/module77/source7742.o", "components/module99"
	f, _ := beforeRebuild(t)
	follower := f.submit(withEdits(source, library))
	for follower.idle == 0 && !follower.waiting {
		follower.resume()
	}
	if own := follower.wantsOf(library + "/"); follower.wantsOf(source) != 1 || own != objectsPerArchive {
		t.Errorf("while it follows, it wants the edited source %d times, and %d of the library", follower.wantsOf(source), own)
	}

	f, first := beforeRebuild(t)
	first.cancel()
	f.memo, f.wants = evaluator.NewMemo(1<<30), 0
	f.build(underHeader(compilesInRebuild, ""))
	alone := f.submit(withEdits(source, ""))
	for alone.wantsOf(source) == 0 {
		alone.resume()
	}
	if f.wants > 256 {
		t.Errorf("the first to meet the rebuild wants its edit among %d others", f.wants)
	}
}

func TestABuildDoesNotWaitForOneWithAnotherRebuild(t *testing.T) {
	f, _ := beforeRebuild(t)
	other := f.submit(underHeader(compilesInRebuild, "otherwise")).rest()
	if other.idle > 0 || other.progress != (evaluator.Progress{Total: other.progress.Total, Wanted: compilesInRebuild}) {
		t.Errorf("after %v, it has come to %+v", other.idle, other.progress)
	}
}
