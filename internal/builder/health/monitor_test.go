package health

import (
	"testing"
	"time"
)

func TestVerdicts(t *testing.T) {
	const quick, mib = time.Millisecond, 1 << 20
	for name, c := range map[string]struct {
		waiting []Operation
		probes  time.Duration
		rate    int
		want    Verdict // with any impairment as "x"
	}{
		"idle":                       {probes: quick},
		"cut off":                    {waiting: []Operation{Probe}, want: Verdict{Impairment: "x", BadLink: true, CutOff: true, Severe: true}},
		"a probe behind its outputs": {waiting: []Operation{Probe, Upload}, rate: mib, want: Verdict{Impairment: "x", BadLink: true, Uploads: true}},
		"cut off while it stores":    {waiting: []Operation{Probe, Upload}, want: Verdict{Impairment: "x", BadLink: true, CutOff: true, Severe: true, Uploads: true}},
		"far away":                   {probes: time.Second, want: Verdict{Impairment: "x", BadLink: true}},
		"a frozen disk":              {waiting: []Operation{DiskTest}, want: Verdict{Impairment: "x", Severe: true}},
		"a full fast link":           {waiting: []Operation{Fetch, Upload}, probes: time.Second, rate: 100 * mib},
		"a full slow link":           {waiting: []Operation{Fetch}, probes: queuedProbe, rate: 10 * mib, want: Verdict{Impairment: "x", BadLink: true}},
		"a busy cache":               {waiting: []Operation{Fetch}, probes: quick, rate: 10 * mib},
		"the cache is slow to read":  {waiting: []Operation{Fetch}, probes: quick},
		"the cache syncs for long":   {waiting: []Operation{Upload}, probes: quick},
		"outputs fill a narrow link": {waiting: []Operation{Upload}, probes: queuedProbe, rate: mib, want: Verdict{Impairment: "x", BadLink: true, Uploads: true}},
		"outputs fill a decent link": {waiting: []Operation{Upload}, probes: queuedProbe, rate: 10 * mib},
	} {
		t.Run(name, func(t *testing.T) {
			var m Monitor
			var got Verdict
			for _, operation := range c.waiting {
				m.Begin(operation)
			}
			for tick := range severeTicks {
				if got.Severe || got.Uploads && tick < slowUploadTicks {
					t.Fatalf("gave up early: %+v", got)
				}
				m.Probed(c.probes)
				if c.rate > 0 {
					m.Moved(c.rate / int(time.Second/TickInterval))
				}
				got = m.Tick(0)
			}
			if got.Impairment != "" {
				got.Impairment = "x"
			}
			if got != c.want {
				t.Errorf("got %+v, want %+v", got, c.want)
			}
		})
	}
}

func TestProbationDoublesAndEnds(t *testing.T) {
	var m Monitor
	for _, want := range []int{firstProbationTicks, 2 * firstProbationTicks} {
		m.GaveBack()
		ticks := 1
		for m.Tick(0).Impairment != "" {
			ticks++
		}
		if ticks != want {
			t.Errorf("impaired for %d ticks, want %d", ticks, want)
		}
	}
}

func TestABuilderThatWasOftenSlowIsSoonWellAgain(t *testing.T) {
	var m Monitor
	for range 10 {
		m.GaveBack()
		for waited := TickInterval; m.Tick(0).Impairment != ""; waited += TickInterval {
			if waited > 90*time.Second {
				t.Fatal("it is still impaired")
			}
		}
	}
}

func TestBusyDiskCostsNoStartedStep(t *testing.T) {
	var m Monitor
	m.Begin(DiskTest)
	for range 2 * severeTicks {
		if m.StepEnded(); m.Tick(0).Severe {
			t.Fatal("it gives up its steps, though they keep ending")
		}
	}
}

func TestAnOverloadedMachineGivesStartedStepsUpLater(t *testing.T) {
	for overloaded, want := range map[bool][2]int{false: {9, 14}, true: {72, 112}} {
		var m Monitor
		m.Begin(Upload)
		m.Begin(Probe)
		var got [2]int
		for tick := 1; got[1] == 0; tick++ {
			if overloaded {
				m.Overloaded()
			}
			verdict := m.Tick(0)
			if verdict.Uploads && got[0] == 0 {
				got[0] = tick
			}
			if verdict.Severe {
				got[1] = tick
			}
		}
		if got != want {
			t.Errorf("overloaded is %v: uploads were slow, and the trouble severe, after %v ticks", overloaded, got)
		}
	}
}

func TestOverloadDoesNotExcuseLostPackets(t *testing.T) {
	var m Monitor
	m.Begin(Upload)
	m.Begin(Probe)
	var verdict Verdict
	for tick := range severeTicks {
		if m.Overloaded(); tick == overdueTicks { // once, since the connection is soon dropped
			m.SawBadLink()
		}
		verdict = m.Tick(0)
	}
	if !verdict.Severe || !verdict.Uploads {
		t.Errorf("the verdict is %+v", verdict)
	}
}

func TestAFullUplinkIsToldAtOnceButOnlyOnTwoSigns(t *testing.T) {
	for name, c := range map[string]struct {
		waiting []Operation
		backlog time.Duration
		moved   int // in each tick
		want    bool
	}{
		"both wait":          {[]Operation{Upload, Probe}, time.Second, 1, true},
		"the cache is busy":  {[]Operation{Upload, Probe}, 0, 1, false},
		"the leader is away": {[]Operation{Upload}, time.Second, 1, false},
		"it sends no output": {[]Operation{Probe}, time.Second, 1, false},
		"the link is fast":   {[]Operation{Upload, Probe}, time.Second, 10 << 20, false},
	} {
		var m Monitor
		for _, operation := range c.waiting {
			m.Begin(operation)
		}
		m.Moved(12 << 20)
		for range doubtfulTicks + 1 {
			m.Moved(c.moved)
			m.Tick(c.backlog)
		}
		// One acknowledgement does not empty the link.
		if got := m.Tick(0); got.Uploads != c.want || (got.Impairment != "") != c.want {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestABuilderWithASoundLinkTakesNoBlameForSlowProbes(t *testing.T) {
	const slow = "its link to the cache is slow"
	for name, c := range map[string]struct {
		roundTrip time.Duration
		bytes     int64 // in each tick
		waiting   []Operation
		want      string
	}{
		"it is starved":               {time.Millisecond, 0, nil, ""},
		"the cache's links are full":  {time.Millisecond, minFileBytes, []Operation{Fetch, Probe}, ""},
		"it gets little of those":     {time.Millisecond, 1448, []Operation{Fetch, Probe}, ""},
		"its own link is full":        {time.Second, minFileBytes, []Operation{Fetch, Probe}, slow},
		"it has no scheduler":         {0, 0, nil, slow},
		"only one cache node answers": {time.Millisecond, 200, []Operation{Probe}, "it cannot reach the cache"},
	} {
		var m Monitor
		for _, operation := range c.waiting {
			m.Begin(operation)
		}
		var got Verdict
		for range severeTicks {
			m.Probed(time.Second)
			m.SawRoundTrip(c.roundTrip)
			m.SawBytes(c.bytes)
			got = m.Tick(0)
		}
		if got.Impairment != c.want {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
