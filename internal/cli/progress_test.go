package cli

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
)

type endlessBuild struct{ asked int64 }

func (b *endlessBuild) Wait(ctx context.Context, _ string, progress func(client.Progress)) (*client.Result, error) {
	b.asked++
	progress(client.Progress{Total: 9, Ran: b.asked, Running: 2})
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestALineOfProgressComesEachMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var notes strings.Builder
		stop := (&console{stderr: &notes}).noteProgress(t.Context(), new(endlessBuild), "b", progressInterval)
		time.Sleep(150 * time.Second)
		stop()
		const want = "Build b after 1m0s: 1 of 9 done (0 cached), 2 running, 6 waiting.\n" +
			"Build b after 2m0s: 2 of 9 done (0 cached), 2 running, 5 waiting.\n"
		if notes.String() != want {
			t.Errorf("the notes are %q", notes.String())
		}
	})
}
