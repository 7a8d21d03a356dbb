package retain

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// A stored list names blobs one by one, so that retaining them takes no walk, and little memory. Its pages name the
// blobs, and its head names the pages. Each is listHeader, and then a digest and a varint of the size for each.

// listHeader has the number of the format.
const listHeader = "quarry blobs 1\n"

var errListFormat = errors.New("a list of blobs is stored in a format that this quarry does not read")

func encodeList(refs []content.Ref) *content.Blob {
	data := []byte(listHeader)
	for _, ref := range refs {
		data = binary.AppendUvarint(append(data, ref.Digest[:]...), uint64(ref.Size))
	}
	return content.BytesBlob(data)
}

func decodeList(data []byte) (refs []content.Ref, _ error) {
	data, known := bytes.CutPrefix(data, []byte(listHeader))
	if !known {
		return nil, errListFormat
	}
	for len(data) > 0 {
		var digest content.Digest
		data = data[copy(digest[:], data):]
		size, length := binary.Uvarint(data)
		if length <= 0 {
			return nil, errListFormat
		}
		refs, data = append(refs, content.Ref{Digest: digest, Size: int64(size)}), data[length:]
	}
	return refs, nil
}

// StoreList stores a list of blobs, and returns its head.
func (s Stamper) StoreList(ctx context.Context, blobs []content.Ref) (content.Ref, error) {
	var pages []content.Ref
	for refs := range slices.Chunk(blobs, blobsAtOnce) {
		page := encodeList(refs)
		if err := s.store(ctx, page); err != nil {
			return content.Ref{}, err
		}
		pages = append(pages, page.Ref)
	}
	head := encodeList(pages)
	return head.Ref, s.store(ctx, head)
}

// List retains a stored list and what is left of its blobs. It returns the bytes of those, and whether they are all.
// If some of the list itself is gone, the error is a *content.MissingError.
func (s Stamper) List(ctx context.Context, head content.Ref) (size int64, whole bool, _ error) {
	pages, _, err := s.page(ctx, head)
	if err != nil {
		return 0, false, err
	}
	whole = true
	for _, page := range pages {
		refs, missing, err := s.page(ctx, page)
		if err != nil {
			return 0, false, err
		}
		size, whole = size+bytesOf(refs)-bytesOf(missing), whole && len(missing) == 0
	}
	return size, whole, nil
}

// page retains one page or head, and what it names.
func (s Stamper) page(ctx context.Context, page content.Ref) (named, missing []content.Ref, err error) {
	err = s.World.Fetch(ctx, []content.Ref{page}, func(_ content.Ref, data []byte) (err error) {
		named, err = decodeList(data)
		return err
	})
	if err == nil {
		missing, err = s.stamp(ctx, append(slices.Clip(named), page))
	}
	return named, missing, err
}

// ListedTrees retains a stored list of trees of one kind, and what there is of them. Its errors are those of List.
func (s Stamper) ListedTrees(ctx context.Context, head content.Ref, kind content.Kind) error {
	pages, _, err := s.page(ctx, head)
	if err != nil {
		return err
	}
	for _, page := range pages {
		refs, missing, err := s.page(ctx, page)
		if err != nil {
			return err
		}
		var roots []content.Node
		for _, ref := range without(refs, missing) {
			roots = append(roots, content.Node{Ref: ref, Kind: kind})
		}
		if _, err := s.Trees(ctx, roots); err != nil {
			return err
		}
	}
	return nil
}
