package ninja

// This file asks git what may be sent, and refuses a project about which git gives no answer.

import (
	"context"
	"maps"

	"github.com/quarrylabs/quarry/internal/git"
	"github.com/quarrylabs/quarry/internal/step"
)

// refuseUnreadable comes before all uploads. With no cluster there are none, and git is not needed.
func (p *Project) refuseUnreadable(ctx context.Context) error {
	checkout := new(git.Checkouts).Around(p.layout.Source)
	if p.offline || checkout == nil {
		return nil
	} else if err := checkout.ReadIndex(ctx); err != nil && ctx.Err() == nil {
		return &InputError{err}
	}
	return ctx.Err()
}

// standings asks git anew each time, since edges may have changed its answers. It needs no lock.
//
// Where git cannot tell, a path counts as ignored. If that is in the project, as in a damaged submodule, no further
// wave is sent either. A checkout elsewhere, such as a package manager's, is not the user's to mend.
func (b *build) standings(paths []string) map[string]git.Standing {
	var own, others []string
	for _, name := range paths {
		if step.Within(name, b.layout.Checkout) {
			own = append(own, name)
		} else {
			others = append(others, name)
		}
	}
	var checkouts git.Checkouts
	standings, err := checkouts.Standings(context.Background(), own)
	if err != nil {
		b.unreadable.CompareAndSwap(nil, &InputError{err})
	}
	elsewhere, _ := checkouts.Standings(context.Background(), others)
	maps.Copy(standings, elsewhere)
	return standings
}
