package e2e_test

import (
	"net"
	"path/filepath"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestASitesCacheKeepsWhatABuilderReadAndIsNeverNeeded(t *testing.T) {
	t.Parallel()
	farm := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1", "--gateways=1")
	w, files := farm.Workspace(t), farm.Workspace(t)
	files.Dir = farm.Dir
	gateway, builder, holder := farm.Role("gateway")[0], farm.Role("builder")[0], farm.Role("cache")[0]
	site := cluster.SiteCache{Name: gateway.Name, Address: freeAddresses(t, 1)}
	gateway.Kill(t)
	builder.Kill(t)
	setField(t, files, filepath.Join("config", gateway.Name+".json"), "site_listen", site.Address)
	setField(t, files, filepath.Join("config", builder.Name+".json"), "site_cache", site)
	setField(t, files, "client.json", "site_cache", site)
	gateway.Restart(t)
	harness.Await(t, "the site's cache", func() bool {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", site.Address)
		return err == nil && conn.Close() == nil
	})
	builder.Restart(t)

	w.Shell("head -c 4000000 /dev/urandom | base64 >large; seq 1000 >small")
	w.Build(w.WriteRecipe("build.json", only(shell("cat a b | wc >out", inputs{"a": "./large", "b": "./small"}))))
	id := w.Build(w.WriteRecipe("both.json", recipe{Outputs: names{"large": "./large", "small": "./small"}})).ID
	readBoth := func() {
		w.Wait(id, "-o", "got")
		w.Shell("cmp large got/large && cmp small got/small && rm -r got")
	}
	holder.Kill(t)
	readBoth()
	holder.Restart(t)
	gateway.Kill(t)
	readBoth()
	w.Write("new", "text")
	w.Build(w.WriteRecipe("build.json", only(shell("cat a a >out", inputs{"a": "./new"}))))
}

func TestAUsersSiteCacheOutlastsTheCredential(t *testing.T) {
	_, admin := onOwn(t, small()...)
	admin.Quarry("join", tokenFor(t, admin, "ada", "user"), "-o", "ada.json").Expect(t, 0)
	site := cluster.SiteCache{Name: "gateway-1", Address: unusedAddress(t)}
	setField(t, admin, "ada.json", "site_cache", site)
	admin.With(admin.Path("ada.json")).Quarry("renew").Expect(t, 0)
	equal(t, "the setting after renew", readJSON[cluster.ClientConfig](t, admin, "ada.json").SiteCache, site)
	admin.Quarry("join", tokenFor(t, admin, "ada", "user"), "-o", "ada.json", "--replace").Expect(t, 0)
	equal(t, "the setting after join", readJSON[cluster.ClientConfig](t, admin, "ada.json").SiteCache, site)
}
