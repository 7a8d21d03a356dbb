package usage

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/wire"
)

// mostPlatforms bounds those that have points, since a recipe may name any. Those with most slots are kept.
const mostPlatforms = 32

// shortage returns 1 if steps wait for lack of builders, and otherwise 0. Steps also wait beside free slots, when they are
// paced, and a full farm has a few that are changing hands.
func shortage(p *wire.PlatformLoad) float64 {
	if p.GetStranded() > 0 || p.GetWaiting() > 0 && 10*p.GetBusy() >= 9*p.GetSlots() {
		return 1
	}
	return 0
}

// resample returns at most so many points for each platform, by platform and then by time. All are equally long.
func resample(points []*wire.UsagePoint, count int64) []*wire.UsagePoint {
	since, until, slots := int64(math.MaxInt64), int64(math.MinInt64), map[string]float64{}
	for _, p := range points {
		since, until = min(since, p.GetTime()), max(until, p.GetTime()+p.GetLength())
		slots[string(p.GetPlatform())] = max(slots[string(p.GetPlatform())], p.GetSlots())
	}
	kept := slices.SortedFunc(maps.Keys(slots), func(a, b string) int {
		return cmp.Or(cmp.Compare(slots[b], slots[a]), cmp.Compare(a, b))
	})
	kept = kept[:min(len(kept), mostPlatforms)]
	length := max((until-since)/count+1, SampleInterval.Microseconds())
	type place struct {
		platform string
		time     int64
	}
	means := map[place]*wire.UsagePoint{}
	for _, p := range points {
		platform, end := string(p.GetPlatform()), p.GetTime()+p.GetLength()
		for at := p.GetTime() - (p.GetTime()-since)%length; at < end && slices.Contains(kept, platform); at += length {
			overlap := min(end, at+length) - max(p.GetTime(), at)
			sampled := int64(math.Round(float64(p.GetSampled()) * float64(overlap) / float64(max(p.GetLength(), 1))))
			if sampled == 0 {
				continue
			}
			mean := means[place{platform, at}]
			if mean == nil {
				mean = &wire.UsagePoint{Platform: p.GetPlatform(), Time: at, Length: length}
				means[place{platform, at}] = mean
			}
			mean.Sampled += sampled
			weight := float64(sampled) / float64(mean.GetSampled())
			combine(mean, p, func(old, more float64) float64 { return old + (more-old)*weight })
		}
	}
	return slices.SortedFunc(maps.Values(means), func(a, b *wire.UsagePoint) int {
		return cmp.Or(bytes.Compare(a.GetPlatform(), b.GetPlatform()), cmp.Compare(a.GetTime(), b.GetTime()))
	})
}

func combine(into, p *wire.UsagePoint, rule func(old, more float64) float64) {
	into.Slots, into.Busy = rule(into.GetSlots(), p.GetSlots()), rule(into.GetBusy(), p.GetBusy())
	into.Waiting, into.Stranded = rule(into.GetWaiting(), p.GetWaiting()), rule(into.GetStranded(), p.GetStranded())
	into.BuildersWanted = rule(into.GetBuildersWanted(), p.GetBuildersWanted())
	into.Short = rule(into.GetShort(), p.GetShort())
}

// together takes what resample gave, and returns a point of all platforms for each stretch, also for those with none.
func together(points []*wire.UsagePoint) (all []*wire.UsagePoint) {
	if len(points) == 0 {
		return nil
	}
	since := slices.MinFunc(points, func(a, b *wire.UsagePoint) int { return cmp.Compare(a.GetTime(), b.GetTime()) }).
		GetTime()
	length := points[0].GetLength()
	for _, p := range points {
		at := int((p.GetTime() - since) / length)
		for len(all) <= at {
			all = append(all, &wire.UsagePoint{Time: since + int64(len(all))*length, Length: length})
		}
		all[at].Sampled = max(all[at].GetSampled(), p.GetSampled())
	}
	for _, p := range points {
		sum := all[(p.GetTime()-since)/length]
		weight := float64(p.GetSampled()) / float64(sum.GetSampled()) // a platform may have come or gone meanwhile
		combine(sum, p, func(old, more float64) float64 { return old + more*weight })
		sum.Short = min(sum.GetShort(), 1)
	}
	return all
}
