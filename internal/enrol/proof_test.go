package enrol

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

func TestANodeKnowsAfterARestartHowLongItRan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		issue := func() trust.Credential {
			authority, err := trust.NewAuthority()
			if err != nil {
				t.Fatal(err)
			}
			file, _ := authority.Issue(trust.Identity{Name: "s", Role: trust.RoleScheduler}) // Renewable checks it
			return file
		}
		// run returns what a process knows at its start.
		run := func(file trust.Credential) trust.Proof {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			credential, err := file.Renewable()
			if err != nil {
				t.Fatal(err)
			}
			keepProof(ctx, credential, dir)
			defer time.Sleep(time.Hour + time.Minute)
			return credential.Proof()
		}
		own, foreign := issue(), issue()
		first, second := run(own), run(own)
		if second.Counted.Sub(first.Counted) != time.Hour || second.Passed.Sub(first.Passed) != time.Hour {
			t.Errorf("it began at %v, and an hour later at %v", first, second)
		}
		if other := run(foreign); !other.Counted.Equal(first.Counted) {
			t.Errorf("under another key it begins at %v", other)
		}
	})
}
