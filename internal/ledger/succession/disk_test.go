package succession

import (
	"testing"
	"time"
)

func withDisk(f Fitness, ms int) Fitness {
	sync := time.Duration(ms) * time.Millisecond
	f.Disk = Disk{Sync: sync, Slow: sync >= slowSync}
	return f
}

func TestASlowDiskGivesWayOnlyToAQuickOne(t *testing.T) {
	quick, slow := withDisk(sound, 2), withDisk(sound, 600)
	for name, test := range map[string]struct {
		view   View
		heir   uint64
		reason Reason
	}{
		"one slow disk":                   {leading(slow, slow, quick), 2, SlowDisk},
		"a follower's":                    {leading(quick, slow, quick), 0, ""},
		"all are slow":                    {leading(slow, withDisk(sound, 200), slow), 0, ""},
		"slower, but quick enough":        {leading(withDisk(sound, 30), quick), 0, ""},
		"the others do not tell":          {leading(slow, sound, sound), 0, ""},
		"the quick one lacks the caches":  {leading(slow, withDisk(caches(0), 2)), 0, ""},
		"the quick one's link is worse":   {leading(withDisk(sound, 60), withDisk(delayed(400), 2)), 0, ""},
		"a slow link beside a worse disk": {leading(withDisk(delayed(200), 2), slow), 0, ""},
		"a slow link beside a slow disk":  {leading(withDisk(delayed(400), 2), withDisk(sound, 60)), 1, SlowLink},
	} {
		if heir, reason := new(Judge).run(test.view, 1000); heir != test.heir || reason != test.reason {
			t.Errorf("%s: gave way to %d (%s), want %d (%s)", name, heir, reason, test.heir, test.reason)
		}
	}
}

func TestTheLeadDoesNotReturnToADiskThatItHasSlowed(t *testing.T) {
	quick, slow := withDisk(sound, 2), withDisk(sound, 600)
	var j Judge
	following := leading(quick, slow)
	following.Own.Leads, following.Peers[0].Leads = false, true
	j.Tick(following)
	if heir, _ := j.run(leading(slow, quick), loadTicks-1); heir != 0 {
		t.Fatal("gave the lead back at once")
	}
	if heir, _ := j.run(leading(slow, quick), 2*patience); heir != 1 {
		t.Fatal("never tried that disk again")
	}
}

func TestADiskIsSlowOnlyAfterSecondsOfSlowSyncs(t *testing.T) {
	var gauge DiskGauge
	var now time.Duration
	sync := func(took, during time.Duration) Disk {
		for end := now + during; now < end; {
			now += took
			gauge.Note(now, took)
		}
		return gauge.Read()
	}
	sync(time.Millisecond, 10*time.Second)
	now += time.Hour
	if disk := sync(100*time.Millisecond, 3*time.Second); disk.Slow {
		t.Errorf("after a burst: %+v", disk)
	}
	if disk := sync(600*time.Millisecond, 6*time.Second); disk != (Disk{600 * time.Millisecond, true}) {
		t.Errorf("after seconds: %+v", disk)
	}
	if disk := sync(time.Millisecond, time.Second); disk.Slow {
		t.Errorf("once it has recovered: %+v", disk)
	}
}
