package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"runtime"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// The size of a new cluster, and its limits.
const (
	DefaultSchedulers = 3
	DefaultCaches     = 3
	DefaultBuilders   = 4

	MaxSchedulers = 9
	MaxNonVoters  = 32
	MaxCaches     = 64
	MaxBuilders   = 4096
	MaxGateways   = 64
	MaxZones      = 64
)

// None, as Options.Builders, Gateways, NonVoters or MaxBuilds, asks for no such nodes or no limit.
const None = -1

// Options describe a cluster. A number that is 0 keeps the value with which the
// directory last ran, or takes the default in a new one.
type Options struct {
	Dir string
	// Schedulers and Caches must match the members of a cluster that exists.
	Schedulers, Caches int
	Builders, Gateways int
	// NonVoters are more schedulers, without a vote. A cluster that exists can only gain some here.
	NonVoters int
	// Zones is into how many zones each role's nodes are dealt, also those of a cluster that exists.
	Zones int
	// Slots is for each builder. By default they share the cores, with at least 2 each.
	Slots     int
	MaxBuilds int
	// BuilderMemory is what each builder's steps may use together.
	BuilderMemory int64
	// Monitored gives each node an address for its metrics and health endpoints.
	Monitored bool
	Retention cluster.Retention
	// RepairAfter is the schedulers' setting.
	RepairAfter cluster.RepairDelay
	// AuditShare is the schedulers' setting. Nil keeps the last.
	AuditShare *float64
	// Cells fixes their number, or with 0 lets it follow the farm's size. Nil keeps what the cluster has.
	Cells *int
	// FetchFrom has the prefixes below which fetch steps may download. Nil keeps those that the cluster has.
	FetchFrom []string
	// Bucket holds the cache, if set. A field that is empty keeps its last value.
	Bucket cluster.Bucket
	// Restore is a backup from which to found the cluster, which must be new.
	Restore string
	// Unattended makes a start fail that would wait for an operator.
	Unattended bool
	// Program is the quarry executable, by default the running one.
	Program string
	// Log is told of nodes that are slow to start or have died. It may be nil.
	Log *slog.Logger
}

// A UsageError is a request that does not suit the limits or the directory.
type UsageError struct{ error }

func usageErrorf(format string, args ...any) error { return UsageError{fmt.Errorf(format, args...)} }

func (e UsageError) Unwrap() error { return e.error }

// shape is what a directory remembers of its options.
type shape struct {
	Version     int                 `json:"version"`
	Schedulers  int                 `json:"schedulers"`
	Caches      int                 `json:"caches"`
	Builders    int                 `json:"builders"`
	Gateways    []cluster.Member    `json:"gateways,omitempty"`
	Zones       int                 `json:"zones,omitempty"`
	Slots       int                 `json:"slots,omitempty"`
	MaxBuilds   int                 `json:"max_builds,omitempty"`
	Retention   cluster.Retention   `json:"retention,omitempty"`
	RepairAfter cluster.RepairDelay `json:"repair_after,omitempty"`
	AuditShare  float64             `json:"audit_share,omitempty"`
	Bucket      cluster.Bucket      `json:"bucket,omitzero"`
	Cells       int                 `json:"cells,omitempty"`
	Memory      int64               `json:"builder_memory,omitempty"`
}

func (o Options) validate() error {
	if o.Dir == "" {
		return usageErrorf("a cluster needs a directory")
	}
	if _, err := o.Retention.Duration(); err != nil {
		return usageErrorf("retention: %w", err)
	}
	if _, err := o.RepairAfter.Duration(); err != nil {
		return usageErrorf("repair-after: %w", err)
	}
	if o.BuilderMemory != 0 && o.BuilderMemory < cluster.MinBuilderMemory {
		return usageErrorf("a builder needs at least %d MiB for its steps", cluster.MinBuilderMemory>>20)
	}
	if share := o.AuditShare; share != nil && (*share < 0 || *share > 1 || math.IsNaN(*share)) {
		return usageErrorf("the audit share must be between 0 and 1, not %v", *share)
	}
	for _, count := range []struct {
		what            string
		value, low, top int
	}{
		{"schedulers", o.Schedulers, 0, MaxSchedulers},
		{"non-voters", o.NonVoters, None, MaxNonVoters},
		{"caches", o.Caches, 0, MaxCaches},
		{"builders", o.Builders, None, MaxBuilders},
		{"gateways", o.Gateways, None, MaxGateways},
		{"zones", o.Zones, 0, MaxZones},
		{"slots", o.Slots, 0, cluster.MaxSlots},
	} {
		if count.value < count.low || count.value > count.top {
			return usageErrorf("cannot have %d %s: the limit is %d", count.value, count.what, count.top)
		}
	}
	return nil
}

// loadShape applies the options to the shape that is stored at path, if there is one.
func loadShape(path string, options Options, definition *cluster.Definition) (s *shape, resumed bool, err error) {
	s, err = cluster.ReadFile[shape](path)
	switch resumed = err == nil; {
	case errors.Is(err, fs.ErrNotExist):
		s = &shape{
			Version:    cluster.Version,
			Schedulers: cmp.Or(options.Schedulers, DefaultSchedulers),
			Caches:     cmp.Or(options.Caches, DefaultCaches),
			Builders:   DefaultBuilders,
		}
	case err != nil:
		return nil, false, UsageError{err}
	case definition != nil:
		extra := nonVoters(definition.Members)
		if options.NonVoters != 0 && max(options.NonVoters, 0) < extra {
			return nil, false, usageErrorf("%s holds a cluster with %d schedulers that do not vote: "+
				"see 'quarry cluster remove-scheduler'", options.Dir, extra)
		}
		// Release 0.9 counted those among the schedulers.
		if s.Schedulers, s.Caches = len(definition.Schedulers), len(definition.Caches); options.Schedulers != s.Schedulers {
			s.Schedulers -= extra
		}
	}
	if cmp.Or(options.Schedulers, s.Schedulers) != s.Schedulers || cmp.Or(options.Caches, s.Caches) != s.Caches {
		return nil, false, usageErrorf("%s holds a cluster of %d schedulers and %d caches, and these numbers cannot change here: "+
			"leave them out to resume it, and see 'quarry cluster --help'", options.Dir, s.Schedulers, s.Caches)
	}
	s.Builders = max(cmp.Or(options.Builders, s.Builders), 0)
	s.setGateways(max(cmp.Or(options.Gateways, len(s.Gateways)), 0))
	s.Zones, s.RepairAfter = cmp.Or(options.Zones, s.Zones), cmp.Or(options.RepairAfter, s.RepairAfter)
	s.MaxBuilds = max(cmp.Or(options.MaxBuilds, s.MaxBuilds), 0)
	s.Slots, s.Retention = cmp.Or(options.Slots, s.Slots), cmp.Or(options.Retention, s.Retention)
	s.Memory = cmp.Or(options.BuilderMemory, s.Memory)
	s.AuditShare, s.Cells = *cmp.Or(options.AuditShare, &s.AuditShare), *cmp.Or(options.Cells, &s.Cells)
	if err := s.adoptBucket(options.Bucket, resumed); err != nil {
		return nil, false, usageErrorf("bucket: %w", err)
	}
	return s, resumed, nil
}

func (s *shape) setGateways(count int) {
	for len(s.Gateways) < count {
		s.Gateways = append(s.Gateways, cluster.Member{Name: cluster.NodeName(trust.RoleGateway, len(s.Gateways))})
	}
	s.Gateways = s.Gateways[:count]
}

// adoptBucket lets the way to a bucket change, but not where the blobs are.
func (s *shape) adoptBucket(given cluster.Bucket, resumed bool) error {
	if given == (cluster.Bucket{}) {
		return nil
	}
	last := s.Bucket
	s.Bucket = cluster.Bucket{
		URL: cmp.Or(given.URL, last.URL), Region: cmp.Or(given.Region, last.Region),
		CredentialsFile: cmp.Or(given.CredentialsFile, last.CredentialsFile),
	}
	place, err := s.Bucket.Place()
	if was, _ := last.Place(); err == nil && resumed && !place.Continues(was) {
		return fmt.Errorf("this cluster keeps its blobs in %s, and they cannot move: use another directory", cmp.Or(was.Path(), "its own directory"))
	}
	return err
}

// share divides something of the machine's among the builders.
func (s *shape) share(total, least int) int { return max(total/max(s.Builders, 1), least) }

func (s *shape) builderSlots() int { return cmp.Or(s.Slots, s.share(runtime.GOMAXPROCS(0), 2)) }

func (s *shape) builderCacheBytes() int64 {
	const diskGiB = 32
	return min(int64(s.share(diskGiB, 1))<<30, cluster.DefaultCacheBytes)
}

// builderThreads lets a busy builder use more than its share of the cores, while a
// thousand builders do not each start a thread and a heap cache for every core.
func (s *shape) builderThreads() int {
	cores := runtime.GOMAXPROCS(0)
	return min(s.share(2*cores, 2), cores)
}
