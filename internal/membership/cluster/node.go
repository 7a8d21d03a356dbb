package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// Defaults and limits of a node's settings.
const (
	DefaultPlatform   = "default"
	DefaultCacheBytes = 10 << 30
	MaxSlots          = 4096
	MaxStepProcesses  = 1 << 20
	LeaseKeySize      = 32
	MinMemoryBytes    = 256 << 20
	MinBuilderMemory  = 16 << 20

	maxTraceCacheBytes = 1 << 44
)

// A NodeConfig is all that a node needs in order to start.
type NodeConfig struct {
	Version int        `json:"version"`
	Name    string     `json:"name"`
	Role    trust.Role `json:"role"`
	// Zone is where the node stands. It reads from that zone's cache nodes first. A member's is the one in the list.
	// With three, the cluster bears the loss of a whole one. Unset, since only an operator knows which machines fail
	// together. Set it wherever they stand in three racks or zones. See journal/zones.md.
	Zone string `json:"zone,omitempty"`
	// Listen is the address to bind. Builders have none.
	Listen string `json:"listen,omitempty"`
	// Address is where users reach a gateway, perhaps through a load balancer. Its certificate names that host.
	Address string `json:"address,omitempty"`
	// SiteListen is an address at which a gateway serves those whose SiteCache it is.
	SiteListen string    `json:"site_listen,omitempty"`
	SiteCache  SiteCache `json:"site_cache,omitzero"`
	// Dir holds the node's data. It may be empty or absent.
	Dir string `json:"dir"`
	// Pprof is a loopback address at which to serve Go's profiles, if set.
	// They show where a node's time and memory go. Off, since every local user can read them. Set it while looking
	// into a slow node. Unmeasured; no journal entry.
	Pprof string `json:"pprof,omitempty"`
	// Monitor is an address at which to serve metrics and health endpoints, if set.
	// Alerts need them. Off, since they take a port and ask for no credential. Set it on every node of a cluster that
	// people rely on. The gain is unmeasured; see journal/watching.md.
	Monitor string `json:"monitor,omitempty"`
	// LogFormat is "json", or else empty or "text".
	LogFormat string `json:"log_format,omitempty"`

	// MaxBuilds makes a scheduler refuse builds while so many are unfinished, unless it is 0.
	// It keeps a queue short. Off, since admission already refuses by measured load, and at 20,000 builds. Set it
	// where an early refusal is better than a long wait. The gain is unmeasured; see journal/evaluation-shares.md.
	MaxBuilds int `json:"max_builds,omitempty"`
	// Cells fixes their number when the farm is first divided. After that, only 'quarry cluster cells' changes it.
	// With 0 it follows the farm's size, which is meant to need no tuning. See journal/cells.md.
	Cells int `json:"cells,omitempty"`
	// MemoryBytes bounds a scheduler's heap, or a builder's steps together. With 0 it follows from the machine.
	MemoryBytes int64 `json:"memory_bytes,omitempty"`
	// TraceCacheBytes is more memory for a scheduler's trace, beyond MemoryBytes. At 3 bytes an entry, a miss reads a
	// hundredth as much. Off, since the default suffices for 900 million entries. See journal/years-of-trace.md.
	TraceCacheBytes int64 `json:"trace_cache_bytes,omitempty"`
	// Retention counts while this scheduler leads. Without it, the last leader's does.
	Retention Retention `json:"retention,omitempty"`
	// BatchRetention is how long a batch build that names no time is kept, while this scheduler leads. It frees the
	// room of CI's intermediate files sooner. Off, since their logs go too. Set it when the cache runs short. A day in
	// place of a week holds about a third of the bytes; see journal/short-retention.md.
	BatchRetention Retention `json:"batch_retention,omitempty"`
	// RepairAfter is how long a cache node is dead before others take over its share, while this scheduler leads.
	RepairAfter RepairDelay `json:"repair_after,omitempty"`
	// NoBuilderAfter is how long a step waits for a builder that could run it, while this scheduler leads.
	NoBuilderAfter BuilderWait `json:"no_builder_after,omitempty"`
	// AuditShare is the part of the hits, from 0 to 1, that a scheduler has rerun on spare slots.
	// Audits find wrong entries, whose steps would never run again. Off, since each costs a run, and a conflict helps
	// only if someone reads it. Set it, say to 0.01, where builders have idle time and conflicts are watched. The gain
	// is unmeasured; see journal/quarantine.md.
	AuditShare float64 `json:"audit_share,omitempty"`
	// LeaseKey is the schedulers' shared secret, with which each can check another's leases.
	LeaseKey []byte `json:"lease_key,omitempty"`
	// Permit has no effect. The files of an earlier release have one.
	Permit Permit `json:"permit,omitempty"`

	// Bucket is where a cache node keeps blobs, if not on its disk. It is the same on all.
	// It leaves no cache disks to look after. Off, since a cold build took 1.7 times as long on one, and a warm storm
	// 3.2 times. Set it where the upkeep matters more than speed. See journal/s3.md.
	Bucket Bucket `json:"bucket,omitzero"`

	// Slots is how many steps of one CPU a builder runs at once.
	Slots int `json:"slots,omitempty"`
	// Platform is the builder's pool.
	Platform string `json:"platform,omitempty"`
	// CacheBytes bounds the content that a builder keeps between steps.
	CacheBytes int64 `json:"cache_bytes,omitempty"`
	// TermGrace is how long a builder goes on with its steps after SIGTERM.
	TermGrace Grace `json:"term_grace,omitempty"`
	// These bound each of a builder's steps. With 0, the sandbox chooses.
	StepMemoryBytes int64 `json:"step_memory_bytes,omitempty"`
	StepDiskBytes   int64 `json:"step_disk_bytes,omitempty"`
	StepProcesses   int   `json:"step_processes,omitempty"`
	// Unguarded makes a builder run steps as its own user, which takes no privilege.
	// Off, since such a builder can miss a kill or a pause from outside. Set it where root cannot be had. Its results
	// serve only its like. See journal/running-steps.md.
	Unguarded bool `json:"unguarded,omitempty"`
	// OwnsCgroup says that the builder's cgroup is delegated to it, so that the kernel can bound each step.
	// Off, since a builder must not divide a cgroup that another program manages. Set it under systemd's Delegate=yes,
	// as the shipped unit does. See journal/cgroups-for-steps.md.
	OwnsCgroup bool `json:"owns_cgroup,omitempty"`
	// Mirrors has a builder's credentials for the servers from which it fetches.
	Mirrors []Mirror `json:"mirrors,omitempty"`

	Members
	Credential trust.Credential `json:"credential"`
	// Authority lets a scheduler issue tokens and renew credentials.
	Authority *trust.Authority `json:"authority,omitempty"`

	path string // of the file, if it was loaded from one
}

// LoadNodeConfig reads and checks a node's file, and fills in the defaults.
// A relative dir is relative to the file.
func LoadNodeConfig(path string) (*NodeConfig, error) {
	config, err := ReadFile[NodeConfig](path)
	if err != nil {
		return nil, err
	}
	config.path = path
	if config.Role == trust.RoleBuilder {
		config.applyBuilderDefaults()
	}
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !filepath.IsAbs(config.Dir) {
		if config.Dir, err = filepath.Abs(filepath.Join(filepath.Dir(path), config.Dir)); err != nil {
			return nil, err
		}
	}
	return config, nil
}

func (c *NodeConfig) applyBuilderDefaults() {
	if c.Slots == 0 {
		c.Slots = runtime.GOMAXPROCS(0) // which heeds a cgroup's quota
	}
	if c.Platform == "" {
		c.Platform = DefaultPlatform
	}
	if c.CacheBytes == 0 {
		c.CacheBytes = DefaultCacheBytes
	}
}

// Validate returns an error that names the first bad setting.
func (c *NodeConfig) Validate() error {
	if !c.Role.IsNode() {
		return badSetting("role", fmt.Errorf("%q is not scheduler, cache, builder or gateway", c.Role))
	}
	if err := c.validate(); err != nil {
		return err
	}
	if err := c.Credential.Validate(); err != nil {
		return badSetting("credential", err)
	}
	if holder, node := c.Credential.Identity(), (trust.Identity{Name: c.Name, Role: c.Role}); holder != node {
		return badSetting("credential", fmt.Errorf(`it was issued to %s, but "role" and "name" say %s`, holder, node))
	}
	if err := c.validateAuthority(); err != nil {
		return badSetting("authority", err)
	}
	if c.Role.Serves() {
		if !slices.ContainsFunc(c.Of(c.Role), func(m Member) bool { return m.Name == c.Name }) {
			return badSetting("name", fmt.Errorf("%q is not among the %ss", c.Name, c.Role))
		}
		if err := validateAddress(c.Listen); err != nil {
			return badSetting("listen", err)
		}
	}
	if err := cmp.Or(c.validateGateway(), c.validateSite()); err != nil {
		return err
	}
	if err := c.validateZone(); err != nil {
		return badSetting("zone", err)
	}
	if err := c.validateBucket(); err != nil {
		return BadBucket(err)
	}
	if _, err := c.Retention.Duration(); err != nil {
		return badSetting("retention", err)
	}
	if _, err := c.BatchRetention.Duration(); err != nil {
		return badSetting("batch_retention", err)
	}
	if _, err := c.RepairAfter.Duration(); err != nil {
		return badSetting("repair_after", err)
	}
	if _, err := c.TermGrace.Duration(); err != nil {
		return badSetting("term_grace", err)
	}
	if err := c.validateMirrors(); err != nil {
		return badSetting("mirrors", err)
	}
	if err := CheckCells(c.Cells); err != nil {
		return badSetting("cells", err)
	}
	if _, err := c.NoBuilderAfter.Duration(); err != nil {
		return badSetting("no_builder_after", err)
	}
	switch {
	case c.NoBuilderAfter != "" && c.Role != trust.RoleScheduler:
		return badSetting("no_builder_after", errors.New("it has an effect only in the schedulers' files"))
	case c.TermGrace != "" && c.Role != trust.RoleBuilder:
		return badSetting("term_grace", errors.New("it has an effect only in the builders' files"))
	case c.Role == trust.RoleBuilder && c.Listen != "":
		return badSetting("listen", errors.New("a builder accepts no connections"))
	case c.Dir == "":
		return badSetting("dir", errors.New("it is missing"))
	case c.Pprof != "" && !isLoopback(c.Pprof):
		return badSetting("pprof", fmt.Errorf("%q is not a loopback address such as 127.0.0.1:6060, and profiles need no credential", c.Pprof))
	case c.Monitor != "" && validateAddress(c.Monitor) != nil:
		return badSetting("monitor", validateAddress(c.Monitor))
	case !slices.Contains([]string{"", "text", "json"}, c.LogFormat):
		return badSetting("log_format", fmt.Errorf("%q is not text or json", c.LogFormat))
	case c.Retention != "" && c.Role != trust.RoleScheduler:
		return badSetting("retention", errors.New("it has an effect only in the schedulers' files"))
	case c.BatchRetention != "" && c.Role != trust.RoleScheduler:
		return badSetting("batch_retention", errors.New("it has an effect only in the schedulers' files"))
	case c.RepairAfter != "" && c.Role != trust.RoleScheduler:
		return badSetting("repair_after", errors.New("it has an effect only in the schedulers' files"))
	case c.AuditShare < 0 || c.AuditShare > 1:
		return badSetting("audit_share", fmt.Errorf("%v is not between 0 and 1", c.AuditShare))
	case c.TraceCacheBytes != 0 && c.Role != trust.RoleScheduler:
		return badSetting("trace_cache_bytes", errors.New("it has an effect only in the schedulers' files"))
	case c.TraceCacheBytes < 0 || c.TraceCacheBytes > maxTraceCacheBytes:
		return badSetting("trace_cache_bytes", fmt.Errorf("it is not between 0 and %d", int64(maxTraceCacheBytes)))
	case c.MaxBuilds < 0:
		return badSetting("max_builds", errors.New("it is negative"))
	case c.MemoryBytes != 0 && c.MemoryBytes < leastMemory(c.Role):
		return badSetting("memory_bytes", fmt.Errorf("a %s needs at least %d", c.Role, leastMemory(c.Role)))
	case c.Role == trust.RoleScheduler && len(c.LeaseKey) != LeaseKeySize:
		return badSetting("lease_key", fmt.Errorf("it must be %d bytes in base64, the same on every scheduler", LeaseKeySize))
	case c.Slots < 0 || c.Slots > MaxSlots:
		return badSetting("slots", fmt.Errorf("%d is not between 1 and %d", c.Slots, MaxSlots))
	case c.StepMemoryBytes < 0:
		return badSetting("step_memory_bytes", errors.New("it is negative"))
	case c.StepDiskBytes < 0:
		return badSetting("step_disk_bytes", errors.New("it is negative"))
	case c.StepProcesses < 0 || c.StepProcesses > MaxStepProcesses:
		return badSetting("step_processes", fmt.Errorf("%d is not between 1 and %d", c.StepProcesses, MaxStepProcesses))
	case c.CacheBytes < 0:
		return badSetting("cache_bytes", errors.New("it is negative"))
	}
	return nil
}

func leastMemory(role trust.Role) int64 {
	if role == trust.RoleBuilder {
		return MinBuilderMemory
	}
	return MinMemoryBytes
}

func (c *NodeConfig) validateZone() error {
	if self := c.Find(c.Role, c.Name); self != nil && c.Zone != "" && c.Zone != self.Zone {
		return fmt.Errorf("the cluster keeps its members' zones, and does not have %s in %q: "+
			"take the setting out, and run 'quarry cluster set-zone %[2]s %[1]s'", c.Name, c.Zone)
	}
	return ValidateZone(c.Zone)
}

// SetMembers replaces the file's list, and a member's zone with it.
func (c *NodeConfig) SetMembers(members Members) {
	c.Members = members
	if self := members.Find(c.Role, c.Name); self != nil {
		c.Zone = self.Zone
	}
}

func (c *NodeConfig) validateAuthority() error {
	switch {
	case c.Authority == nil:
		return nil
	case c.Role != trust.RoleScheduler:
		return errors.New("only a scheduler may hold it")
	case c.Authority.Certificate != c.Credential.Authority:
		return errors.New("it is not the one that issued the credential")
	}
	return c.Authority.Validate()
}

func isLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}
