package gateway

import (
	"encoding/hex"
	"strconv"
	"strings"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"github.com/quarrylabs/quarry/internal/content"
)

func fromRef(ref content.Ref) *repb.Digest {
	return &repb.Digest{Hash: ref.Digest.Hex(), SizeBytes: ref.Size}
}

func toRef(digest *repb.Digest) (ref content.Ref, err error) {
	hash := digest.GetHash()
	raw, err := hex.AppendDecode(ref.Digest[:0], []byte(hash))
	if err != nil || len(raw) != len(ref.Digest) || strings.ContainsAny(hash, "ABCDEF") {
		return ref, invalid("%.200q is not a SHA-256 in 64 lower-case hex digits", hash)
	}
	ref.Size = digest.GetSizeBytes()
	if ref.Size < 0 || ref.Size > content.MaxBlobBytes {
		return ref, invalid("the size of %s is %d, and must be from 0 to %d GiB",
			hash, ref.Size, content.MaxBlobBytes>>30)
	} else if (ref.Size == 0) != (ref.Digest == content.Empty.Digest) {
		return ref, invalid("no blob of %d bytes has the hash %s", ref.Size, hash)
	}
	return ref, nil
}

func parseRef(hash, size string) (content.Ref, error) {
	bytes, err := strconv.ParseInt(size, 10, 64)
	if err != nil {
		return content.Ref{}, invalid("%.200q is not a size", size)
	}
	return toRef(&repb.Digest{Hash: hash, SizeBytes: bytes})
}

func checkFunction(function repb.DigestFunction_Value) error {
	if function != repb.DigestFunction_UNKNOWN && function != repb.DigestFunction_SHA256 {
		return invalid("the digest function is %v, and must be SHA256", function)
	}
	return nil
}

// toRefBy is toRef for a request that names its digest function.
func toRefBy(function repb.DigestFunction_Value, digest *repb.Digest) (content.Ref, error) {
	if err := checkFunction(function); err != nil {
		return content.Ref{}, err
	}
	return toRef(digest)
}
