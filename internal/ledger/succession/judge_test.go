package succession

import (
	"testing"
	"time"
)

var sound = Fitness{Quorum: true, Caches: 3, Builders: 10, Delay: time.Millisecond}

func but(edit func(*Fitness)) Fitness {
	f := sound
	edit(&f)
	return f
}

func caches(count int) Fitness { return but(func(f *Fitness) { f.Caches = count }) }

func delayed(ms int) Fitness {
	return but(func(f *Fitness) { f.Delay = time.Duration(ms) * time.Millisecond; f.CacheDelay = f.Delay / 2 })
}

func leading(own Fitness, peers ...Fitness) View {
	own.Leads = true
	view := View{Own: own, Voters: len(peers) + 1, Caches: 3}
	for i, peer := range peers {
		view.Peers = append(view.Peers, Peer{uint64(i + 1), true, peer})
	}
	return view
}

// run returns the first decision within so many ticks.
func (j *Judge) run(view View, ticks int) (heir uint64, reason Reason) {
	for ; ticks > 0 && heir == 0; ticks-- {
		heir, reason = j.Tick(view)
	}
	return heir, reason
}

func TestGivesWayOnlyToOneThatIsBetterPlaced(t *testing.T) {
	alone := but(func(f *Fitness) { f.Quorum = false })
	reached := func(count int) Fitness { return but(func(f *Fitness) { f.Builders = count }) }
	relays := func(count int) Fitness { return but(func(f *Fitness) { f.Relayed = count }) }
	for name, test := range map[string]struct {
		view   View
		heir   uint64
		reason Reason
	}{
		"all is well":                 {leading(sound, sound, sound), 0, ""},
		"cut from the caches":         {leading(caches(0), caches(2), sound), 2, NoCaches},
		"cut from one cache":          {leading(caches(2), sound), 0, ""},
		"the caches are down":         {leading(caches(1), caches(1), caches(1)), 0, ""},
		"cut from most builders":      {leading(reached(4), sound, relays(6)), 2, NoBuilders},
		"cut from a few builders":     {leading(reached(6), relays(4)), 0, ""},
		"the builders have vanished":  {leading(reached(0), sound), 0, ""},
		"the relay lacks the caches":  {leading(reached(0), but(func(f *Fitness) { f.Relayed, f.Caches = 10, 0 })), 0, ""},
		"hears one of five":           {leading(alone, sound), 1, NoQuorum},
		"most followers crawl":        {leading(alone, delayed(2000)), 0, ""},
		"nobody has a quorum":         {leading(alone, alone), 0, ""},
		"a slow link":                 {leading(delayed(200), delayed(40), sound), 2, SlowLink},
		"slow followers":              {leading(but(func(f *Fitness) { f.Delay = time.Second }), sound, delayed(400)), 0, ""},
		"all links are slow":          {leading(delayed(200), delayed(100), delayed(400)), 0, ""},
		"busy cache nodes":            {leading(delayed(80), delayed(20)), 0, ""},
		"the fast one has no builder": {leading(delayed(200), reached(0)), 0, ""},
	} {
		if heir, reason := new(Judge).run(test.view, 1000); heir != test.heir || reason != test.reason {
			t.Errorf("%s: gave way to %d (%s), want %d (%s)", name, heir, reason, test.heir, test.reason)
		}
	}
}

func TestBriefTroubleChangesNothing(t *testing.T) {
	var j Judge
	for range 100 {
		if heir, _ := j.run(leading(caches(0), sound), patience-1); heir != 0 {
			t.Fatal("gave way")
		}
		j.Tick(leading(sound, sound))
	}
}

func TestAnotherIsTriedIfTheHeirDoesNotTakeOver(t *testing.T) {
	var j Judge
	view := leading(caches(0), sound, sound)
	first, _ := j.run(view, patience)
	if second, _ := j.run(view, patience); first == 0 || second == 0 || first == second {
		t.Errorf("asked %d, then %d", first, second)
	}
}

func TestPeersThatAreHeardOnlyNowAndThenStillCount(t *testing.T) {
	var j Judge
	for range patience {
		j.run(leading(delayed(200)), 10)
		if heir, _ := j.Tick(leading(delayed(200), sound)); heir != 0 {
			return
		}
	}
	t.Error("kept the lead")
}

func TestResignsOnlyIfAMajorityIsBetterPlaced(t *testing.T) {
	bad := delayed(200)
	oneIsDead := leading(bad, sound)
	oneIsDead.Voters = 3
	for name, test := range map[string]struct {
		view View
		want bool
	}{
		"all are sound": {leading(sound, sound, sound), false},
		"two of three":  {leading(bad, sound, sound), true},
		"one of three":  {leading(bad, sound, bad), false},
		"one is dead":   {oneIsDead, false},
		"two of five":   {leading(bad, sound, sound, bad, bad), false},
	} {
		var j Judge
		if j.run(test.view, patience); j.Resigns(test.view) {
			t.Errorf("%s: resigned before a hand-over was tried", name)
		}
		if j.run(test.view, resignTicks); j.Resigns(test.view) != test.want {
			t.Errorf("%s: resigns is %v", name, !test.want)
		}
		if j.Tick(leading(sound, sound, sound)); j.Resigns(test.view) {
			t.Errorf("%s: resigned after it had recovered", name)
		}
	}
}

func TestSlownessThatComesWithTheLeadIsNotPassedOn(t *testing.T) {
	slowLeader := delayed(200)
	slowLeader.Leads = true
	for calm, want := range map[int]uint64{1: 0, 2 * recentTicks: 1} {
		var j Judge
		j.Tick(View{Own: sound, Caches: 3, Peers: []Peer{{1, true, slowLeader}}})
		j.run(leading(sound, sound), calm)
		if heir, _ := j.run(leading(delayed(200), sound), 1000); heir != want {
			t.Errorf("slow after %d ticks as the leader: gave way to %d, want %d", calm, heir, want)
		}
		congested := delayed(2000)
		congested.Caches = 0 // their answers come too late
		if heir, _ := j.run(leading(congested, sound), 1000); heir != want {
			t.Errorf("congested after %d ticks as the leader: gave way to %d, want %d", calm, heir, want)
		}
		if heir, _ := j.run(leading(caches(0), sound), recentTicks+patience); heir == 0 {
			t.Error("kept the lead when cut from the caches")
		}
	}
}

func TestLateFollowersDoNotMakeANewLeaderStayWhenItsOwnLinkFails(t *testing.T) {
	slowLeader := delayed(200)
	slowLeader.Leads = true
	var j Judge
	j.Tick(View{Own: sound, Caches: 3, Peers: []Peer{{1, true, slowLeader}}})
	j.Tick(leading(but(func(f *Fitness) { f.Delay = 40 * time.Millisecond }), delayed(200), sound))
	j.run(leading(sound, sound, sound), 2*recentTicks)
	if heir, _ := j.run(leading(delayed(200), sound, sound), patience); heir == 0 {
		t.Error("kept the lead")
	}
}

func TestOnlyALeadersSlownessMakesFollowersPatient(t *testing.T) {
	var j Judge
	leader := sound
	leader.Leads = true
	for i, step := range []struct {
		first, second Fitness
		ticks         int
		want          time.Duration
	}{
		{leader, delayed(500), 10, 0},
		{delayed(300), sound, 1, 300 * time.Millisecond}, // it has just lost the lead
		{sound, leader, memoryTicks / 2, 300 * time.Millisecond},
		{sound, leader, memoryTicks, 0},
	} {
		j.run(View{Own: sound, Caches: 3, Peers: []Peer{{1, true, step.first}, {2, true, step.second}}}, step.ticks)
		if got := j.LeaderDelay(); got != step.want {
			t.Errorf("after step %d: got %v, want %v", i, got, step.want)
		}
	}
}

func TestALinkThatIsFullOfTheLeadsWorkIsNotABadOne(t *testing.T) {
	const megabyte = 1 << 20
	cutOff := delayed(200)
	cutOff.Caches = 0
	for name, test := range map[string]struct {
		before, now int64 // megabytes a second
		own         Fitness
		want        Reason
	}{
		"a burst on a quiet cluster":  {0, 30, delayed(200), ""},
		"more work than ever":         {40, 60, delayed(200), ""},
		"choked by its work":          {60, 30, delayed(200), ""},
		"slow with little to carry":   {0, 2, delayed(200), SlowLink},
		"far below what it has borne": {100, 20, delayed(200), SlowLink},
		"busy, and cut off":           {40, 60, cutOff, NoCaches},
	} {
		var j Judge
		var traffic Sample
		var got Reason
		for tick := 0; tick < 200 && got == ""; tick++ {
			view, rate := leading(sound, sound, sound), test.before
			if tick >= 100 {
				view, rate = leading(test.own, sound, sound), test.now
			}
			traffic = Sample{traffic.Bytes + rate*megabyte/int64(time.Second/TickInterval), traffic.At + TickInterval}
			view.Traffic = traffic
			_, got = j.Tick(view)
		}
		if got != test.want {
			t.Errorf("%s: the reason is %q, want %q", name, got, test.want)
		}
	}
}

func TestALeaderGoesOnGivingWayOnceItsLinkCarriesNoMoreNews(t *testing.T) {
	var j Judge
	view := leading(delayed(2000), sound)
	view.Voters = 3 // the other follower has not been heard
	if heir, _ := j.run(view, 100); heir == 0 {
		t.Fatal("it never gave way")
	}
	view.Peers = nil
	for range 100 {
		if heir, _ := j.Tick(view); heir != 0 || j.Resigns(view) {
			return
		}
	}
	t.Error("it neither offered the lead again nor resigned")
}

// resigns reports whether the leader resigns within so many ticks.
func (j *Judge) resigns(view View, ticks int) bool {
	for range ticks {
		if j.Tick(view); j.Resigns(view) {
			return true
		}
	}
	return false
}

func TestResignsForOneRivalOnlyIfItsOwnLinkIsBadAndTheOthersCanElect(t *testing.T) {
	oneIsDead := leading(caches(0), sound)
	oneIsDead.Voters = 3
	for name, test := range map[string]struct {
		view View
		want bool
	}{
		"the other's link was slow just now": {leading(caches(0), sound, delayed(2000)), true},
		"a slow link":                        {leading(delayed(200), sound, delayed(200)), true},
		"the other is dead":                  {oneIsDead, false},
		"the followers are the slow ones":    {leading(but(func(f *Fitness) { f.Quorum = false }), delayed(400), delayed(2000)), false},
		"nobody is better placed":            {leading(caches(0), caches(0), caches(0)), false},
	} {
		var j Judge
		if j.resigns(test.view, patience+loneResignTicks-1) {
			t.Errorf("%s: resigned before a hand-over had its time", name)
		}
		if got := j.resigns(test.view, 1000); got != test.want {
			t.Errorf("%s: resigns is %v", name, got)
		}
	}
}

func TestAPeerThatTheBadLinkSilencesCountsByItsLastWord(t *testing.T) {
	var j Judge
	j.Tick(leading(sound, sound, sound))
	view := leading(caches(0), sound)
	view.Voters = 3
	if !j.resigns(view, patience+resignTicks) {
		t.Error("kept the lead")
	}
}

func TestOldNewsAloneUnseatNobody(t *testing.T) {
	for name, test := range map[string]struct {
		before, own Fitness
	}{
		"all fall silent":          {sound, but(func(f *Fitness) { f.Quorum, f.Caches = false, 0 })},
		"it recovers after offers": {caches(0), sound},
	} {
		var j Judge
		j.run(leading(test.before, sound, sound), patience)
		view := leading(test.own)
		view.Voters = 3
		for range 1000 {
			if heir, _ := j.Tick(view); heir != 0 || j.Resigns(view) {
				t.Fatalf("%s: gave up the lead", name)
			}
		}
	}
}

func TestDistanceIsNotTakenForTheLeadsWork(t *testing.T) {
	distant, cut, congested := delayed(48), delayed(24), delayed(2000)
	cut.Caches, cut.CacheDelay, congested.Caches = 0, 0, 0
	predecessor := distant
	predecessor.Leads = true
	for _, c := range []struct {
		first, then Fitness
		want        Reason
	}{{distant, cut, NoCaches}, {delayed(200), congested, ""}} {
		var j Judge
		j.Tick(View{Own: sound, Caches: 3}) // before a route changed
		j.run(View{Own: distant, Caches: 3, Peers: []Peer{{1, true, predecessor}}}, 2*distanceTicks)
		j.run(leading(c.first, distant), 200)
		if _, reason := j.run(leading(c.then, distant), patience); reason != c.want {
			t.Errorf("after a delay of %v, the reason to give way is %q, want %q", c.first.Delay, reason, c.want)
		}
	}
}
