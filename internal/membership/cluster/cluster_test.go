package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func nodeText(t testing.TB, role trust.Role) string {
	t.Helper()
	definition, err := NewDefinition(NewMembers([]string{"s.example:7400"}, []string{"c.example:7401"}))
	check(t, err)
	config, err := definition.Node(trust.Identity{Name: NodeName(role, 0), Role: role})
	check(t, err)
	data, err := json.MarshalIndent(config, "", " ")
	check(t, err)
	return string(data)
}

func load(t *testing.T, text string) (*NodeConfig, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "node.json")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadNodeConfig(path)
}

func TestFileSavedOnWindowsLoadsWithDefaults(t *testing.T) {
	config, err := load(t, "\ufeff"+strings.ReplaceAll(nodeText(t, trust.RoleBuilder), "\n", "\r\n"))
	check(t, err)
	if config.Slots < 1 || config.Platform != DefaultPlatform || config.CacheBytes != DefaultCacheBytes || !filepath.IsAbs(config.Dir) {
		t.Errorf("got %+v", config)
	}
}

func TestBadSettingIsNamed(t *testing.T) {
	text := nodeText(t, trust.RoleScheduler)
	for _, test := range []struct{ old, new, says string }{
		{`"version": 1`, `"version": 2, "novelty": true`, `"version"`},
		{`"version": 1,`, `"version": 1`, "line 3"},
		{`{`, "\xff\xfe{", "UTF-16"},
		{`"dir"`, `"dirr"`, `no setting "dirr"`},
		{`"dir"`, `"slots": "many", "dir"`, `"slots": expected a whole number`},
		{`"dir"`, `"retention": 7, "dir"`, `"retention": expected a string`},
		{`"dir"`, `"bucket": "s3://b", "dir"`, `"bucket": expected an object`},
		{`"dir"`, `"slots": -1, "dir"`, `"slots"`},
		{`"dir"`, `"trace_cache_bytes": -1, "dir"`, `"trace_cache_bytes"`},
		{`"dir"`, `"max_builds": -1, "dir"`, `"max_builds"`},
		{`"dir"`, `"pprof": ":6060", "dir"`, `"pprof"`},
		{`"data/scheduler-1"`, `""`, `"dir"`},
		{`"role": "scheduler"`, `"role": "admin"`, `"role"`},
		{`"role": "scheduler"`, `"role": "cache"`, `"credential"`},
		{`"listen": ":7400"`, `"listen": "7400"`, `"listen"`},
		{`"lease_key": "`, `"lease_key": "AAAA`, `"lease_key"`},
		{`c.example:7401`, `s.example:7400`, `"caches"`},
		{`"authority": {`, `"authority": {"lifetime": "a year",`, `"authority"`},
		{`BEGIN PRIVATE`, `BEGIN`, `"credential"`},
	} {
		if _, err := load(t, strings.Replace(text, test.old, test.new, 1)); err == nil || !strings.Contains(err.Error(), test.says) {
			t.Errorf("with %s: got %v, want a mention of %s", test.new, err, test.says)
		}
	}
}

func TestRetentionWhereItWouldDoNothingIsRefused(t *testing.T) {
	_, err := load(t, strings.Replace(nodeText(t, trust.RoleCache), `"dir"`, `"retention": "30d", "dir"`, 1))
	if err == nil || !strings.Contains(err.Error(), `"retention"`) {
		t.Errorf("got %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(nodeText(f, trust.RoleScheduler)))
	f.Add([]byte(`{"version": 1`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if config, err := decode[NodeConfig](data); err == nil && config.Validate() == nil && config.Credential.Identity().Name != config.Name {
			t.Errorf("accepted %q with another's credential", config.Name)
		}
	})
}

func TestLockOutlastsEmptyingAndEndsWithClose(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	lock, err := LockDir(dir)
	check(t, err)
	if entries, _ := os.ReadDir(dir); len(entries) != 0 {
		t.Errorf("the lock left %v", entries)
	}
	if _, err := LockDir(dir); !errors.Is(err, ErrDirInUse) {
		t.Errorf("a second lock gave %v", err)
	}
	check(t, lock.Close())
	lock, err = LockDir(dir)
	check(t, err)
	check(t, lock.Close())
}

func TestLockWaitsForItsHolderAndAnAbandonedWaitKeepsNothing(t *testing.T) {
	dir := t.TempDir()
	open := func() *os.File {
		file, err := os.Open(dir)
		check(t, err)
		return file
	}
	holder, next := open(), open()
	check(t, Lock(t.Context(), holder, func() { t.Error("it waited for a free lock") }))
	abandoned, abandon := context.WithCancel(t.Context())
	if err := Lock(abandoned, open(), abandon); !errors.Is(err, context.Canceled) {
		t.Errorf("an abandoned wait gave %v", err)
	}
	check(t, Lock(t.Context(), next, func() { check(t, holder.Close()) }))
	check(t, next.Close())
}

func TestReservationKeepsOthersOffButNotItsNode(t *testing.T) {
	first, err := Reserve("")
	check(t, err)
	defer first.Release()
	second, err := Reserve(first.Address())
	check(t, err)
	defer second.Release()
	if first.Address() == second.Address() {
		t.Errorf("%s was reserved twice", first.Address())
	}
	listener, err := net.Listen("tcp", first.Address())
	check(t, err)
	check(t, listener.Close())
}
