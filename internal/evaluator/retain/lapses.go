package retain

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// No rerun brings back an output or a report of an unreproducible step.
// So its entry lapses, and the step gets another identity.
// That changes what all later builds give. So it takes proof: all nodes outside one failure domain lack the output, and
// have lost nothing. Those that have restarted cannot be sure of that without the silent ones, so the build waits
// for these first. After that, a disk with no sign of loss counts as a plain restart, as it does for a scheduler.

// ErrLapsed says that the build cannot go on with the entries that Lapsed returns.
var ErrLapsed = errors.New("the outputs of an unreproducible step are gone")

// Lapsed returns those entries, sorted.
func (l *losses) Lapsed() []step.ID { return slices.SortedFunc(maps.Keys(l.lapsing), step.ID.Compare) }

// GiveUp treats entries like those of unreproducible steps, since their reruns were in vain. It restarts the graph.
func (k *Keeper) GiveUp(entries []*step.Entry) {
	for _, entry := range entries {
		k.lapsing[entry.ID] = entry
	}
	k.graph.Restart()
}

// ProveLapses decides about each entry of an unreproducible step whose outputs or reports have seemed lost.
// It returns nil only if they are all whole, and retained.
func (k *Keeper) ProveLapses(ctx context.Context) error {
	var inVain error // how the wait ended
	for looks := 0; len(k.lapsing) > 0; looks++ {
		if looks == maxRecoveries {
			return step.Fail(step.CacheUnavailable, "outputs of the step %s keep coming and going", k.Lapsed()[0])
		}
		var roots []content.Node
		for _, id := range k.Lapsed() {
			for _, output := range k.lapsing[id].Outputs {
				roots = append(roots, output.Node)
			}
			roots = appendSome(roots, content.Tree(k.lapsing[id].Reports))
		}
		// The walk presumes, because other builds would wait with it for a directory.
		var presumption content.Presumption
		silence := k.world.Silence()
		gone, missing, err := k.retainWalk(content.WithPresumption(ctx, &presumption), roots, nil, nil)
		if err != nil {
			return err
		}
		for id, entry := range k.lapsing {
			if !k.lacksOutput(entry, gone) && !gone[entry.Reports] {
				delete(k.lapsing, id)
				k.Restored(id)
			}
		}
		proved := missing
		switch weak := presumption.Weak.Load(); {
		case inVain != nil && weak:
			return inVain
		case inVain != nil || !presumption.Made.Load() || !weak && min(silence, k.world.Silence()) >= longSilence:
		case !weak && looks == 0:
			if err := k.outwait(ctx); err != nil {
				return err
			}
			continue
		default:
			if proved, err = k.provenAbsent(content.AwaitingProof(ctx), missing); errors.Is(err, content.ErrUnavailable) {
				inVain = err
				continue
			} else if err != nil {
				return err
			}
		}
		if len(k.lapsing) > 0 && len(proved) == len(missing) {
			return ErrLapsed
		}
	}
	return nil
}

// longSilence is how long a silent node is waited for, by all builds together.
const longSilence = time.Minute

// outwait returns once no node is silent that has not long been so. It takes longSilence at most.
func (k *Keeper) outwait(ctx context.Context) error {
	for range longSilence / time.Second {
		if silence := k.world.Silence(); silence == 0 || silence >= longSilence {
			break
		} else if err := k.world.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	return nil
}
