package filetree

import "testing"

func TestOverloadIsJudgedByTheWholeMachine(t *testing.T) {
	for _, c := range []struct {
		loadavg, online string
		want            bool
	}{
		{"0.10 0.20 0.30 385/900 77\n", "0-31\n", true}, {"500.00 1.00 1.00 384/900 77\n", "0-31\n", false},
		{"0.10 0.20 0.30 385/900 77\n", "0-31,64-95\n", false}, {"0.10 0.20 0.30 13/90 77\n", "0\n", true},
		{"", "0-31\n", false}, {"0.10 0.20 0.30 385/900 77\n", "", false},
	} {
		if got := showsOverload(c.loadavg, c.online); got != c.want {
			t.Errorf("%q on %q: got %v", c.loadavg, c.online, got)
		}
	}
}
