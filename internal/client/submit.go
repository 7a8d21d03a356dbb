package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// stalePause is added to the wait after each submission whose receipts were stale.
	stalePause = 50 * time.Millisecond
	// staleRepeats is how often such a submission is repeated at least, however long each takes.
	staleRepeats = 3
	// fullRetryAfter is the wait for a cache that has no room for the sources.
	fullRetryAfter = 30 * time.Second
)

// Options are the choices of one submission.
type Options struct {
	Key string // a random one if empty
	// Again, unless it is 0, starts a new build if the key's has failed. All submissions with one number start one at most.
	Again uint64
	User  string // the credential's own if empty
	Check bool
	// KeepGoing has all that does not depend on a failure go on beside it.
	KeepGoing bool
	// Canary has it run on the builders of a new release, before other builds move there.
	Canary  bool
	NoRetry bool
	// Waits says that the caller will wait for the result, which may then come with the acceptance.
	Waits bool
	// Final says that the caller cannot mend a lost source by submitting again: it will have gone, or has named a key.
	// Such a build is submitted sooner after SealFinal.
	Final    bool
	Priority wire.Priority
	// Retain, unless it is 0, is how long to keep the build, if that is less than the retention time.
	Retain time.Duration
	// Supersede names a group. The user's earlier unfinished builds of it are cancelled.
	Supersede string
	// PlaceInGroup, unless it is 0, is from PlaceOf for the command's first build. This one is then no later than that.
	PlaceInGroup uint64
	Labels       []string // KEY=VALUE
	// Refused, if set, is told of each refusal that will be retried.
	Refused func(*RefusedError)
	// Uploaded, if set, is told each time that the sources have become durable.
	Uploaded func()
}

// A RefusedError reports an overloaded cluster. It recorded nothing.
type RefusedError struct {
	RetryAfter time.Duration
	Reason     string
}

func (e *RefusedError) Error() string {
	return "the cluster is overloaded: " + cmp.Or(e.Reason, "it gave no reason")
}

// An UnknownFateError reports a submission that was sent and not answered.
// Submitting the same recipe with Key gives that build, if it was accepted.
type UnknownFateError struct {
	Key string
	Err error
}

func (e *UnknownFateError) Error() string { return e.Err.Error() }
func (e *UnknownFateError) Unwrap() error { return e.Err }

// Submit uploads what the cache lacks, and returns the id of the accepted build.
// If a source changes meanwhile, it seals again, in place.
func (c *Client) Submit(ctx context.Context, sealed *Sealed, options Options) (string, error) {
	options.Key = cmp.Or(options.Key, rand.Text())
	ctx = content.WithTerms(ctx, content.Terms{User: options.User})
	s := submission{client: c, sealed: sealed, options: options, wary: options.Again != 0 && sealed.mayDrift()}
	err := c.unlessSilent(ctx, s.run)
	err = s.despiteDrift(ctx, err)
	if isKeyTaken(err) && sealed.resealAsEarlier(ctx) {
		s.upload, s.earlier, s.options = nil, nil, options
		err = c.unlessSilent(ctx, s.run)
	}
	if sealed.remember != nil {
		c.finishing.Go(sealed.remember)
		sealed.remember = nil
	}
	if err != nil {
		if s.unanswered {
			err = &UnknownFateError{options.Key, err}
		}
		return "", err
	}
	c.restoreIfLost(ctx, sealed, s.lost)
	c.finishing.Go(func() { c.store.Suggest(ctx, s.upload) })
	return s.id, nil
}

// PlaceOf returns the place in its group of this client's last submission, if that has given this id. Otherwise it is 0.
func (c *Client) PlaceOf(id string) uint64 {
	if last := c.accepted.Load(); last.GetId() == id {
		return last.GetPlaceInGroup()
	}
	return 0
}

func isKeyTaken(err error) bool { return err != nil && strings.Contains(err.Error(), wire.KeyTaken) }

// restoreIfLost calls Restore if the cache still lacks one of those blobs, and it is among the sources.
// The build has been accepted, so it is that which reports what stays lost.
func (c *Client) restoreIfLost(ctx context.Context, sealed *Sealed, lost []content.Digest) {
	var own content.Bundle
	var refs []content.Ref
	for _, digest := range lost {
		if blob := sealed.bundle.Get(digest); blob != nil {
			own.Add(&content.Blob{Ref: blob.Ref, Open: blob.Open, Origin: blob.Origin}) // with nothing below it
			refs = append(refs, blob.Ref)
		}
	}
	if len(refs) == 0 {
		return
	}
	if upload, err := c.store.UploadThoroughly(ctx, &own, refs); err == nil && upload.Sent > 0 {
		_, _ = c.Restore(ctx, sealed)
	}
}

// Restore uploads whatever the cache has lost of a recipe and its sources, even
// below trees that are marked as whole and that Submit therefore skips.
// It reports whether anything was missing.
func (c *Client) Restore(ctx context.Context, sealed *Sealed) (bool, error) {
	upload, err := c.store.UploadThoroughly(ctx, sealed.bundle, []content.Ref{sealed.recipe})
	return err == nil && upload.Sent > 0, err
}

type submission struct {
	client  *Client
	sealed  *Sealed
	options Options

	earlier    *wire.Ref // if set, the recipe of the key's build, which stands for the sealed one
	wary       bool      // a failed build is not to be replaced before it has been compared
	upload     *content.Upload
	unanswered bool // the last call may have been accepted
	id         string
	lost       []content.Digest // as the leader told with the id
}

func (s *submission) run(ctx context.Context) error {
	for {
		response, err := s.offer(cache.RefusedWhenFull(ctx))
		if errors.Is(err, cache.ErrFull) {
			response = &wire.SubmitResponse{RetryAfterS: int32(fullRetryAfter.Seconds()), Reason: cache.ReasonOf(err)}
		} else if err != nil {
			return err
		}
		if s.id = response.GetId(); s.id != "" {
			s.lost, _ = wire.UnpackDigests(response.GetLost())
			s.client.accepted.Store(response)
			return nil
		}
		refusal := &RefusedError{time.Duration(max(response.GetRetryAfterS(), 1)) * time.Second, response.GetReason()}
		if s.options.NoRetry {
			return refusal
		}
		if s.options.Refused != nil {
			s.options.Refused(refusal)
		}
		// Never early, and spread out, so that refused clients do not all return at once.
		if err := sleep(ctx, refusal.RetryAfter+mathrand.N(refusal.RetryAfter/4)); err != nil {
			return err
		}
	}
}

// offer gets the build accepted or refused, uploading again while its receipts are stale.
func (s *submission) offer(ctx context.Context) (response *wire.SubmitResponse, err error) {
	var past staleness
	backdate, err := s.client.backdate(ctx, s.options)
	if err != nil {
		return nil, err
	}
	for pause := time.Duration(0); ; pause += stalePause {
		began := time.Now()
		if s.upload == nil {
			ctx := content.Backdated(ctx, backdate)
			if s.upload, err = s.sealed.upload(ctx, s.client.store); err != nil {
				return nil, err
			}
			if s.options.Final {
				if err := s.client.mendSources(ctx, s.sealed, s.upload); err != nil {
					s.upload = nil
					return nil, err
				}
			}
			if s.options.Uploaded != nil {
				s.options.Uploaded()
			}
		}
		took := time.Since(began)
		if response, err = s.send(ctx); status.Code(err) != codes.Aborted {
			return response, err
		}
		if err := past.note(s.upload, took, pause, status.Convert(err).Message()); err != nil {
			return nil, err
		}
		s.upload, backdate = nil, 0 // the calendar may be moving on faster than the sources are stamped
		if err := sleep(ctx, pause); err != nil {
			return nil, err
		}
	}
}

// A staleness is what one offer's stale uploads have come to.
type staleness struct {
	uploads   int
	firstSent int
	period    content.Period // in which the last began
	repeating time.Duration
}

// note takes one more, and returns an error if another would be of no use.
func (s *staleness) note(upload *content.Upload, took, pause time.Duration, message string) error {
	if upload.Backdate > 0 { // its first files went early, which says nothing of the next, since that is not backdated
		return nil
	}
	// A node's restart also makes an upload stale, and its repeat long. Only the calendar tells the two apart.
	expired := s.period < upload.Period().Oldest()
	if s.uploads, s.period = s.uploads+1, upload.Period(); s.uploads == 1 {
		s.firstSent = upload.Sent
		return nil
	}
	if expired && took >= cluster.MinRetention && 2*upload.Sent > s.firstSent {
		return fmt.Errorf("%w: the upload takes %v, and its first files were collected before it ended: it needs a longer retention time, or a faster link",
			content.ErrUnavailable, took.Round(time.Second))
	}
	if s.repeating += took + pause; s.uploads > staleRepeats && s.repeating > Patience {
		return fmt.Errorf("%w: %s", content.ErrUnavailable, message)
	}
	return nil
}

func (s *submission) request() *wire.BuildRequest {
	o := s.options
	request := &wire.BuildRequest{
		User: []byte(o.User), Recipe: cmp.Or(s.earlier, wire.FromRef(s.sealed.recipe)), Check: o.Check,
		KeepGoing: o.KeepGoing, Canary: o.Canary, Priority: o.Priority, Supersede: []byte(o.Supersede),
	}
	if name := s.sealed.source.Output; name != nil {
		request.Target = append([]byte{}, *name...)
	}
	return request
}

func (s *submission) send(ctx context.Context) (response *wire.SubmitResponse, err error) {
	request := &wire.SubmitRequest{
		Request:  s.request(),
		Key:      []byte(s.options.Key),
		Labels:   s.options.Labels,
		Receipts: wire.FromReceipts(s.upload.Receipts),
		Returns:  !s.options.NoRetry,
		Waits:    s.options.Waits,
		Retain:   s.options.Retain.Microseconds(),
		Again:    s.options.Again,
		Wary:     s.wary,

		PlaceInGroup: s.options.PlaceInGroup,
	}
	if request.RecipeFile = s.sealed.fileHash(); s.sealed.origin != nil {
		if request.Source = s.sealed.origin(); s.sealed.hidesGit {
			request.Source.Commit = ""
		}
	}
	err = s.client.atLeader(ctx, func(ctx context.Context, scheduler wire.SchedulerClient) (err error) {
		response, err = unary(ctx, scheduler.Submit, request)
		switch status.Code(err) {
		case codes.OK, codes.Aborted, codes.InvalidArgument, codes.PermissionDenied:
			s.unanswered = false
		default:
			s.unanswered = true
		}
		return err
	})
	return response, err
}
