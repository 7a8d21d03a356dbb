package bucket

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/content"
)

const (
	claimsFolder = "claims"
	// claimAhead is how many periods a claim reaches past the present, so that a collector knows of it in good time.
	claimAhead = 2
	// ClaimPatience is how long a running node takes at most to put back a claim that another has dropped.
	ClaimPatience = 3 * checkInterval
)

// A claim is an object that says which periods one run of a node relies on. A copy of a cluster has its original's key,
// and so its folders, but another horizon. So a collector spares what any claim names that is not of its own cluster.
type claim struct {
	name    string // "" if the store makes none
	place   json.RawMessage
	horizon atomic.Uint32
	writing *semaphore.Weighted
	written atomic.Pointer[span]
	fellows atomic.Pointer[[]string]
}

type claimText struct {
	span
	Place json.RawMessage `json:"place,omitempty"` // where its node ran
}

// A span is the periods of a claim.
type span struct {
	First content.Period `json:"first"`
	Last  content.Period `json:"last"`
}

// BeginClaim has the store claim each period before it stamps with it, and name the node's place in that.
// Call it before any other use.
func (s *Store) BeginClaim(place json.RawMessage) {
	s.claim.name, s.claim.place, s.claim.writing = rand.Text(), place, semaphore.NewWeighted(1)
}

// PlaceOfClaim returns what BeginClaim was given for a claim, or nil if that is gone or names no place.
func (s *Store) PlaceOfClaim(ctx context.Context, name string) (json.RawMessage, error) {
	text, err := s.readClaim(ctx, s.claimsPrefix()+name)
	if isAbsent(err) {
		return nil, nil
	}
	return text.Place, err
}

// ClaimName returns the name of the store's claim.
func (s *Store) ClaimName() string { return s.claim.name }

// SetFellows names the claims of this very cluster, whose ledger knows better than they do.
func (s *Store) SetFellows(names []string) { s.claim.fellows.Store(&names) }

// DropClaims deletes the claims of fellows that have ended, once the store's own stands in for them.
func (s *Store) DropClaims(ctx context.Context, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	if err := s.cover(ctx, content.Period(s.period.Load())); err != nil {
		return err
	}
	keys := make([]string, len(names))
	for i, name := range names {
		keys[i] = s.claimsPrefix() + name
	}
	return s.remove(ctx, keys...)
}

func (s *Store) claimsPrefix() string {
	return path.Join(s.place.Prefix, claimsFolder, s.cluster) + "/"
}

// cover returns once the store's claim reaches a period.
func (s *Store) cover(ctx context.Context, period content.Period) error {
	if written := s.claim.written.Load(); s.claim.name == "" || written != nil && written.Last >= period {
		return nil
	}
	return s.writeClaim(ctx, period, false)
}

// KeepClaim moves the claim on with the calendar, and puts it back if it is gone, until ctx ends.
func (s *Store) KeepClaim(ctx context.Context) { repeat(ctx, checkInterval, s.checkClaim) }

func (s *Store) checkClaim(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	if there, err := s.shows(ctx, s.claimsPrefix()+s.claim.name); err == nil {
		_ = s.writeClaim(ctx, content.Period(s.period.Load()), !there) // the next call tries again
	}
}

func (s *Store) writeClaim(ctx context.Context, period content.Period, gone bool) error {
	if err := s.claim.writing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.claim.writing.Release(1)
	next := span{First: content.Period(s.claim.horizon.Load()), Last: period + claimAhead}
	if last := s.claim.written.Load(); last != nil {
		if next.Last = max(next.Last, last.Last); next == *last && !gone {
			return nil
		}
	}
	text, err := json.Marshal(claimText{next, s.claim.place})
	if err == nil {
		err = s.checkAnchor(ctx)
	}
	if err == nil {
		err = s.put(ctx, s.claimsPrefix()+s.claim.name, text, content.Sum(text))
	}
	if err == nil {
		s.claim.written.Store(&next)
	}
	return err
}

// unclaimed returns those of the cluster's generations that no copy of the cluster relies on.
func (s *Store) unclaimed(ctx context.Context, generations []generation) ([]generation, error) {
	if len(generations) == 0 {
		return nil, nil
	}
	if err := s.checkAnchor(ctx); err != nil {
		return nil, err
	}
	keys, err := s.list(ctx, s.claimsPrefix())
	if err != nil {
		return nil, err
	}
	ours := []string{s.claim.name}
	if fellows := s.claim.fellows.Load(); fellows != nil {
		ours = append(ours, *fellows...)
	}
	for _, key := range keys {
		if key == s.claimsPrefix() || slices.Contains(ours, path.Base(key)) {
			continue
		}
		theirs, err := s.readClaim(ctx, key)
		if isAbsent(err) { // its successor may be too new for the listing
			return nil, fmt.Errorf("the claim %s has just been replaced", key)
		} else if err != nil {
			return nil, fmt.Errorf("cannot read the claim %s: %w", key, err)
		}
		claimed := func(g generation) bool { return theirs.First <= g.period && g.period <= theirs.Last }
		if slices.ContainsFunc(generations, claimed) {
			slog.Warn("keeping folders for a copy of this cluster: if there is none, delete its claim", "key", key)
			generations = slices.DeleteFunc(generations, claimed)
		}
	}
	return generations, nil
}

func (s *Store) readClaim(ctx context.Context, key string) (claimed claimText, err error) {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	err = s.reading.do(ctx, func() error {
		body, _, _, err := s.s3.GetObject(ctx, s.place.Name, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		return json.NewDecoder(body).Decode(&claimed)
	})
	return claimed, err
}
