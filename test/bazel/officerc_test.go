package bazel

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/remote"
)

func TestBazelrcNamesTheGatewayOfTheUsersSiteCache(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1", "--gateways", "2")
	w := c.Workspace(t)
	for _, gateway := range c.Role("gateway") {
		site := fmt.Sprintf(`{"site_cache": {"name": %q, "address": %q},`, gateway.Name, gateway.Listen[0])
		w.Write("office.json", strings.Replace(w.Shell("cat '"+w.Config+"'"), "{", site, 1))
		w.Shell("chmod 600 office.json")
		flags := remote.Flags(w.With(w.Path("office.json")).Quarry("bazelrc").Expect(t, 0).Stdout)
		equal(t, "the executor", flags["remote_executor"], "grpcs://"+gateway.Listen[0])
	}
}
