package succession

import "time"

const (
	// windowTicks is the time over which a rate is taken.
	windowTicks = 5
	// soundRate, in bytes a second, is what any sound link is taken to carry.
	soundRate = 20 << 20
	// A link has failed if it is slow while it carries less than a failedFactor-th of its best.
	failedFactor = 3
)

// A Sample is how many bytes a scheduler has sent and received by some time.
type Sample struct {
	Bytes int64
	At    time.Duration
}

// A throughput tells a link that is slow because it has failed from one that is full of the
// lead's own work. That work would follow the lead, and nothing says that another link would bear it better.
type throughput struct {
	window     []Sample
	rate, best float64 // the best that it has carried as a leader, and promptly
}

func (t *throughput) note(sample Sample, own Fitness) {
	t.window = append(t.window[max(len(t.window)-windowTicks, 0):], sample)
	if first := t.window[0]; sample.At > first.At {
		t.rate = float64(sample.Bytes-first.Bytes) / (sample.At - first.At).Seconds()
	}
	if own.Leads && own.CacheDelay < slowDelay {
		t.best = max(t.best, t.rate)
	}
}

func (t *throughput) busy() bool { return failedFactor*t.rate > max(t.best, soundRate) }
