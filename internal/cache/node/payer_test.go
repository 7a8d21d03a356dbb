package node_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestOnlyThoseWhoActForOthersChargeAnotherUser(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		role         trust.Role
		named, payer string
	}{
		{trust.RoleUser, "", "caller"}, {trust.RoleUser, "ada", "caller"},
		{trust.RoleCI, "", "caller"}, {trust.RoleCI, "ada", "caller"},
		{trust.RoleAdmin, "", "caller"}, {trust.RoleAdmin, "ada", "ada"},
		{trust.RoleBuilder, "ada", "ada"}, {trust.RoleGateway, "ada", "ada"},
	} {
		f, data := newFarm(t, 1), noise(1, 100)
		node := wire.NewCacheClient(f.Dial(f.Credential("caller", c.role), f.Caches[0], trust.RoleCache))
		digest := content.Sum(data)
		request := &wire.WriteRequest{Digests: digest[:], Blobs: [][]byte{data}, User: []byte(c.named)}
		_, err := node.Write(t.Context(), request)
		check(t, err)
		added, err := node.Added(t.Context(), &wire.AddedRequest{})
		check(t, err)
		users, bytes := added.GetUsers(), added.GetBytes()
		if len(users) != 1 || string(users[0]) != c.payer || bytes[0] != int64(len(data)) {
			t.Errorf("the role %s named %q: %q were charged %v, want %q", c.role, c.named, users, bytes, c.payer)
		}
	}
}
