package bucket

// A bucket may tell of one damaged object just as it tells of overload: MinIO answers 503 SlowDownRead for rotten
// bytes, and 500 for rotten metadata. Only its answer for another object tells the two apart.

import (
	"context"
	"log/slog"
	"net/http"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/internal/cache/storage"
)

const (
	// usualRefusals in a row happen under any overload, and cost no further request.
	usualRefusals = 3
	// loneRefusals in a row, each beside a read that succeeds, make an object unreadable. A bucket that refuses
	// requests at random does that to a few reads in a million at most.
	loneRefusals = 8
)

// readObject makes a request that reads one object. It returns storage.ErrUnread if the bucket serves only others.
func (s *Store) readObject(ctx context.Context, request func() error) error {
	refusals, lone := 0, 0
	err := s.reading.do(ctx, func() error {
		err := request()
		if isDenial(err) && s.servesOthers(ctx) {
			if err = request(); isDenial(err) { // again, since the keys may have just been renewed
				lone = loneRefusals
			}
		} else if isOverload(err) {
			lone = 0
		} else if isRefusal(err) {
			if refusals++; refusals > usualRefusals && s.servesOthers(ctx) {
				lone++
			} else {
				lone = 0
			}
		}
		if lone == loneRefusals {
			return nil
		}
		return err
	})
	if lone < loneRefusals {
		return err
	}
	s.reading.forgive(refusals)
	return storage.ErrUnread
}

// isOverload reports a refusal that tells nothing of the object, though others are served: Amazon limits the rate of
// each prefix by itself. A 503 goes by its status, since the answer to a HEAD has no body to name a code.
func isOverload(err error) bool {
	answer := minio.ToErrorResponse(err)
	return answer.StatusCode == http.StatusTooManyRequests ||
		answer.StatusCode == http.StatusServiceUnavailable && answer.Code != "SlowDownRead"
}

// isDenial reports an answer that no repeat would change, as for an object that is archived, or whose key of
// encryption is gone.
func isDenial(err error) bool {
	status := minio.ToErrorResponse(err).StatusCode
	return (status == http.StatusForbidden || status == http.StatusBadRequest) && !isRefusal(err)
}

// servesOthers makes one read of an object that every node uses.
func (s *Store) servesOthers(ctx context.Context) bool {
	body, _, _, err := s.s3.GetObject(ctx, s.place.Name, s.formatKey(), minio.GetObjectOptions{})
	if s.reading.note(isRefusal(err)); err != nil {
		return isAbsent(err)
	}
	return body.Close() == nil
}

// noteUnread has all nodes read an object back before it counts.
func (s *Store) noteUnread(ctx context.Context, o object) {
	isNew := s.suspect(o)
	if s.DamagedCount() <= maxUnreadNotes {
		s.accuse(ctx, o)
	}
	if isNew {
		slog.Error("the bucket has an object, and cannot read it: if that lasts, delete it", "key", s.blobKey(o))
	}
}
