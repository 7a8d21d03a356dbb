package bucket

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// Read implements storage.Store.
func (s *Store) Read(ctx context.Context, refs []content.Ref, index int64) ([][]byte, error) {
	chunks, digests := make([][]byte, len(refs)), make([]content.Digest, len(refs))
	for i, ref := range refs {
		digests[i] = ref.Digest
	}
	fetch := func(ctx context.Context, i int, o object) (found bool, err error) {
		chunks[i], err = s.chunk(ctx, o, refs[i].Size, index)
		if chunks[i] != nil && index == 0 && chunk.Large(refs[i].Size) {
			_, err = s.size(ctx, o, s.length) // so that the next chunks need no search
		}
		return chunks[i] != nil, err
	}
	q := s.newSearch(digests)
	if err := q.among(ctx, s.likely, fetch); err != nil {
		return nil, err
	}
	if err := q.everywhere(ctx, fetch); err != nil {
		return nil, err
	}
	if slices.Contains(q.unread, true) {
		return chunks, storage.ErrUnread
	}
	return chunks, nil
}

// rotTries is how often an answer must break off before the object counts as unreadable. Some buckets tell of a
// failed checksum in no other way, but they answer just so while one of their own servers is out of reach.
const rotTries = 4

// get returns nil if the answer has another length, and storage.ErrUnread if it keeps breaking off or is refused.
func (s *Store) get(
	ctx context.Context, key string, options minio.GetObjectOptions, length int64,
) (frame []byte, err error) {
	for range rotTries {
		err = s.readObject(ctx, func() error {
			body, info, _, err := s.s3.GetObject(ctx, s.place.Name, key, options)
			if err != nil {
				return err
			}
			defer body.Close()
			if frame = nil; info.Size < 0 {
				return errNoLength
			} else if info.Size != length {
				return nil
			}
			frame = make([]byte, length)
			_, err = io.ReadFull(body, frame)
			return err
		})
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			return frame, err
		}
	}
	return nil, storage.ErrUnread
}

// chunk returns nil if the object is missing or bad.
func (s *Store) chunk(ctx context.Context, o object, size, index int64) ([]byte, error) {
	length := int64(chunk.Length(size, index))
	if length == 0 {
		return nil, nil
	}
	var options minio.GetObjectOptions
	if chunk.Large(size) {
		length += checksumBytes
		if err := options.SetRange(index*frameBytes, index*frameBytes+length-1); err != nil {
			return nil, err
		}
	}
	frame, err := s.get(ctx, s.blobKey(o), options, length)
	switch {
	case isAbsent(err):
		s.saw(o, -1, false)
		return nil, nil
	case errors.Is(err, storage.ErrUnread):
		s.noteUnread(ctx, o)
		return nil, err
	case err != nil && minio.ToErrorResponse(err).Code != minio.InvalidRange:
		return nil, err
	}
	if frame != nil {
		if data := unframe(content.Ref{Digest: o.digest, Size: size}, index, frame); data != nil {
			return data, nil
		}
	}
	s.noteMismatch(ctx, o, size)
	return nil, nil
}

// noteMismatch deletes nothing: another node may be replacing the object just now, or the reader's size may be wrong.
func (s *Store) noteMismatch(ctx context.Context, o object, size int64) {
	isNew := s.suspect(o)
	if s.accuse(ctx, o); isNew {
		slog.Error("an object in the bucket is not the blob that was asked for", "key", s.blobKey(o), "size", size)
	}
}
