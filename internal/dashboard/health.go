package dashboard

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

var (
	errNoLeader    = errors.New("no scheduler answers as the leader")
	errNoScheduler = errors.New("no scheduler answers")
)

// health is the state of the cluster, as every page shows it.
type health struct {
	snapshot *wire.ClusterSnapshot // nil without a leader
	status   *wire.ClusterStatus   // the leader's, or else any scheduler's, or nil
	err      error                 // why there is no snapshot
}

func (d *Dashboard) health() *health {
	now, _ := d.ask.health(struct{}{}) // its errors are part of it
	return now
}

func checkHealth(ctx context.Context, farm *client.Client) *health {
	prompt, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	snapshot, err := farm.Snapshot(prompt)
	if err == nil && !farm.HasMajority(snapshot.GetStatus()) {
		status := proto.CloneOf(snapshot.GetStatus())
		status.Leader = "" // it takes some seconds to step down, and decides nothing meanwhile
		return &health{status: status, err: errNoLeader}
	} else if err == nil {
		return &health{snapshot: snapshot, status: snapshot.GetStatus()}
	} else if isRefusal(err) {
		return &health{err: err}
	}
	switch status, err := farm.Status(ctx); {
	case err != nil:
		return &health{err: errNoScheduler}
	case status.GetLeader() != "":
		return &health{status: status, err: errNoAnswer}
	default:
		return &health{status: status, err: errNoLeader}
	}
}

// An alert is a warning at the top of every page.
type alert struct {
	Text   string
	Page   string // that has the details
	Severe bool   // no build can go on
}

// alerts puts what stops builds before the nodes that are to blame.
func (h *health) alerts() (alerts []alert) {
	switch {
	case errors.Is(h.err, errNoScheduler):
		return []alert{{"No scheduler answers. The cluster is down, or this machine cannot reach it.", "", true}}
	case errors.Is(h.err, errNoLeader):
		alerts = append(alerts, alert{"No scheduler leads. Builds wait until a majority of the schedulers is connected.", "caches", true})
	case h.err != nil:
		alerts = append(alerts, alert{"The cluster cannot be asked: " + reasonOf(h.err) + ".", "", true})
	default: // only a leader hears from the builders
		alerts = builderAlerts(ofRole(h.status, trust.RoleBuilder))
		alerts = append(alerts, platformAlerts(h.snapshot.GetPlatforms())...)
	}
	if nodes := ofRole(h.status, trust.RoleCache); h.status != nil && tooFewCaches(nodes) {
		alerts = append(alerts, alert{"Too few cache nodes take writes, so no result can be stored.", "caches", true})
	}
	var ailments []string
	for _, node := range append(ofRole(h.status, trust.RoleScheduler), ofRole(h.status, trust.RoleCache)...) {
		if problem := problemOf(node); problem != "" {
			ailments = append(ailments, name(node.GetName())+problem)
		}
	}
	if len(ailments) > 0 {
		const named = 4
		shown := first(named, ailments)
		text := strings.Join(shown.Rows, "; ")
		if shown.More > 0 {
			text += fmt.Sprintf("; and %d more", shown.More)
		}
		alerts = append(alerts, alert{text + ".", "caches", false})
	}
	return alerts
}

func platformAlerts(platforms []*wire.PlatformLoad) (alerts []alert) {
	const named = 3
	for _, platform := range platforms {
		if platform.GetStranded() > 0 && len(alerts) < named {
			text := fmt.Sprintf("Waiting steps that no builder of platform %.200q can run: %s.",
				platform.GetPlatform(), number(platform.GetStranded()))
			alerts = append(alerts, alert{text, "usage?minutes=15", false})
		}
	}
	return alerts
}

func builderAlerts(builders []*wire.NodeStatus) []alert {
	var working, unwell int
	for _, builder := range builders {
		switch {
		case builder.GetState() != "": // an operator has drained it
		case healthy(builder):
			working++
		default:
			unwell++
		}
	}
	switch {
	case working == 0:
		return []alert{{"No builder takes work, so no step can start.", "builders", true}}
	case unwell > 0:
		return []alert{{fmt.Sprintf("Builders that are down or take no work: %d of %d.", unwell, len(builders)), "builders", false}}
	}
	return nil
}

// tooFewCaches says whether a write cannot get its two copies, or the one that a single node can give.
func tooFewCaches(nodes []*wire.NodeStatus) bool {
	var serving, usable int
	for _, node := range nodes {
		if node.GetState() == "" {
			if serving++; node.GetUp() && node.GetProblem() == "" {
				usable++
			}
		}
	}
	return usable < min(2, serving)
}

// problemOf completes a sentence that begins with the node's name, or is empty.
func problemOf(node *wire.NodeStatus) string {
	switch {
	case node.GetProblem() != "":
		return ": " + name(node.GetProblem())
	case !node.GetUp():
		return " is down"
	case !node.GetSynced():
		return " is catching up"
	case lowOnDisk(node):
		return " is low on disk"
	}
	return ""
}

func healthy(node *wire.NodeStatus) bool {
	return node.GetUp() && node.GetSynced() && node.GetProblem() == ""
}

// lowOnDisk has the threshold of the alert QuarryDiskLow. With a bucket, the disk holds no blobs, so it never counts.
func lowOnDisk(node *wire.NodeStatus) bool {
	return !node.GetBucket() && float64(node.GetDiskAvailable()) < 0.15*float64(node.GetDiskSize())
}
