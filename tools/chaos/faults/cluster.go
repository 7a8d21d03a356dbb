package faults

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/tools/chaos/network"
	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// Cluster is a running cluster, on loopback or in a private network.
type Cluster struct {
	Nodes    []*Node       // the present members, and the builders
	Operator record.Site   // no fault strikes its links
	Users    []record.Site // where the load comes from
	Bucket   *Bucket       // if the cache is in one

	slots int // of all builders

	up *exec.Cmd // on loopback

	program, dir string
	next         string      // the program of the next release, if there is one
	behind       atomic.Bool // until the cluster has taken that release's protocol
	network      *network.Network
	userHosts    []*network.Host
	removed      []*Node                   // former members, which may still run
	named        map[string]int            // how many nodes of each role there have been
	settings     map[string]map[string]any // for the files of each role
}

// Up starts a cluster on loopback in dir, with quarry up.
func Up(program, dir string, shape Shape) (*Cluster, error) {
	flags := []string{
		fmt.Sprint("--schedulers=", shape.Schedulers), fmt.Sprint("--caches=", shape.Caches),
		fmt.Sprint("--builders=", shape.Builders), fmt.Sprint("--slots=", shape.Slots),
	}
	if shape.Retention > 0 {
		flags = append(flags, fmt.Sprint("--retention=", shape.Retention))
	}
	if shape.Zones > 0 {
		flags = append(flags, fmt.Sprint("--zones=", shape.Zones))
	}
	if shape.Gateways > 0 {
		flags = append(flags, fmt.Sprint("--gateways=", shape.Gateways))
	}
	site := record.Site{Config: filepath.Join(dir, "client.json")}
	c := &Cluster{Operator: site, Users: []record.Site{site}, slots: shape.Builders * shape.Slots}
	c.up = exec.Command(program, append([]string{"up", "--dir", dir}, flags...)...)
	c.up.SysProcAttr = detached(nil)
	c.up.Stderr = os.Stderr
	stdout, err := c.up.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := c.up.Start(); err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(stdout); !strings.HasPrefix(lines.Text(), "ready"); {
		if !lines.Scan() {
			c.Stop()
			return nil, errors.New("quarry up ended before it was ready")
		}
	}
	if err := c.adopt(filepath.Join(dir, "nodes.json")); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) adopt(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var nodes []*Node
	if err := json.Unmarshal(text, &nodes); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, n := range nodes {
		if n.pidfd, err = unix.PidfdOpen(n.PID, 0); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
		if n.Role == gateway {
			n.Zone = "" // its users know no other, so it does not stay down with a zone
		}
		n.alive.Store(true)
		c.Nodes = append(c.Nodes, n)
	}
	return nil
}

// Stop ends every node, and quarry up or the network.
func (c *Cluster) Stop() {
	for _, n := range slices.Concat(c.Nodes, c.removed) {
		n.kill()
		_ = unix.Close(n.pidfd)
	}
	if c.Bucket != nil {
		c.Bucket.stop()
	}
	if c.network != nil {
		c.network.Close()
		return
	}
	_ = c.up.Process.Signal(syscall.SIGTERM)
	_ = c.up.Wait() // its nodes were killed, so its exit code says nothing
}

// Gateways returns their addresses.
func (c *Cluster) Gateways() (addresses []string) {
	for _, n := range c.withRole(gateway) {
		addresses = append(addresses, n.address())
	}
	return addresses
}

func (c *Cluster) withRole(role string) (nodes []*Node) {
	for _, n := range c.Nodes {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
