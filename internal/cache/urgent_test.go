package cache

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestAnUrgentCallAsksASpareOwnerFromTheStart(t *testing.T) {
	for name, operation := range operations {
		newClient, requests := plodders(t, 0, 0)
		client := newClient()
		client.far = time.Hour
		const calls = 20
		for i := range calls {
			blob := content.BytesBlob([]byte{byte(i)})
			if err := operation.do(content.Urgently(t.Context()), client, blob); err != nil {
				t.Fatal(err)
			}
			awaitIdle(client)
		}
		if requests.Load() < calls*(operation.requests+1) {
			t.Errorf("%s: %d requests for %d calls", name, requests.Load(), calls)
		}
	}
}

func awaitIdle(c *Client) {
	for _, n := range c.latest.Load().all.nodes {
		for goal := range n.paces {
			for !n.paces[goal].isIdle() {
				time.Sleep(time.Millisecond)
			}
		}
		n.suspect.Store(false)
	}
}
