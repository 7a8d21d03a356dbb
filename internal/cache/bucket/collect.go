package bucket

import (
	"cmp"
	"context"
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// Collect implements storage.Store. Every gateway may run it, at any time.
func (s *Store) Collect(ctx context.Context, horizon content.Period) error {
	s.claim.horizon.Store(uint32(horizon))
	return s.CollectAround(ctx, horizon, nil)
}

// CollectAround collects, but leaves a good copy of each pinned blob, however old. It needs no room.
func (s *Store) CollectAround(ctx context.Context, horizon content.Period, pinned map[content.Digest]bool) error {
	all, err := s.generations(ctx)
	if err != nil {
		return err
	}
	var live, dead []generation
	for _, g := range all {
		if s.keeps(g, horizon) {
			live = append(live, g)
		} else if g.cluster == s.cluster {
			dead = append(dead, g)
		}
	}
	if dead, err = s.unclaimed(ctx, dead); err != nil || len(dead) == 0 {
		return err
	}
	renewals, err := s.renewalsFrom(ctx, dead)
	if err != nil {
		return err
	}
	spared, err := s.badlyRenewed(ctx, dead, live, renewals, horizon)
	if err != nil {
		return err
	}
	for digest := range pinned {
		if _, renewed := spared[digest]; !renewed {
			spared[digest] = true
		}
	}
	if dead, err = s.unclaimed(ctx, dead); err != nil { // again, since that may have taken long
		return err
	}
	for _, g := range dead {
		if err := s.removeAll(ctx, path.Join(s.folder(g), "marks")+"/", nil); err != nil {
			return err
		}
		if err := s.removeAll(ctx, s.blobsOf(g), spared); err != nil {
			return err
		}
		if err := s.removeRenewals(ctx, renewals, g, spared); err != nil {
			return err
		}
		s.dismiss(g)
	}
	return nil
}

// badlyRenewed says of the blobs of dead generations whether their latest copy, which should live on, is bad or gone.
// Their old copies stay for as long as that would have, and readers find them there.
func (s *Store) badlyRenewed(
	ctx context.Context, dead, live []generation, renewals []renewal, horizon content.Period,
) (map[content.Digest]bool, error) {
	dying, bad, latest := map[content.Digest]bool{}, map[content.Digest]bool{}, content.StampSet{}
	for _, r := range renewals {
		if digest := r.from.digest; r.to >= horizon {
			bad[digest], latest[digest] = true, max(latest[digest], r.to) // until that copy is found good
		}
	}
	for _, g := range dead {
		if err := s.eachBlob(ctx, g, func(digest content.Digest) { dying[digest] = true }); err != nil {
			return nil, err
		}
	}
	var heirs []object
	for i := 0; i < len(live) && len(dying) > 0; i++ {
		err := s.eachBlob(ctx, live[i], func(digest content.Digest) {
			if dying[digest] {
				delete(dying, digest)
				heirs = append(heirs, object{live[i], digest})
			}
		})
		if err != nil {
			return nil, err
		}
	}
	good := make([]bool, len(heirs))
	err := each(ctx, len(heirs), func(ctx context.Context, i int) error {
		good[i] = s.inspect(ctx, heirs[i]) >= 0
		return nil
	})
	for i, heir := range heirs {
		bad[heir.digest] = !good[i] || heir.period < latest[heir.digest]
	}
	return bad, err
}

// removeAll deletes the objects in a folder that are named by a digest, but for those that are spared.
// One that cannot be deleted holds up no other.
func (s *Store) removeAll(ctx context.Context, folder string, spared map[content.Digest]bool) (failure error) {
	stays := func(key string) bool {
		digest, ok := digestOf(key, folder)
		return !ok || spared[digest]
	}
	for keys, err := range s.pages(ctx, folder, "") {
		failure = cmp.Or(failure, err, s.remove(ctx, slices.DeleteFunc(keys, stays)...))
	}
	return failure
}
