package dashboard

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Longer lists end with a count of the rest.
const (
	maxQueueRows    = 500
	maxBuilderRows  = 100
	maxOutputRows   = 20
	maxFailureRows  = 20
	maxConflictRows = 100
)

// totals head the pages about load.
type totals struct {
	Builds, Running, Waiting int64
	Builders, Slots, Busy    int64 // of those that take work
}

func total(snapshot *wire.ClusterSnapshot) totals {
	t := totals{Running: snapshot.GetRunning(), Waiting: snapshot.GetWaiting()}
	for _, queue := range snapshot.GetQueues() {
		t.Builds += queue.GetBuilds()
	}
	for _, node := range snapshot.GetStatus().GetNodes() {
		if node.GetRole() == string(trust.RoleBuilder) && takesWork(node) {
			t.Builders, t.Slots, t.Busy = t.Builders+1, t.Slots+int64(node.GetSlots()), t.Busy+int64(node.GetBusy())
		}
	}
	return t
}

// takesWork is false for a builder that an operator drains.
func takesWork(builder *wire.NodeStatus) bool { return healthy(builder) && builder.GetState() == "" }

// ofRole puts short names first, so that builder-9 comes before builder-10.
func ofRole(status *wire.ClusterStatus, role trust.Role) []*wire.NodeStatus {
	nodes := slices.DeleteFunc(slices.Clone(status.GetNodes()), func(node *wire.NodeStatus) bool { return node.GetRole() != string(role) })
	slices.SortStableFunc(nodes, func(a, b *wire.NodeStatus) int { return cmp.Compare(len(a.GetName()), len(b.GetName())) })
	return nodes
}

// An excerpt is the start of a list.
type excerpt[Row any] struct {
	Rows []Row
	More int64
}

func first[Row any](limit int, rows []Row) excerpt[Row] {
	shown := min(len(rows), limit)
	return excerpt[Row]{rows[:shown], int64(len(rows) - shown)}
}

type queueView struct {
	excerpt[*wire.UserQueue]
	Totals totals
}

func queue(_ *http.Request, now *health) (queueView, error) {
	queues := slices.SortedStableFunc(slices.Values(now.snapshot.GetQueues()), func(a, b *wire.UserQueue) int { return cmp.Compare(b.GetWaiting(), a.GetWaiting()) })
	return queueView{first(maxQueueRows, queues), total(now.snapshot)}, nil
}

type builderView struct {
	*wire.NodeStatus
	Slots, Busy int64
	Shade       int64 // from 0 for idle to 4 for full
	TakesWork   bool
}

type buildersView struct {
	excerpt[builderView] // the unwell first
	All                  []builderView
	Totals               totals
	Name                 string
}

func builders(r *http.Request, now *health) (buildersView, error) {
	view := buildersView{Totals: total(now.snapshot), Name: r.FormValue("name")}
	var well, unwell []builderView
	for _, node := range ofRole(now.status, trust.RoleBuilder) {
		slots, busy := max(int64(node.GetSlots()), 1), int64(node.GetBusy())
		builder := builderView{node, slots, busy, min((4*busy+slots-1)/slots, 4), takesWork(node)}
		view.All = append(view.All, builder)
		switch {
		case view.Name != "" && view.Name != node.GetName():
		case healthy(node):
			well = append(well, builder)
		default:
			unwell = append(unwell, builder)
		}
	}
	view.excerpt = first(maxBuilderRows, append(unwell, well...))
	return view, nil
}

type cachesView struct {
	Leader             string
	Caches, Schedulers []*wire.NodeStatus
	Whole              bool // every cache node holds all that it should
	Bucket             bool // the nodes are gateways to one
}

// caches needs no leader, since it shows why there is none.
func caches(_ *http.Request, now *health) (cachesView, error) {
	if now.status == nil {
		return cachesView{}, now.err
	}
	view := cachesView{Leader: now.status.GetLeader(), Caches: ofRole(now.status, trust.RoleCache), Schedulers: ofRole(now.status, trust.RoleScheduler)}
	view.Whole = !slices.ContainsFunc(view.Caches, func(node *wire.NodeStatus) bool { return !node.GetSynced() })
	view.Bucket = slices.ContainsFunc(view.Caches, (*wire.NodeStatus).GetBucket)
	return view, nil
}
