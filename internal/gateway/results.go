package gateway

import (
	"context"
	"errors"
	"net/url"
	"strconv"
	"strings"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	hitsBytes = 512 << 20
	refBytes  = 40
)

// results turns what builders have stored into ActionResults. It gives none before all that it names is stamped,
// and in a bucket read back. Where some of that is gone, its error is a *content.MissingError.
type results struct {
	blobs *blobs
	finds *joiner[identity, *wire.FoundAction]
	hits  *memo.Table[hit] // by the identity of the first generation
}

type hit struct {
	*product
	epoch uint64
}

func (h hit) weigh() int64 {
	bytes := weigh(h.result) + int64(cap(h.needs))*refBytes
	for path := range h.linked {
		bytes += int64(slotBytes/2 + len(path))
	}
	return bytes
}

func weigh(result *repb.ActionResult) int64 { return 4*slotBytes + int64(proto.Size(result)) }

func newResults(
	ctx context.Context, blobs *blobs, find func(context.Context, []identity) ([]*wire.FoundAction, error),
) *results {
	return &results{blobs, newJoiner(ctx, find), memo.New(hitsBytes, hit.weigh)}
}

// A finding is the result of one of some identities, or else the generation in which to run the last.
type finding struct {
	identity
	*product
	next uint32
}

func (r *results) lookUp(ctx context.Context, ids ...identity) (finding, error) {
	epoch := r.blobs.lookout.epoch.Load()
	for _, id := range ids {
		if known, ok := r.hits.Get(id.ID); ok && known.epoch == epoch {
			if err := r.blobs.readBack(ctx, known.needs); !isMissing(err) {
				return finding{identity: id, product: known.product}, err
			}
		}
	}
	var next uint32
	all, err := r.finds.do(ctx, ids...)
	for i, found := range all {
		if next = found.GetNext(); found.GetEntry() == nil {
			continue
		}
		made, err := r.ofEntry(ctx, wire.ToEntry(found.GetEntry()))
		if err == nil {
			r.hits.Replace(ids[i].ID, hit{made, epoch})
		}
		if !isMissing(err) {
			return finding{identity: ids[i], product: made}, err
		}
	}
	return finding{next: next}, err
}

func isMissing(err error) bool {
	_, missing := errors.AsType[*content.MissingError](err)
	return missing
}

func (r *results) ofEntry(ctx context.Context, entry *step.Entry) (*product, error) {
	return r.assemble(ctx, entry.Outputs, entry.Reports, timesOfEntry(entry).on(entry.Builder))
}

// An assembly is a result, and all the blobs that it needs.
type assembly struct {
	*repb.ActionResult
	blobs  *blobs
	needs  []content.Ref
	linked map[string]content.Kind
}

func (r *results) assemble(
	ctx context.Context, parts []content.Entry, reports content.Ref, about *repb.ExecutedActionMetadata,
) (*product, error) {
	ctx = content.Replacing(ctx)
	a := &assembly{ActionResult: &repb.ActionResult{ExecutionMetadata: about}, blobs: r.blobs}
	more, err := a.list(ctx, reports)
	if err != nil {
		return nil, err
	}
	for _, part := range append(more, parts...) {
		switch part.Name {
		case step.ActionStdout:
			a.StdoutDigest = a.need(part.Ref)
		case step.ActionStderr:
			a.StderrDigest = a.need(part.Ref)
		case step.ActionExit:
			var code int64
			code, err = strconv.ParseInt(part.Target, 10, 32)
			a.ExitCode = int32(code)
		case step.ActionOutputs:
			err = a.addOutputs(ctx, part.Ref)
		}
		if err != nil {
			return nil, err
		}
	}
	if missing, err := r.blobs.missing(ctx, a.needs); err != nil {
		return nil, err
	} else if len(missing) > 0 {
		return nil, &content.MissingError{Refs: missing}
	}
	made := &product{linked: a.linked}
	if r.blobs.lookout.now().GetMayHaveBucket() {
		made.needs = a.needs
	}
	if err := r.blobs.readBack(ctx, made.needs); err != nil {
		return nil, err
	}
	made.result, err = freeze(a.ActionResult)
	return made, err
}

// freeze returns a message that is sent as result is, but whose fields cannot be read. It is one piece of memory for
// the collector, and is never encoded again.
func freeze(result *repb.ActionResult) (*repb.ActionResult, error) {
	encoded, err := proto.Marshal(result)
	if err != nil {
		return nil, err
	}
	frozen := new(repb.ActionResult)
	frozen.ProtoReflect().SetUnknown(encoded)
	return frozen, nil
}

func (a *assembly) need(ref content.Ref) *repb.Digest {
	a.needs = append(a.needs, ref)
	return fromRef(ref)
}

func (a *assembly) list(ctx context.Context, ref content.Ref) ([]content.Entry, error) {
	if ref.Size == 0 {
		return nil, nil
	}
	a.needs = append(a.needs, ref)
	data, err := a.blobs.readOne(ctx, ref)
	if err != nil {
		return nil, err
	}
	directory, err := content.DecodeDirectory(data)
	if err != nil {
		return nil, err
	}
	return directory.Entries, nil
}

func (a *assembly) addOutputs(ctx context.Context, ref content.Ref) error {
	outputs, err := a.list(ctx, ref)
	for _, output := range outputs {
		path, err := url.PathUnescape(output.Name)
		switch {
		case err != nil:
			return err
		case strings.HasSuffix(output.Name, step.TreeSuffix):
		case output.Kind == content.KindFile:
			file := &repb.OutputFile{Path: path, Digest: a.need(output.Ref), IsExecutable: output.Executable}
			a.OutputFiles = append(a.OutputFiles, file)
		case output.Kind == content.KindLink:
			a.addLink(path, output.Target, content.Find(outputs, output.Name+step.TreeSuffix))
		default:
			tree := content.Find(outputs, output.Name+step.TreeSuffix)
			if err := a.addDirectory(ctx, path, output.Ref, tree); err != nil {
				return err
			}
		}
	}
	return err
}

// addLink lists a link for every version of the API, since reclient asks as 2.1 does, and reads as 2.0 does.
// That version knows only links to files and to directories, so a link that leads to neither counts as one to a file.
//
//nolint:staticcheck // the fields of 2.0 are deprecated
func (a *assembly) addLink(path, target string, kind *content.Node) {
	link := &repb.OutputSymlink{Path: path, Target: target}
	a.OutputSymlinks = append(a.OutputSymlinks, link)
	linked, typed := content.KindFile, &a.OutputFileSymlinks
	if kind != nil && kind.Target == step.LinkedDirectory {
		linked, typed = content.KindDirectory, &a.OutputDirectorySymlinks
	}
	if *typed = append(*typed, link); kind == nil {
		return
	} else if a.linked == nil {
		a.linked = map[string]content.Kind{}
	}
	a.linked[path] = linked
}

var errBadTree = errors.New("a builder has stored a directory without a sound Tree")

func (a *assembly) addDirectory(ctx context.Context, path string, root content.Ref, tree *content.Node) error {
	if tree == nil {
		return errBadTree
	} else if path == "." {
		path = ""
	}
	a.OutputDirectories = append(a.OutputDirectories,
		&repb.OutputDirectory{Path: path, TreeDigest: a.need(tree.Ref), RootDirectoryDigest: a.need(root)})
	rest, err := a.blobs.readOne(ctx, tree.Ref)
	for len(rest) > 0 { // each field has a tag of one byte, and is a Directory
		data, length := protowire.ConsumeBytes(rest[1:])
		directory, err := content.DecodeDirectory(data)
		if length < 0 || err != nil {
			return errBadTree
		}
		a.needs, rest = append(a.needs, directory.Below()...), rest[1+length:]
	}
	return err
}
