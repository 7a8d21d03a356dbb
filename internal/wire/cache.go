package wire

import "github.com/quarrylabs/quarry/internal/content"

const digestBytes = len(content.Digest{})

// PackDigests lays digests end to end.
func PackDigests(digests []content.Digest) []byte {
	packed := make([]byte, 0, len(digests)*digestBytes)
	for i := range digests {
		packed = append(packed, digests[i][:]...)
	}
	return packed
}

// UnpackDigests undoes PackDigests. It reports false if bytes are left over.
func UnpackDigests(packed []byte) ([]content.Digest, bool) {
	digests := make([]content.Digest, len(packed)/digestBytes)
	for i := range digests {
		digests[i] = content.Digest(packed[i*digestBytes:])
	}
	return digests, len(packed)%digestBytes == 0
}

// PackRefs returns the packed digests of refs, and their sizes.
func PackRefs(refs []content.Ref) (digests []byte, sizes []int64) {
	digests, sizes = make([]byte, 0, len(refs)*digestBytes), make([]int64, len(refs))
	for i := range refs {
		digests, sizes[i] = append(digests, refs[i].Digest[:]...), refs[i].Size
	}
	return digests, sizes
}

// UnpackRefs undoes PackRefs. It reports false if the two lists differ in length.
func UnpackRefs(digests []byte, sizes []int64) ([]content.Ref, bool) {
	if len(digests) != len(sizes)*digestBytes {
		return nil, false
	}
	refs := make([]content.Ref, len(sizes))
	for i := range refs {
		refs[i] = content.Ref{Digest: content.Digest(digests[i*digestBytes:]), Size: sizes[i]}
	}
	return refs, true
}

// PackStamps returns the packed digests of stamps, and their periods.
func PackStamps(stamps []content.Stamp) (digests []byte, periods []uint32) {
	digests, periods = make([]byte, 0, len(stamps)*digestBytes), make([]uint32, len(stamps))
	for i := range stamps {
		digests, periods[i] = append(digests, stamps[i].Digest[:]...), uint32(stamps[i].Period)
	}
	return digests, periods
}

// UnpackStamps undoes PackStamps. With no periods at all, each is 0. It reports false if the lists do not fit together.
func UnpackStamps(packed []byte, periods []uint32) ([]content.Stamp, bool) {
	stamps := make([]content.Stamp, len(packed)/digestBytes)
	if len(packed)%digestBytes != 0 || len(periods) > 0 && len(periods) != len(stamps) {
		return nil, false
	}
	for i := range stamps {
		stamps[i].Digest = content.Digest(packed[i*digestBytes:])
	}
	for i, period := range periods {
		stamps[i].Period = content.Period(period)
	}
	return stamps, true
}

// OverShare says to a user why the cache has no room.
const OverShare = "you have added more than an equal share of it, so the room that is left is kept for others"
