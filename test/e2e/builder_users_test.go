package e2e_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestABuilderThatCannotGuardRefusesToJoin(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	cluster.Role("builder")[0].Kill(t)
	file := setUnguarded(t, cluster, false)
	said := w.Shell(fmt.Sprintf(`unshare -Urm timeout 60 '%s' node '%s' 2>&1 || echo "exit $?"`,
		harness.Program(t), file))
	for _, part := range []string{"guard its steps", "user namespace", `"unguarded": true`, "exit 2"} {
		contains(t, "the node's words", said, part)
	}
}

func TestAnOrdinaryUsersBuilderWithoutFuse(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can start a builder as a user with no other processes")
	}
	cluster, w := onOwn(t, small()...)
	builder, user := cluster.Role("builder")[0], 50_000+rand.N(10_000)
	builder.Kill(t)
	cluster.AwaitDown(t, builder)
	w.Write("share/version", "old\n")
	w.Write("share/unlisted/version", "old\n")
	w.Write("share/own", "old\n")
	w.Shell(fmt.Sprintf(`mkdir home; cp '%s' home/quarry; cp '%s' home/node.json; touch no-fuse
		chown -R %d home share/own
		chmod 755 share; chmod 644 share/version; chmod 711 share/unlisted; chmod 600 share/own no-fuse`,
		harness.Program(t), setUnguarded(t, cluster, true), user))
	builder.Argv = []string{"unshare", "-m", "sh", "-ec", `cd "$0"; [ ! -e /dev/fuse ] || mount --bind no-fuse /dev/fuse
		mount --bind share /usr/local/share; mount --bind home /mnt; cd /
		XDG_CACHE_HOME=/mnt exec prlimit --nproc=500 setpriv --reuid "$1" --regid "$1" --clear-groups \
			/mnt/quarry node /mnt/node.json --dir /mnt/data`, w.Path("."), fmt.Sprint(user)}
	builder.Restart(t)
	cluster.AwaitSynced(t)

	t.Log("steps see only what the image holds, and a change of that is a new image")
	read := only(shell("cd /usr/local/share; cat version unlisted/version own >/build/out || true", nil))
	equal(t, "seen", textOf(w, read), "old\n")
	w.Write("share/version", "new\n")
	harness.Await(t, "the new version", func() bool { return textOf(w, read) == "new\n" })

	t.Log("a step passes over a fork that the user's limit refused")
	count := only(shell("(for i in $(seq 1000); do echo $i; sleep 1 & done; wait) | wc -l >out", nil))
	if result := w.Quarry("build", "--json", w.WriteRecipe("count.json", count)); result.Code != 1 {
		equal(t, "the count", w.Cat(harness.Decode[harness.Build](t, result.Expect(t, 0)).Outputs["out"]), "1000\n")
	}
}
