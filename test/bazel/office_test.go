package bazel

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

// restartWith changes one setting of a node.
func restartWith(t *testing.T, c *harness.Cluster, node *harness.Node, setting string, value any) {
	t.Helper()
	node.Kill(t)
	files, path := c.Workspace(t), "config/"+node.Name+".json"
	files.Dir = c.Dir
	var settings map[string]any
	decoder := json.NewDecoder(strings.NewReader(files.Read(path)))
	decoder.UseNumber()
	harness.Check(t, decoder.Decode(&settings))
	settings[setting] = value
	text, err := json.Marshal(settings)
	harness.Check(t, err)
	files.Write(path, string(text))
	node.Restart(t)
}

func awaitListener(t *testing.T, address string) {
	t.Helper()
	harness.Await(t, "a listener", func() bool {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		return err == nil && conn.Close() == nil
	})
}

func TestAGatewayReadsThroughItsOwnSiteCache(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1", "--gateways", "2")
	gateway, spare := c.Role("gateway")[0], c.Role("gateway")[1]
	spare.Kill(t) // for its port
	restartWith(t, c, gateway, "site_listen", spare.Listen[0])
	awaitListener(t, spare.Listen[0])
	s, text := open(t, c), strings.Repeat(rand.Text(), 10_000)
	digest := s.put(text)
	s.get(digest)
	c.Role("cache")[0].Kill(t)
	equal(t, "the second read is right", s.get(digest) == text, true)
}

// An admin whose clock is right has issued the scheduler's credential, which is 8 days ahead of the scheduler's clock.
func TestASchedulerWhoseClockIsBehindDatesAGatewayByWhatIsProven(t *testing.T) {
	t.Parallel()
	checkCertifiedOn(t, trust.DatedAt(time.Now().Add(eightDays)))
}

func TestAGatewayServesWhileEverySchedulersClockIsBehind(t *testing.T) {
	t.Parallel()
	testkit.KnownLimit(t, "gateway-under-slow-clocks", "certificate is good: got false")
	checkCertifiedOn(t, trust.Dates{Issued: time.Now().Add(eightDays), Passed: time.Now()})
}

const eightDays = 8 * 24 * time.Hour

// checkCertifiedOn gives the only scheduler a credential of those dates, and takes the day of its issue for today.
func checkCertifiedOn(t *testing.T, dates trust.Dates) {
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1")
	files, scheduler, gateway := c.Workspace(t), c.Role("scheduler")[0], c.Role("gateway")[0]
	files.Dir = c.Dir
	var founded cluster.Definition
	harness.Check(t, json.Unmarshal([]byte(files.Read(cluster.AuthorityFile)), &founded))
	authority := &founded.Authority
	key := trust.NewKey()
	grant := trust.Grant{Identity: trust.Identity{Name: scheduler.Name, Role: trust.RoleScheduler}}
	certificate, err := authority.Sign(grant, key.Public(), dates)
	harness.Check(t, err)
	gateway.Kill(t)
	restartWith(t, c, scheduler, "credential", key.Credential(authority.Certificate, certificate))
	gateway.Restart(t)
	awaitListener(t, gateway.Listen[0])
	var expires time.Time
	look := func(state tls.ConnectionState) error {
		expires = state.PeerCertificates[0].NotAfter
		return nil
	}
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, VerifyConnection: look}}
	conn, err := dialer.DialContext(t.Context(), "tcp", gateway.Listen[0])
	harness.Check(t, err)
	defer conn.Close()
	equal(t, "the gateway's certificate is good", expires.After(dates.Issued), true)
}

func TestBazelGivesUpOnSilenceAndNotOnALongTransfer(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1")
	flags := remote.Flags(c.Workspace(t).Quarry("bazelrc").Expect(t, 0).Stdout)
	equal(t, "the time for a transfer", flags["remote_timeout"], "7d")
	equal(t, "the silence before a ping", flags["grpc_keepalive_time"], "60s")
}
