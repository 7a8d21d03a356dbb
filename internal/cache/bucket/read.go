package bucket

import (
	"context"
	"io"
	"log/slog"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

// Read implements storage.Store.
func (s *Store) Read(ctx context.Context, refs []content.Ref, index int64) ([][]byte, error) {
	chunks, digests := make([][]byte, len(refs)), make([]content.Digest, len(refs))
	for i, ref := range refs {
		digests[i] = ref.Digest
	}
	return chunks, s.search(ctx, digests, true, func(ctx context.Context, i int, o object) (found bool, err error) {
		chunks[i], err = s.chunk(ctx, o, refs[i].Size, index)
		if chunks[i] != nil && index == 0 && chunk.Large(refs[i].Size) {
			_, err = s.size(ctx, o, false) // so that the next chunks need no search
		}
		return chunks[i] != nil, err
	})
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
	var frame []byte
	err := s.reading.do(ctx, func() error {
		body, info, _, err := s.s3.GetObject(ctx, s.place.Name, s.blobKey(o), options)
		if err != nil {
			return err
		}
		defer body.Close()
		if frame = nil; info.Size == length {
			frame = make([]byte, length)
			_, err = io.ReadFull(body, frame) // an answer that is cut short says nothing of the object
		}
		return err
	})
	switch {
	case isAbsent(err):
		s.saw(o, -1, false)
		return nil, nil
	case err != nil && minio.ToErrorResponse(err).Code != minio.InvalidRange:
		return nil, err
	}
	if frame != nil {
		if data := unframe(content.Ref{Digest: o.digest, Size: size}, index, frame); data != nil {
			return data, nil
		}
	}
	// Nothing is deleted: another node may be replacing the object just now, or the reader's size may be wrong.
	if s.suspect(o) {
		slog.Error("an object in the bucket is not the blob that was asked for", "key", s.blobKey(o), "size", size)
	}
	return nil, nil
}
