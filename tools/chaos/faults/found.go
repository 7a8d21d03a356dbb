package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/tools/chaos/network"
	"github.com/quarrylabs/quarry/tools/chaos/record"
)

const (
	port      = "7400"
	userSites = 3
)

// Shape is the size of a new cluster, and its settings. A zero time is the default.
type Shape struct {
	Schedulers, Caches, Builders, Slots int
	Zones, Gateways                     int
	Retention                           time.Duration
	Lifetime                            time.Duration // of credentials
	SeaweedFS                           string        // its program, if the cache is in a bucket
}

// Found starts a cluster in dir, in a private network with a host for each node, the operator and each group of users.
// Each has a file of its own, as it would on its own machine.
func Found(program, dir string, shape Shape) (*Cluster, error) {
	net, err := network.New()
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		program: program, dir: dir, network: net, slots: shape.Builders * shape.Slots,
		named: map[string]int{}, settings: map[string]map[string]any{},
	}
	if shape.Retention > 0 {
		c.settings[scheduler] = map[string]any{"retention": shape.Retention.String()}
	}
	if err := c.found(shape); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) found(shape Shape) error {
	for _, folder := range []string{"config", "data", "logs"} {
		if err := os.MkdirAll(filepath.Join(c.dir, folder), 0o700); err != nil {
			return err
		}
	}
	args := []string{"cluster", "init", "--dir", c.farm(), fmt.Sprint("--builders=", shape.Builders)}
	if shape.Lifetime > 0 {
		args = append(args, fmt.Sprint("--lifetime=", shape.Lifetime))
	}
	if shape.Zones > 0 {
		args = append(args, fmt.Sprint("--zones=", shape.Zones))
	}
	for i, role := range []string{scheduler, cache, builder} {
		var addresses []string
		for turn := range []int{shape.Schedulers, shape.Caches, shape.Builders}[i] {
			n, err := c.newNode(role)
			if err != nil {
				return err
			}
			if shape.Zones > 0 {
				n.Zone = fmt.Sprint("zone-", turn%shape.Zones+1)
			}
			c.Nodes, addresses = append(c.Nodes, n), append(addresses, n.address())
		}
		if role != builder {
			args = append(args, "--"+role+"s="+strings.Join(addresses, ","))
		}
	}
	if out, err := exec.Command(c.program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("quarry cluster init: %w: %s", err, out)
	}
	for _, n := range c.withRole(builder) {
		settings := map[string]any{"slots": shape.Slots, "cache_bytes": 256 << 20, "unguarded": sandbox.CanGuard() != nil}
		if err := configure(c.issued(n), settings); err != nil {
			return err
		}
	}
	if shape.SeaweedFS != "" {
		bucket, err := c.startBucket(shape.SeaweedFS)
		if err != nil {
			return err
		}
		c.settings[cache] = map[string]any{"bucket": bucket}
	}
	for range shape.Gateways {
		n, err := c.newNode(gateway)
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, n)
		add := exec.Command(c.program, "cluster", "add-gateway", "--dir", c.farm(), n.Name, n.address())
		if out, err := add.CombinedOutput(); err != nil {
			return fmt.Errorf("quarry cluster add-gateway: %w: %s", err, out)
		}
	}
	for _, n := range c.Nodes {
		if err := c.install(n); err != nil {
			return err
		}
	}
	return c.seatClients()
}

func (c *Cluster) seatClients() error {
	host, err := c.network.Add("operator")
	if err != nil {
		return err
	}
	c.Operator = siteOn(host, filepath.Join(c.farm(), "client.json"))
	for i := range userSites {
		name := fmt.Sprint("users-", i+1)
		host, err := c.network.Add(name)
		if err := errors.Join(err, copyFile(c.Operator.Config, c.file(name))); err != nil {
			return err
		}
		c.Users = append(c.Users, siteOn(host, c.file(name)))
		c.userHosts = append(c.userHosts, host)
	}
	return nil
}

func siteOn(host *network.Host, config string) record.Site {
	return record.Site{Name: host.Name, Config: config, Enter: host.Enter(), Dial: host.Dial}
}

// newNode makes the host of the next node of a role. The node has no file yet.
func (c *Cluster) newNode(role string) (*Node, error) {
	c.named[role]++
	name := fmt.Sprint(role, "-", c.named[role])
	host, err := c.network.Add(name)
	dir := filepath.Join(c.dir, "data", name)
	return &Node{
		Name: name, Role: role, Dir: dir, Log: filepath.Join(c.dir, "logs", name+".log"),
		Argv: []string{c.program, "node", "--dir", dir, c.file(name)}, host: host, pidfd: -1,
		Listen: []string{host.IP + ":" + port},
	}, err
}

// install gives a node a copy of the file that the cluster issued for it, and starts it.
func (c *Cluster) install(n *Node) error {
	err := errors.Join(copyFile(c.issued(n), c.file(n.Name)), empty(n.Dir))
	if settings := c.settings[n.Role]; err == nil && settings != nil {
		err = configure(c.file(n.Name), settings)
	}
	if err != nil {
		return err
	}
	return n.start()
}

// farm is the directory of the cluster commands.
func (c *Cluster) farm() string { return filepath.Join(c.dir, "farm") }

func (c *Cluster) issued(n *Node) string { return filepath.Join(c.farm(), "config", n.Name+".json") }

// file is the configuration with which a host runs.
func (c *Cluster) file(host string) string { return filepath.Join(c.dir, "config", host+".json") }

func (n *Node) address() string { return n.Listen[0] }

func copyFile(from, to string) error {
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, text, 0o600)
}
