package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestANodeRefusesAFileThatStepsCouldRead(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	builder := cluster.Role("builder")[0]
	builder.Kill(t)
	// The file is named by its usual path, and shows among the system directories only through a mount.
	said := w.Shell(fmt.Sprintf(`unshare -Urm sh -ec 'mount --bind "$0" /usr/local/share; exec timeout 60 "$1" node "$0/%s.json"' '%s/config' '%s' 2>&1 || echo "exit $?"`,
		builder.Name, cluster.Dir, harness.Program(t)))
	contains(t, "the node's words", said, "every step could read")
	contains(t, "the node's words", said, "exit 2")
}

func TestACacheNodeRefusesBucketKeysThatStepsCouldRead(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	const bucket = `"bucket": {"url": "http://127.0.0.1:1/b", "credentials_file": "/usr/bin/env"},`
	said := w.Shell(fmt.Sprintf(`sed '1s|{|{%s|' '%s/config/cache-1.json' >node.json; '%s' node node.json 2>&1 || true`, bucket, cluster.Dir, harness.Program(t)))
	contains(t, "the node's words", said, "every step could read /usr/bin/env")
}
