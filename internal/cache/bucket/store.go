// Package bucket keeps blobs in an S3 bucket, which all of a cluster's cache nodes share.
//
// Under the prefix, "format" carries the layout's version, and each folder "periods/CLUSTER-PERIOD" is a
// generation. In one, "blobs/DIGEST" is a blob (see layout.go), and an empty "marks/DIGEST" says that a tree is whole.
//
// Invariants:
//   - No object becomes visible before its SHA-256 was checked, so writers of one key never
//     differ, and need no lock. A write returns only once the bucket has confirmed it.
//   - To stamp a blob is to have a copy in that period's generation, and collection deletes only generations
//     before the horizon. So the two never touch the same key, however long a request is delayed.
//   - No object counts as stored or stamped for its length alone, and none is deleted in favour of a later copy that
//     has not been read back (see verify.go).
//   - No byte is returned unless its checksum matches. A bad object is a missing blob until it is overwritten.
//     One that the bucket cannot read may be overwritten too, but is not missing.
//   - An object that one node has found bad counts at none for its length (see suspects.go).
//   - A reader hears "missing" only from a bucket that has just shown its "format" object, and has
//     said NoSuchKey in so many words, or left the blob out of a whole listing. An answer that is not S3's is an
//     error (see transport.go).
//   - An empty bucket, or another of the same name, gives no miss and confirms no write (see anchor.go).
//   - No generation is deleted that a copy of the cluster relies on (see claim.go).
package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

const (
	formatVersion = "2"
	// Version 1 is version 2 with only unstamped objects.
	unstampedVersion = "1"
	formatField      = "Quarry-Format"
	clusterDigits    = 12

	// batchRequests is how many requests one batch has on their way at a time.
	batchRequests = 32

	// checkPatience is how long a small request may go unanswered. A sound bucket needs a fraction of a second.
	checkPatience = 10 * time.Second
	// checkInterval is how often the bucket is tested. It trades the cost of requests against noticing an outage soon.
	checkInterval = 2 * time.Second
)

// A Store is safe for concurrent use.
type Store struct {
	memory
	s3               *minio.Core
	endpoint         endpoint
	transport        http.RoundTripper
	keys             *keyring
	reading, writing *throttle // a bucket limits each by itself
	place            cluster.BucketPlace
	cluster          string
	writer           string             // tells this store from all others
	copyBytes        int64              // of one request
	period           atomic.Uint32      // the latest that it has heard of, as a guess of where blobs are
	writes           singleflight.Group // of small objects, by key
	renewing         sync.Map           // see takeTurn
	readBacks        readBacks
	unhealthy        atomic.Bool
	unproven         atomic.Bool // it confirms no write until prove has passed
	// writeFailed makes the next check write too: a bucket past its quota still answers reads.
	writeFailed atomic.Bool
	surveyed    bool // findDeleted has listed the latest generations
	anchor      anchor
	claim       claim
	notes       suspectNotes
}

var _ storage.Store = (*Store)(nil)

// Open proves that the bucket does all that a store needs. Run must follow. Periods mean
// something only within one cluster, which authority tells from any other on the same prefix.
func Open(ctx context.Context, settings cluster.Bucket, authority string) (*Store, error) {
	transport, err := newTransport()
	if err != nil {
		return nil, err
	}
	s, err := connect(ctx, settings, authority, transport)
	if err != nil {
		return nil, err
	}
	if err = s.prove(ctx); err == nil {
		err = s.checkFormat(ctx, false)
	} else if errors.Is(err, ErrUnwritable) && s.HoldsOwnBlobs(ctx) {
		// It may be past its quota, and only a running node collects.
		slog.Error("the bucket cannot be used, but for reading and collecting", "error", err)
		s.unproven.Store(true)
		s.unhealthy.Store(true)
		return s, nil
	}
	if err != nil {
		return nil, fmt.Errorf("cannot use %s: %w", settings.URL, err)
	}
	return s, nil
}

// connect makes no request.
func connect(ctx context.Context, settings cluster.Bucket, authority string, via http.RoundTripper) (*Store, error) {
	place, err := settings.Place()
	if err != nil {
		return nil, err
	}
	s := &Store{
		place: place, copyBytes: maxCopyBytes, reading: newThrottle(), writing: newThrottle(),
		writer:  rand.Text(),
		cluster: content.Sum([]byte(strings.TrimSpace(authority))).Hex()[:clusterDigits],
	}
	s.seen, s.marks = newRecent[content.Digest, sighting](), newRecent[content.Stamp, bool]()
	if s.keys, err = openKeyring(ctx, settings.CredentialsFile); err != nil {
		return nil, err
	}
	s.endpoint = newEndpoint(place, settings.Region, s.keys.signing)
	s.transport = strictTransport{watchedTransport{impatientTransport{via, checkPatience}}}
	s.s3, err = s.endpoint.client(s.transport)
	if err != nil {
		return nil, fmt.Errorf("cannot use %s: %w", settings.URL, err)
	}
	return s, nil
}

// Check returns the error that Open would.
func Check(ctx context.Context, settings cluster.Bucket) error {
	_, err := Open(ctx, settings, "")
	return err
}

func (s *Store) formatKey() string { return path.Join(s.place.Prefix, "format") }

// checkFormat proves that the bucket is there. The 404 of a HEAD has no body, so a missing
// object looks just like a missing bucket, or a proxy that has lost its way.
func (s *Store) checkFormat(ctx context.Context, tryWriting bool) error {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	if err := s.checkAnchor(ctx); err != nil {
		return err
	}
	key := s.formatKey()
	var info minio.ObjectInfo
	stat := func() (err error) {
		info, err = s.s3.StatObject(ctx, s.place.Name, key, minio.StatObjectOptions{})
		return err
	}
	err := s.reading.doFirst(ctx, stat)
	switch version := info.UserMetadata[formatField]; {
	case err != nil && !isAbsent(err):
		return err
	case err == nil && version != formatVersion && version != unstampedVersion:
		return fmt.Errorf("its object %q gives the format %q, and this version reads %q", key, version, formatVersion)
	case version == formatVersion && !tryWriting:
		return nil
	}
	err = s.writing.doFirst(ctx, func() error {
		_, err := s.putOnce(ctx, key, nil, content.Empty.Digest, map[string]string{formatField: formatVersion})
		return err
	})
	if err != nil {
		return err
	}
	if err := s.reading.doFirst(ctx, stat); err != nil {
		// Not wrapped, since its NoSuchKey says nothing of any blob.
		return fmt.Errorf("it does not show its object %q, which was just written: %s", key, err.Error())
	}
	return nil
}

// Run watches the bucket's health, rules and objects, renews its keys and saves marks, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.keys.keepRenewed(ctx) })
	tasks.Go(func() { repeat(ctx, rulesInterval, s.watchRules) })
	tasks.Go(func() { repeat(ctx, scrubRest, s.findDeleted) })
	tasks.Go(func() { repeat(ctx, scrubRest, s.findDamaged) })
	tasks.Go(func() { repeat(ctx, scrubRest, s.tendNotes) })
	for checks := time.Tick(checkInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-checks:
			err := s.checkFormat(ctx, s.writeFailed.Swap(false))
			if err == nil && s.unproven.Load() {
				if err = s.prove(ctx); err == nil {
					err = s.moorLate(ctx)
				}
				s.unproven.Store(err != nil)
			}
			if err == nil {
				_ = s.saveMarks(ctx) // they stay unsaved, and the next check tries a write
			}
			if was := s.unhealthy.Swap(err != nil); err != nil && !was && ctx.Err() == nil {
				slog.Error("the bucket cannot be used", "error", err)
			} else if err == nil && was {
				slog.Info("the bucket can be used again")
			}
		}
	}
}

// Healthy reports whether the bucket passed its latest check.
func (s *Store) Healthy() bool { return !s.unhealthy.Load() && s.Ready() == nil }

// Hear takes word of the present period.
func (s *Store) Hear(period content.Period) { s.period.Store(uint32(period)) }

// Path returns the bucket's name and prefix.
func (s *Store) Path() string { return s.place.Path() }

// Ready implements storage.Store.
func (s *Store) Ready() error {
	switch {
	case s.anchor.gone.Load():
		return ErrNoAnchor
	case s.unproven.Load():
		return errUnproven
	}
	return nil
}

// Full implements storage.Store. A bucket does not tell.
func (*Store) Full() bool { return false }

// repeat does a task after each rest, until ctx ends.
func repeat(ctx context.Context, rest time.Duration, task func(context.Context)) {
	for sleep(ctx, rest) {
		task(ctx)
	}
}

// sleep reports whether ctx is still alive after the wait.
func sleep(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// each makes a batch's requests in parallel, and stops at the first error.
func each(ctx context.Context, count int, do func(ctx context.Context, i int) error) error {
	requests, during := errgroup.WithContext(ctx)
	requests.SetLimit(batchRequests)
	for i := 0; i < count && during.Err() == nil; i++ {
		requests.Go(func() error { return do(during, i) })
	}
	return cmp.Or(requests.Wait(), ctx.Err())
}
