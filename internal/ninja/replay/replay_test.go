package replay

import "testing"

func TestTwoRunsWithinOneTickAreNotTakenForOne(t *testing.T) {
	const first = 100
	for name, c := range map[string]struct {
		began, written int64
		want           bool
	}{
		"one run":                              {began: 90, written: 100, want: true},
		"a later run that changes nothing":     {began: 110, written: 100, want: true},
		"a CMake that dates no run":            {written: 100, want: true},
		"a second change":                      {began: 110, written: 120},
		"a second run that begins in the tick": {began: 100, written: 110},
		"a second run that is all in the tick": {began: 100, written: 100},
	} {
		if got := hasChangedOnce(first, c.began, c.written); got != c.want {
			t.Errorf("%s: changed once is %v", name, got)
		}
	}
}
