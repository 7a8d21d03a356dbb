package succession

import (
	"testing"
	"time"
)

type times = []time.Duration

const quick, slow = time.Millisecond, time.Second

func TestOnlyASchedulersOwnLinkThatLittleFillsIsNarrow(t *testing.T) {
	for name, test := range map[string]struct {
		rate          int64
		caches, peers times
		want          bool
	}{
		"a sound link":             {4000, times{quick, quick, quick}, times{quick}, false},
		"32 kbit/s":                {4000, times{slow, slow, quick}, times{slow}, true},
		"no scheduler is heard":    {4000, times{slow}, nil, true},
		"nobody is connected":      {0, nil, nil, false},
		"slow followers":           {4000, times{quick, quick, quick}, times{slow, slow}, false},
		"slow cache nodes":         {4000, times{slow, slow, slow}, times{slow, quick}, false},
		"a link that work fills":   {1 << 20, times{slow, slow, slow}, times{slow}, false},
		"one of two nodes is slow": {4000, times{slow, quick}, nil, false},
	} {
		var gauge Gauge
		gauge.Narrow(Sample{}, times{quick}, nil)
		if got := gauge.Narrow(Sample{Bytes: test.rate, At: time.Second}, test.caches, test.peers); got != test.want {
			t.Errorf("%s: narrow is %v", name, got)
		}
	}
}

func TestALinkThatIsOnlyLongIsNotNarrow(t *testing.T) {
	var distant, rerouted Gauge
	rerouted.Narrow(Sample{}, times{quick}, nil)
	for now := TickInterval; now < time.Hour; now += TickInterval {
		if distant.Narrow(Sample{At: now}, times{slow}, nil) ||
			rerouted.Narrow(Sample{At: now}, times{slow / 2}, nil) && now > 10*time.Minute {
			t.Fatalf("it is narrow after %v", now)
		}
	}
}

func TestALinkThatFillsAgainStaysNarrowForLonger(t *testing.T) {
	var gauge Gauge
	var now time.Duration
	gauge.Narrow(Sample{}, times{quick}, nil)
	for _, spell := range []struct{ after, lasts time.Duration }{
		{time.Second, shortestHold}, {time.Second, 2 * shortestHold}, {time.Second, longestHold},
		{time.Second, longestHold}, {relapseWithin, shortestHold},
	} {
		now += spell.after
		began := now
		for trip := slow; gauge.Narrow(Sample{At: now}, times{trip}, nil); trip = quick {
			now += TickInterval
		}
		if now-began != spell.lasts {
			t.Errorf("it is narrow for %v, and not %v", now-began, spell.lasts)
		}
	}
}

func TestANarrowLeaderGivesWayOnlyToAWideLink(t *testing.T) {
	narrow := sound.Narrowed()
	if heir, _ := new(Judge).run(leading(caches(0).Narrowed(), narrow, narrow), 1000); heir != 0 {
		t.Error("it gave way to one as narrow")
	}
	if heir, _ := new(Judge).run(leading(narrow, narrow, sound), 1000); heir != 2 {
		t.Errorf("it gave way to %d", heir)
	}
}

func TestALeaderDoesNotResignForItsDeadPredecessor(t *testing.T) {
	var j Judge
	following := View{Own: sound, Voters: 3, Caches: 3, Peers: []Peer{{1, true, sound}, {2, true, sound}}}
	j.Tick(following)
	view := leading(caches(0), sound)
	if view.Voters = 3; j.resigns(view, 1000) {
		t.Error("it resigned, though the one other cannot be elected without it")
	}
}
