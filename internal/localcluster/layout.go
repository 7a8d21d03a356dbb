package localcluster

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/cache/bucket"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

// A layout is a cluster's absolute directory.
type layout string

func (l layout) path(parts ...string) string {
	return filepath.Join(string(l), filepath.Join(parts...))
}

func (l layout) shape() string             { return l.path("local.json") }
func (l layout) definition() string        { return l.path(cluster.AuthorityFile) }
func (l layout) client() string            { return l.path(cluster.ClientFile) }
func (l layout) nodes() string             { return l.path("nodes.json") }
func (l layout) config(name string) string { return cluster.NodeFile(string(l), name) }
func (l layout) log(name string) string    { return l.path("logs", name+".log") }
func (l layout) data(name string) string   { return l.path("data", name) }

// checkNoNodeRuns finds nodes that were started by hand and have outlived their cluster.
func (l layout) checkNoNodeRuns() error {
	entries, err := os.ReadDir(l.data(""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		lock, err := cluster.LockDir(l.data(entry.Name()))
		if errors.Is(err, cluster.ErrDirInUse) {
			return usageErrorf("%s is still running, as 'quarry node %s': stop that process first", entry.Name(), l.config(entry.Name()))
		} else if err != nil {
			return err
		}
		if err := lock.Close(); err != nil {
			return err
		}
	}
	return nil
}

// configure founds the cluster or loads it, reserves its addresses, and writes
// every file that its nodes and clients need.
func (c *Cluster) configure(ctx context.Context, options Options) (*shape, []*cluster.NodeConfig, error) {
	definition, err := c.layout.loadDefinition()
	shape, resumed, shapeErr := loadShape(c.layout.shape(), options, definition)
	if shapeErr != nil {
		return nil, nil, shapeErr
	}
	// Before the directory remembers it, since a mistyped name could not be changed then.
	if shape.Bucket != (cluster.Bucket{}) {
		// One that is past its quota is left to the nodes, which may collect it.
		if err := bucket.Check(ctx, shape.Bucket); err != nil && (!resumed || !errors.Is(err, bucket.ErrUnwritable)) {
			return nil, nil, usageErrorf("bucket: %w", err)
		}
	}
	isNew := errors.Is(err, fs.ErrNotExist)
	switch {
	case isNew:
		definition, err = c.found(shape)
	case err != nil:
		err = UsageError{err}
	case !resumed:
		err = usageErrorf("%s holds the authority of a cluster that 'quarry up' did not make: use another directory", options.Dir)
	default:
		err = errors.Join(c.reserve(definition.Schedulers), c.reserve(definition.Caches))
	}
	if err != nil {
		return nil, nil, err
	}
	if err := c.reserve(shape.Gateways); err != nil {
		return nil, nil, err
	}
	definition.SchedulersSign = true // its key is on their machine in any case
	// The shape goes first, so that no crash leaves a definition that looks foreign.
	if err := cluster.WriteFile(c.layout.shape(), shape); err != nil {
		return nil, nil, err
	}
	if isNew {
		if err := cluster.WriteFile(c.layout.path(cluster.PermitFile), definition.FoundingPermit()); err != nil {
			return nil, nil, err
		}
	}
	if err := cluster.WriteFile(c.layout.definition(), definition); err != nil {
		return nil, nil, err
	}
	if c.client, err = definition.Client(Operator()); err != nil {
		return nil, nil, err
	}
	if err := cluster.WriteFile(c.layout.client(), c.client); err != nil {
		return nil, nil, err
	}
	configs, err := c.writeNodeConfigs(definition, shape, options.Monitored)
	return shape, configs, err
}

// loadDefinition returns the definition, with the newest list of members and all revocations that any node has kept.
func (l layout) loadDefinition() (*cluster.Definition, error) {
	definition, err := cluster.LoadDefinition(l.definition())
	if err != nil {
		return nil, err
	}
	roster := cluster.NewRoster(definition.Members)
	authority := trust.Credential{Authority: definition.Authority.Certificate}.AuthorityID()
	entries, _ := os.ReadDir(l.data("")) // checkNoNodeRuns has reported any error
	for _, entry := range entries {
		roster.Recall(l.data(entry.Name()))
		definition.Revoked, _ = definition.Revoked.Merged(rpc.RecallRevocations(l.data(entry.Name()), authority))
	}
	definition.Members = roster.Members()
	return definition, nil
}

// isRetired reports whether any node has heard that a member was removed.
func (l layout) isRetired(name string) bool {
	definition, err := l.loadDefinition()
	return err == nil && slices.Contains(definition.Retired, name)
}

// writeNodes lists the running nodes, for people and for Prometheus.
func (l layout) writeNodes(nodes []Node, monitored bool) error {
	if err := cluster.WriteFile(l.nodes(), nodes); err != nil || !monitored {
		return err
	}
	return l.writeTargets(nodes)
}

func (c *Cluster) found(shape *shape) (*cluster.Definition, error) {
	members := cluster.NewMembers(slices.Repeat([]string{""}, shape.Schedulers), slices.Repeat([]string{""}, shape.Caches))
	if err := errors.Join(c.reserve(members.Schedulers), c.reserve(members.Caches)); err != nil {
		return nil, err
	}
	dealZones(members, shape.Zones)
	return cluster.NewDefinition(members)
}

// reserve keeps each member's address if it is free, and otherwise gives it another.
func (c *Cluster) reserve(members []cluster.Member) error {
	for i := range members {
		reservation, err := cluster.Reserve(members[i].Address)
		if err != nil {
			return err
		}
		c.reservations = append(c.reservations, reservation)
		members[i].Address = reservation.Address()
	}
	return nil
}

var canGuard = sync.OnceValue(func() bool { return sandbox.CanGuard() == nil })

func (c *Cluster) writeNodeConfigs(definition *cluster.Definition, shape *shape, monitored bool) ([]*cluster.NodeConfig, error) {
	l := c.layout
	for _, dir := range []string{"config", "logs", "data"} {
		if err := os.MkdirAll(l.path(dir), 0o700); err != nil {
			return nil, err
		}
	}
	nodes := definition.Nodes(shape.Builders)
	firstGateway := len(nodes)
	for _, gateway := range shape.Gateways {
		nodes = append(nodes, trust.Identity{Name: gateway.Name, Role: trust.RoleGateway})
	}
	configs := make([]*cluster.NodeConfig, len(nodes))
	var group errgroup.Group
	group.SetLimit(32)
	monitors := make([]string, len(nodes))
	if monitored {
		if err := c.reserveMonitors(monitors); err != nil {
			return nil, err
		}
	}
	for i, node := range nodes {
		group.Go(func() error {
			config, err := definition.Node(node)
			if err != nil {
				return err
			}
			config.Dir, config.Monitor = l.data(node.Name), monitors[i]
			if node.Role == trust.RoleScheduler {
				shape.configureScheduler(config)
			}
			if node.Role == trust.RoleCache {
				config.Bucket = shape.Bucket
			}
			if node.Role == trust.RoleBuilder {
				config.Slots, config.CacheBytes = shape.builderSlots(), shape.builderCacheBytes()
				config.Unguarded, config.MemoryBytes = !canGuard(), shape.Memory
				config.Zone = cluster.ZoneInTurn(cluster.NumberedZones(shape.Zones), i-(firstGateway-shape.Builders))
			}
			if node.Role == trust.RoleGateway {
				config.ServeAt(shape.Gateways[i-firstGateway].Address)
				config.Zone = cluster.ZoneInTurn(cluster.NumberedZones(shape.Zones), i-firstGateway)
			}
			configs[i] = config
			return cluster.WriteFile(l.config(node.Name), config)
		})
	}
	return configs, group.Wait()
}

func (s *shape) configureScheduler(config *cluster.NodeConfig) {
	config.MaxBuilds, config.Retention = s.MaxBuilds, s.Retention
	config.Cells = s.Cells
	config.AuditShare, config.RepairAfter = s.AuditShare, s.RepairAfter
}

// Operator returns the admin who is named after the user of this process.
func Operator() trust.Identity {
	if current, err := user.Current(); err == nil {
		if identity := (trust.Identity{Name: current.Username, Role: trust.RoleAdmin}); identity.Validate() == nil {
			return identity
		}
	}
	// Containers often run under a number that has no name.
	return trust.Identity{Name: "uid-" + strconv.Itoa(os.Getuid()), Role: trust.RoleAdmin}
}

// Holds reports whether dir is the directory of a local cluster.
func Holds(dir string) bool {
	_, err := os.Stat(layout(dir).shape())
	return err == nil
}
