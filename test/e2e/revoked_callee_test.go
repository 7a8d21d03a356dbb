package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestARevokedNameBecomesNoScheduler(t *testing.T) {
	c, admin := onOwn(t, small("--builders=0")...)
	admin.Quarry("cluster", "revoke", "scheduler-2").Expect(t, 0)
	adding := admin.Start("cluster", "add-scheduler", "--dir", c.Dir, "scheduler-2")
	harness.Await(t, "a refusal", func() bool {
		if strings.Contains(admin.Quarry("cluster", "members").Stdout, "scheduler-2") {
			t.Fatal("it is a member")
		}
		return adding.Exited()
	})
	adding.Wait().Expect(t, 2, "revoked")
}

// The caller's list of members is out of date, and it reaches no scheduler.
func TestAClientCallsNoRevokedNode(t *testing.T) {
	c, admin := onOwn(t, "--schedulers=1", "--caches=4", "--builders=0")
	ada, node := admin.With(joinAs(t, admin, "ada", "user")), c.Role("cache")[3]
	equal(t, "remove", change(t, admin, "remove", node.Name), "removed")
	admin.Quarry("cluster", "revoke", node.Name).Expect(t, 0)
	calls := countCalls(t, node.Argv[len(node.Argv)-1], node.Listen[0])
	c.Role("scheduler")[0].Kill(t)
	ada.Shell("mkdir files && for i in $(seq 20); do head -c 99 /dev/urandom >files/$i; done")
	ada.Quarry("put", "files").Expect(t, 69)
	equal(t, "calls to the revoked node", calls.Load(), 0)
}
