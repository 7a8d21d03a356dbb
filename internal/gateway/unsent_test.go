package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/peer"
)

func TestADownloadWaitsForRoomOnlyWhileItsConnectionTakesBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := &meteredConn{unsent: newBudget().unsent.Open()}
		ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: meteredAddr{conn: conn}})
		if _, err := beginSending(ctx, maxUnsentBytes/2); err != nil {
			t.Fatal(err)
		}
		const reading = 10 * patience
		slow, stop := context.WithTimeout(ctx, reading)
		defer stop()
		go func() {
			for pause(slow, patience/3) {
				conn.written.Add(pieceBytes)
			}
		}()
		began := time.Now()
		_, err := beginSending(ctx, 1)
		if waited := time.Since(began); !errors.Is(err, errUnread) || waited < reading || waited > reading+2*patience {
			t.Errorf("after %v: %v", waited, err)
		}
		expectOverload(t, err)
	})
}
