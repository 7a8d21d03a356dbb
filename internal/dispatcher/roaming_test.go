package dispatcher_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// system returns the image of builders that behave alike, and have other files.
func system(files int) content.Digest { return step.StampImage(content.Sum(fmt.Append(nil, files))) }

func (f *farm) addBuilderOn(image content.Digest, slots int32) *builder {
	state := &wire.BuilderState{Platform: step.DefaultPlatform, Image: image[:], Slots: slots}
	b := &builder{name: fmt.Sprint("b", len(f.builders)), state: state}
	f.builders = append(f.builders, b)
	f.connect(b)
	return b
}

// roaming returns a want with an image of its own, of a build that began on pinned.
func roaming(name string, cpus int, pinned content.Digest) step.Want {
	want := wide(name, cpus)
	want.Image = pinned
	want.Inputs = []content.Mount{{Path: content.ImagePath, Node: content.Node{Ref: content.Empty, Kind: content.KindDirectory}}}
	return want
}

func TestAStepWithAnImageRunsOnAnyBuilderThatBehavesAlike(t *testing.T) {
	f := newFarm(t)
	unlike := f.addBuilderOn(step.StampLimits(system(0), "other limits"), 4)
	f.addBuilderOn(system(0), 1)
	f.addBuilderOn(system(1), 1)
	plain := wide("plain", 1)
	plain.Image = system(0)
	f.submit("build", "u", roaming("a", 1, system(0)), roaming("b", 1, system(0)), plain, roaming("c", 1, system(0)))
	f.wantStarted("a", "b")
	f.addBuilderOn(system(2), 4)
	if f.wantStarted("a", "b", "c"); len(unlike.running) > 0 {
		t.Error("a builder that behaves otherwise got a step")
	}
}

func TestAStepWithAnImageNeedsNoNewStart(t *testing.T) {
	f := newFarm(t)
	old := f.addBuilderOn(system(0), 1)
	f.submit("build", "u", roaming("wide", 2, system(0)), roaming("a", 1, system(0)))
	f.kill(old)
	b := f.addBuilderOn(system(1), 3)
	if f.pass(2 * dispatcher.NoBuilderAfter); len(f.results) > 0 {
		t.Fatalf("proposed %v", f.results)
	}
	f.succeed(b)
	f.succeed(b)
	f.wantAnswers("build", "entry", "entry")
}

func TestOnlyOtherBehaviourTakesAStepWithAnImageFromItsBuild(t *testing.T) {
	f := newFarm(t)
	f.addBuilderOn(system(0), 1)
	f.submit("build", "u", roaming("a", 1, system(0)), roaming("b", 1, system(0)))
	alike, unlike := system(1), step.StampLimits(system(0), "other limits")
	f.restarted("build", &wire.PlatformImage{Platform: step.DefaultPlatform, Image: alike[:]})
	f.succeed(f.builders[0])
	f.wantStarted("a", "b")
	f.wantAnswers("build", "entry")
	f.restarted("build", &wire.PlatformImage{Platform: step.DefaultPlatform, Image: unlike[:]})
	f.flush()
	f.wantAnswers("build", "missing")
}

// Builders come and go while builds share steps, are dropped and start again. No step may be forgotten.
func TestStepsWithAnImageAllEnd(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f, wanted := newFarm(t), map[string]int{}
		someSystem := rapid.Map(rapid.IntRange(0, 2), system)
		for i := range rapid.IntRange(1, 30).Draw(r, "events") {
			build := fmt.Sprint(rapid.IntRange(0, i).Draw(r, "build"))
			up := slices.DeleteFunc(slices.Clone(f.builders), func(b *builder) bool { return b.connection == 0 })
			switch event := rapid.IntRange(0, 5).Draw(r, "event"); {
			case event == 0:
				f.addBuilderOn(someSystem.Draw(r, "system"), rapid.Int32Range(1, 3).Draw(r, "slots"))
			case event == 1:
				var wants []step.Want
				pinned := someSystem.Draw(r, "pinned")
				for _, n := range rapid.SliceOfNDistinct(rapid.IntRange(0, 11), 1, 6, rapid.ID).Draw(r, "steps") {
					wants = append(wants, roaming(fmt.Sprint(n), 1+n%3, pinned))
				}
				wanted[fmt.Sprint(i)] = len(wants)
				f.submit(fmt.Sprint(i), fmt.Sprint(i%2), wants...)
			case event == 2:
				to := someSystem.Draw(r, "to")
				f.restarted(build, &wire.PlatformImage{Platform: step.DefaultPlatform, Image: to[:]})
			case event == 3:
				f.DropBuild(build)
				delete(wanted, build)
			case len(up) == 0:
			case event == 4:
				b := rapid.SampledFrom(up).Draw(r, "leaver")
				b.state.Leaving = true
				f.Receive(b.connection, &wire.BuilderMessage{State: b.state})
			default:
				if b := rapid.SampledFrom(up).Draw(r, "finisher"); len(b.running) > 0 {
					f.succeed(b)
				}
			}
		}
		f.addBuilderOn(someSystem.Draw(r, "last"), 3)
		for range 30 {
			for _, b := range f.builders {
				if len(b.running) > 0 {
					f.succeed(b)
				}
			}
			f.pass(time.Second / 5)
		}
		for build, steps := range wanted {
			answers := f.answers[build]
			if len(answers) != steps || slices.ContainsFunc(answers, func(a *step.Answer) bool { return a.Entry == nil }) {
				r.Fatalf("build %s wanted %d steps, and got %v", build, steps, answers)
			}
		}
		for _, p := range f.Queues().GetQueues() {
			if p.GetWaiting() != 0 {
				r.Fatalf("left over: %v", p)
			}
		}
	})
}
