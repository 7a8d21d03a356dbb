package dispatcher_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

func (f *farm) busyBuilder() *builder {
	return f.builders[slices.IndexFunc(f.builders, func(b *builder) bool { return len(b.running) > 0 })]
}

// keepBusy has all builders' processors usually busy, and then those of one more so for some time.
func (f *farm) keepBusy(one *builder, usual, more float32, duration time.Duration) {
	for _, b := range f.builders {
		b.state.Busy = usual
	}
	f.pass(time.Minute)
	one.state.Busy = more
	f.pass(duration)
}

// A step returns to its last builder, unless that has come to drag.
func TestACriticalStepLeavesABuilderThatDrags(t *testing.T) {
	for name, c := range map[string]struct {
		strike func(f *farm, b *builder)
		leaves bool
	}{
		"the usual steal": {func(_ *farm, b *builder) { b.state.Stolen = 0.04 }, false},
		"a crowded host":  {func(_ *farm, b *builder) { b.state.Stolen = 0.27 }, true},
		"all hosts alike": {func(f *farm, _ *builder) {
			for _, b := range f.builders {
				b.state.Stolen = 0.27
			}
		}, false},
		"a few calmer hosts": {func(f *farm, last *builder) {
			for i, b := range f.builders {
				if i%4 != 1 || b == last {
					b.state.Stolen = 0.2
				}
			}
		}, false},
		"a machine that stays full": {func(f *farm, b *builder) { f.keepBusy(b, 0.5, 0.9, time.Minute) }, true},
		"a burst of work":           {func(f *farm, b *builder) { f.keepBusy(b, 0.5, 1, 3*time.Second) }, false},
		"a little more work":        {func(f *farm, b *builder) { f.keepBusy(b, 0.5, 0.65, time.Minute) }, false},
		"all machines full":         {func(f *farm, b *builder) { f.keepBusy(b, 0.85, 0.95, time.Minute) }, false},
		"many cores, some of them free": {func(f *farm, b *builder) {
			b.state.Cores = 32
			f.keepBusy(b, 0.5, 0.9, time.Minute)
		}, false},
		"idle again": {func(f *farm, b *builder) {
			f.keepBusy(b, 0.5, 0.9, time.Minute)
			b.state.Busy = 0
		}, false},
		"idle neighbours on the only machine": {func(f *farm, b *builder) {
			for _, b := range f.builders {
				b.state.Machine = 1
			}
			f.keepBusy(b, 0, 0.9, time.Minute)
		}, false},
		"a stall": {func(f *farm, b *builder) {
			b.silent = true
			f.pass(1500 * time.Millisecond)
			b.silent = false
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			for i := range 40 {
				f.addBuilder(strconv.Itoa(i), 8)
			}
			f.pass(time.Second)
			f.submit("first", "u", version("configure", "first"))
			last := f.busyBuilder()
			f.finish(6*time.Second, last)
			c.strike(f, last)
			f.pass(time.Second)
			if f.submit("second", "u", version("configure", "second")); f.busyBuilder() != last != c.leaves {
				t.Errorf("it ran on %s, and runs on %s", last.name, f.busyBuilder().name)
			}
		})
	}
}

func TestLinksAreBookedOnCalmMachines(t *testing.T) {
	f := newFarm(t)
	for i := range 100 {
		f.addBuilder(strconv.Itoa(i), 32).state.Stolen = 0.3 * float32(i%2)
	}
	f.pass(time.Second)
	f.submit("build", "u")
	for i := range 20 {
		link := wide("link"+strconv.Itoa(i), 1)
		library := content.File(content.Ref{Digest: content.Sum([]byte(link.Name)), Size: 3 << 20}, false)
		inputs := []content.Mount{{Path: "library", Node: library}}
		f.Expect("build", []step.Upcoming{{Name: link.Name, Command: link.Command, Image: image, Inputs: inputs}})
	}
	f.flush()
	fetchers := f.finishPrefetches()
	if len(fetchers) == 0 || slices.ContainsFunc(fetchers, func(b *builder) bool { return b.state.GetStolen() > 0 }) {
		t.Errorf("%d builders fetch, or some on crowded hosts", len(fetchers))
	}
}
