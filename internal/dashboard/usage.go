package dashboard

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

const usageRows, maxUserRows = 25, 200

// A window is a choice of how far to look back.
type window struct {
	Minutes int64
	Title   string
}

var windows = []window{{15, "15 minutes"}, {60, "An hour"}, {24 * 60, "A day"}, {2 * 24 * 60, "Two days"}, {7 * 24 * 60, "A week"}}

type farmUsage struct {
	*wire.FarmUsage
	KnowsBytes bool
}

func loadUsage(ctx context.Context, farm *client.Client, minutes int64) (usage farmUsage, err error) {
	if usage.FarmUsage, err = farm.Usage(ctx, time.Duration(minutes)*time.Minute, usageRows); err == nil {
		usage.KnowsBytes = farm.AddStoredBytes(ctx, usage.FarmUsage) == nil // the rest is worth showing without
	}
	return usage, err
}

type usageView struct {
	farmUsage
	Minutes   int64
	Windows   []window
	Platforms []platformUsage
	Platform  string // of the charts; "" for all together
	Charts    []chart
	Users     excerpt[*wire.UserUsage]
}

type platformUsage struct {
	Name                  string
	SlotTime, Busy, Short int64 // in microseconds
	MostWanted            int64
}

func sumPlatforms(points []*wire.UsagePoint) (platforms []platformUsage) {
	for _, p := range points {
		if len(platforms) == 0 || platforms[len(platforms)-1].Name != string(p.GetPlatform()) {
			platforms = append(platforms, platformUsage{Name: string(p.GetPlatform())})
		}
		sum, sampled := &platforms[len(platforms)-1], float64(p.GetSampled())
		sum.SlotTime, sum.Busy = sum.SlotTime+int64(p.GetSlots()*sampled), sum.Busy+int64(p.GetBusy()*sampled)
		sum.Short, sum.MostWanted = sum.Short+int64(p.GetShort()*sampled), max(sum.MostWanted, int64(p.GetBuildersWanted()+0.5))
	}
	return platforms
}

func (d *Dashboard) usage(r *http.Request, _ *health) (usageView, error) {
	minutes, err := strconv.ParseInt(r.FormValue("minutes"), 10, 64)
	if err != nil {
		minutes = 60
	}
	minutes = min(max(minutes, 1), int64(cluster.MaxRetention/time.Minute))
	usage, err := d.ask.usage(minutes)
	view := usageView{
		farmUsage: usage, Minutes: minutes, Windows: windows, Platform: fromField(r.FormValue("platform")),
		Platforms: sumPlatforms(usage.GetPlatformPoints()), Users: first(maxUserRows, usage.GetUsers()),
	}
	points := usage.GetPoints()
	if view.Platform != "" {
		points = slices.DeleteFunc(slices.Clone(usage.GetPlatformPoints()), func(p *wire.UsagePoint) bool {
			return !bytes.Equal(p.GetPlatform(), []byte(view.Platform))
		})
	}
	type point = *wire.UsagePoint
	view.Charts = []chart{
		newChart("busy", "Busy slots", "slots", usage.FarmUsage, points,
			series{"all slots", "queued", point.GetSlots}, series{"busy", "running", point.GetBusy}),
		newChart("waiting", "Waiting steps", "steps", usage.FarmUsage, points,
			series{"waiting", "staging", point.GetWaiting}, series{"with no builder that fits", "failed", point.GetStranded}),
	}
	return view, err
}
