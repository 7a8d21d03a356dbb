package step

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

const fetchDomain = "quarry fetch 1\n"

// FetchOutput is the name and the path of a fetch's one output.
const FetchOutput = "out"

// A Fetch is a step that downloads a file, and starts no process. Only its Integrity is part of its identity.
type Fetch struct {
	Integrity Integrity
	URLs      []string // in the order in which they are tried
}

// An Integrity is a hash that the fetched bytes must have.
type Integrity struct {
	Hash Hash
	Sum  string // the raw bytes
}

// A Hash is a way to compute an Integrity. The values are part of every fetch's identity.
type Hash uint8

// The hashes.
const (
	SHA256 Hash = iota + 1
	SHA512
	GoModule // covers the files in a module's archive, as in go.sum
)

// spelledHashes has each way to write an Integrity. Messages use the first that fits.
var spelledHashes = []struct {
	prefix string
	hash   Hash
	size   int
	decode func(string) ([]byte, error)
	encode func([]byte) string
}{
	{"sha256:", SHA256, sha256.Size, hex.DecodeString, hex.EncodeToString},
	{"sha256-", SHA256, sha256.Size, base64.StdEncoding.DecodeString, base64.StdEncoding.EncodeToString},
	{"sha512-", SHA512, sha512.Size, base64.StdEncoding.DecodeString, base64.StdEncoding.EncodeToString},
	{"h1:", GoModule, sha256.Size, base64.StdEncoding.DecodeString, base64.StdEncoding.EncodeToString},
}

var errBadIntegrity = errors.New(`want "sha256:HEX", "sha256-BASE64", "sha512-BASE64" or Go's "h1:BASE64"`)

// ParseIntegrity reads an Integrity as a recipe writes it.
func ParseIntegrity(text string) (Integrity, error) {
	for _, way := range spelledHashes {
		if written, ok := strings.CutPrefix(text, way.prefix); ok {
			if sum, err := way.decode(written); err == nil && len(sum) == way.size {
				return Integrity{way.hash, string(sum)}, nil
			}
		}
	}
	return Integrity{}, errBadIntegrity
}

// String returns text that ParseIntegrity reads, or "" if i is not valid.
func (i Integrity) String() string {
	for _, way := range spelledHashes {
		if way.hash == i.Hash && way.size == len(i.Sum) {
			return way.prefix + way.encode([]byte(i.Sum))
		}
	}
	return ""
}

// Fetch returns that field of e, or nil. It is quick for a command of another kind.
func (e EncodedCommand) Fetch() *Fetch {
	if !strings.HasPrefix(string(e.identified()), traitsMark) || e.HasReports() {
		return nil
	}
	return e.traits().Fetch
}

// Digest covers the URLs and the timeout of a fetch. Those of one identity share a failure only if they agree in it.
func (e EncodedCommand) Digest() content.Digest { return content.Sum([]byte(e.identified())) }

// NotAllowed ends the answer of a URL that lies below no allowed prefix.
const NotAllowed = "not allowed"

// Failure says that no URL gave the file. It takes the answer of each.
func (f *Fetch) Failure(answers []string) *Failure {
	const maxAnswerBytes = 512
	failure := Fail(FetchFailed, "no URL gave %s", f.Integrity)
	for i, url := range f.URLs {
		failure.Message += "\n" + url + ": " + Shorten(answers[i], maxAnswerBytes)
	}
	if slices.ContainsFunc(answers, func(answer string) bool { return strings.HasSuffix(answer, NotAllowed) }) {
		failure.Message += "\nAn admin can allow a prefix with 'quarry cluster fetch-from'. With --local, use --fetch-from."
	}
	return failure
}

// identify leaves out the builders' system, which a download never sees.
func (f *Fetch) identify(image content.Digest) ID {
	stamp := WithoutSystem(image)
	text := slices.Concat([]byte(fetchDomain), stamp[:], []byte{byte(f.Integrity.Hash)})
	return content.Sum(append(text, f.Integrity.Sum...))
}

func (f *Fetch) append(out []byte) []byte {
	out = appendText(binary.AppendUvarint(out, uint64(f.Integrity.Hash)), f.Integrity.Sum)
	out = binary.AppendUvarint(out, uint64(len(f.URLs)))
	for _, url := range f.URLs {
		out = appendText(out, url)
	}
	return out
}

func (r *reader) fetch() *Fetch {
	f := &Fetch{Integrity: Integrity{Hash(r.number()), r.text()}}
	for range r.count() {
		f.URLs = append(f.URLs, r.text())
	}
	return f
}
