package dispatcher_test

import (
	"strconv"
	"testing"
)

func TestOnlyAStepWithALongLineBehindItIsUnhurried(t *testing.T) {
	for _, c := range []struct {
		steps, slots, builds int
		want                 bool
	}{{100, 1, 1, true}, {10, 1, 1, false}, {100, 64, 1, false}, {100, 1, 2, false}} {
		f := newFarm(t)
		names := make([]string, c.steps)
		for i := range names {
			names[i] = strconv.Itoa(i)
		}
		b := f.addBuilder("b", int32(c.slots))
		for build := range c.builds {
			f.submit(strconv.Itoa(build), "u", wants(names...)...)
		}
		f.succeed(b)
		if got := f.take(b).GetUnhurried(); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}
