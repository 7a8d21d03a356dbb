package ninja

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A result is what became of a step.
type result struct {
	entry  *step.Entry // nil if it failed
	ran    bool
	output string
	seen   *sighting // nil if its record is lost
	files  []file
	deps   []string
}

// A sighting is an observe.Record whose looks are numbers in the build's pathIndex.
type sighting struct {
	*observe.Record
	nodes, listings []uint32
	unbounded       bool // not all that the step looked at could be recorded
}

// A file is one that a step wrote, or a directory that it may have made.
type file struct {
	path   string // in its tree
	id     disk.ID
	node   content.Node
	staged string // where it waits to be moved into place, unless it is there already
}

// A pathIndex numbers the paths in steps' trees, which most steps share. Only number is safe for concurrent use.
type pathIndex struct {
	mu      sync.RWMutex
	numbers map[string]uint32
	paths   []string
	ids     []disk.ID // those of the first paths
}

func (x *pathIndex) number(record *observe.Record) *sighting {
	s := &sighting{Record: record, nodes: make([]uint32, len(record.Looks))}
	var unknown []int
	x.mu.RLock()
	for i, look := range record.Looks {
		var known bool
		if s.nodes[i], known = x.numbers[look.Path]; !known {
			unknown = append(unknown, i)
		}
	}
	x.mu.RUnlock()
	x.mu.Lock()
	if x.numbers == nil {
		x.numbers = map[string]uint32{}
	}
	for _, i := range unknown {
		var known bool
		if s.nodes[i], known = x.numbers[record.Looks[i].Path]; !known {
			path := strings.Clone(record.Looks[i].Path)
			s.nodes[i], x.numbers[path], x.paths = uint32(len(x.paths)), uint32(len(x.paths)), append(x.paths, path)
		}
	}
	x.mu.Unlock()
	for i, look := range record.Looks {
		if s.unbounded = s.unbounded || look.Sight == observe.Whole; look.Sight == observe.Names {
			s.listings = append(s.listings, s.nodes[i])
		}
	}
	clone := func(paths []string) []string {
		return strings.Split(strings.Join(append(paths, ""), "\x00"), "\x00")[:len(paths)]
	}
	s.Record = &observe.Record{Outside: clone(record.Outside), Programs: clone(record.Programs), Removed: clone(record.Removed)} // or they would keep all its bytes alive
	s.HoldsPath, s.Temporary = record.HoldsPath, clone(record.Temporary)
	return s
}

// fromTree returns the file that steps see at a path of their tree.
func (b *build) fromTree(path string) disk.ID {
	part, rest, _ := strings.Cut(path, "/")
	if i, err := strconv.Atoi(part); err == nil && i >= 0 && i < len(b.mounts) {
		return b.files.Below(b.mounts[i], rest)
	}
	return b.files.Below(disk.Root, rest)
}

// identifyPaths finds the file for each path that has a number.
func (b *build) identifyPaths() {
	x := &b.paths
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, path := range x.paths[len(x.ids):] {
		x.ids = append(x.ids, b.fromTree(path))
	}
}

// collect fetches all of a round's results but the files' bytes. It needs no lock.
func (b *build) collect(ctx context.Context, r *round) error {
	lines, err := b.farm.Steps(ctx, r.id)
	if err != nil {
		return err
	}
	byName := make(map[string]*offer, len(r.offers))
	for _, o := range r.offers {
		byName[o.Name()] = o
	}
	r.results = make(map[*offer]*result, len(lines))
	records, logs := map[content.Ref][]*result{}, map[content.Ref][]*result{}
	for _, line := range lines {
		for _, name := range append(line.Also, line.Name) {
			switch o, entry := byName[name], line.Entry; {
			case o == nil || o.job == nil:
			case line.How == "failed":
				r.results[o] = new(result)
			case entry != nil && content.Find(entry.Outputs, step.WorkspaceOutput) != nil:
				r.results[o] = &result{entry: entry, ran: line.How == "ran"}
				records[entry.Observed], logs[entry.Log] = append(records[entry.Observed], r.results[o]), append(logs[entry.Log], r.results[o])
			}
		}
	}
	for _, cause := range append(r.laterFailures, r.failure) {
		if cause == nil || byName[cause.Step] == nil {
			continue
		}
		failed := new(result)
		if record, err := observe.Decode(cause.Observed); err == nil {
			failed.seen = b.paths.number(record)
		}
		r.results[byName[cause.Step]] = failed
	}
	spellings := b.translator.Workspace.Spellings()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return b.listFiles(ctx, r) })
	group.Go(func() error {
		return fetchIfKept(ctx, b.farm.Store(), logs, func(data []byte, results []*result) {
			for _, result := range results {
				result.output = spellings.Localise(string(data))
			}
		})
	})
	group.Go(func() error {
		return fetchIfKept(ctx, b.farm.Store(), records, func(data []byte, results []*result) {
			if record, err := observe.Decode(data); err == nil {
				seen := b.paths.number(record)
				for _, result := range results {
					result.seen = seen
				}
			}
		})
	})
	return group.Wait()
}

// fetchIfKept fetches blobs that are not rebuilt if the cache loses them. So it waits for no proof that they are gone.
func fetchIfKept(ctx context.Context, store content.Store, wanted map[content.Ref][]*result, receive func([]byte, []*result)) error {
	refs := slices.DeleteFunc(slices.Collect(maps.Keys(wanted)), func(ref content.Ref) bool { return ref.Size == 0 })
	err := store.Fetch(content.WithPresumption(ctx, new(content.Presumption)), refs, func(ref content.Ref, data []byte) error {
		receive(data, wanted[ref])
		return nil
	})
	if _, lost := errors.AsType[*content.MissingError](err); lost {
		return nil
	}
	return err
}

func (b *build) listFiles(ctx context.Context, r *round) error {
	var outs []content.Entry
	for _, result := range r.results {
		if result.entry != nil {
			outs = append(outs, content.Entry{Node: *content.Find(result.entry.Outputs, step.WorkspaceOutput)})
		}
	}
	listings, err := filetree.List(ctx, b.farm.Store(), outs)
	if err != nil {
		return err
	}
	for _, result := range r.results {
		var walk func(prefix string, dir content.Ref)
		walk = func(prefix string, dir content.Ref) {
			for _, entry := range listings[dir] {
				if entry.Kind != content.KindDirectory {
					result.files = append(result.files, file{path: prefix + entry.Name, node: entry.Node})
					continue
				}
				result.files = append(result.files, file{path: prefix + entry.Name, node: content.Node{Kind: content.KindDirectory}})
				walk(prefix+entry.Name+"/", entry.Ref)
			}
		}
		if result.entry != nil {
			walk("", content.Find(result.entry.Outputs, step.WorkspaceOutput).Ref)
		}
	}
	return nil
}

// download stages the files that differ from those on the disk, and reads the depfiles.
func (b *build) download(ctx context.Context, r *round) (err error) {
	b.files.Rescan()
	var alike []disk.ID
	depfiles := map[content.Ref][]*offer{}
	for o, result := range r.results {
		result.files = slices.DeleteFunc(result.files, func(f file) bool {
			id := b.fromTree(f.path)
			if o.Depfile != "" && id == b.locate(o.Depfile) && f.node.Kind == content.KindFile {
				depfiles[f.node.Ref] = append(depfiles[f.node.Ref], o)
				return true
			}
			return f.node.Kind == content.KindDirectory && r.base.Has(id)
		})
		for i := range result.files {
			f := &result.files[i]
			if f.id = b.fromTree(f.path); b.files.Stat(f.id).Size == f.node.Size {
				alike = append(alike, f.id)
			}
		}
	}
	b.files.Hash(alike)
	var entries []content.Entry
	staging := b.temporaryName()
	for _, result := range r.results {
		for i := range result.files {
			if f := &result.files[i]; f.node.Kind != content.KindDirectory && !b.isInPlace(f) {
				entries = append(entries, content.Entry{Name: strconv.Itoa(len(entries)), Node: f.node})
				f.staged = staging + "/" + entries[len(entries)-1].Name
			}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	if len(entries) > 0 {
		group.Go(func() error { return filetree.WriteUnsynced(ctx, b.farm.Store(), entries, staging) })
	}
	group.Go(func() error {
		return b.farm.Store().Fetch(ctx, slices.Collect(maps.Keys(depfiles)), func(ref content.Ref, data []byte) error {
			for _, o := range depfiles[ref] {
				depfile, _ := manifest.ParseDepfile(b.translator.RestoreDepfile(&o.Step, data)) // a damaged one names nothing
				r.results[o].deps = depfile.Inputs
			}
			return nil
		})
	})
	b.await(func() { err = group.Wait() })
	return err
}

// isInPlace reports whether the disk has a file as the step's command would have left it.
func (b *build) isInPlace(f *file) bool {
	stat := b.files.Stat(f.id)
	return (stat.IsLink() || stat.Size == f.node.Size && stat.Links == 1 && b.hasPlainMode(stat)) && b.files.Node(f.id) == f.node && !b.isMarked(f.id)
}

// isMarked reports whether a file has an owner or an attribute that a new one would not get.
func (b *build) isMarked(id disk.ID) bool {
	stat := b.files.Stat(id)
	return stat.IsRegular() &&
		(int(stat.User) != os.Geteuid() && stat.User != b.files.Stat(b.dir).User ||
			disk.HasGivenAttributes(b.files.Path(id)))
}

// hasNewMode reports whether a file has the mode that a command gets if it asks for none.
func (b *build) hasNewMode(stat disk.Stat) bool {
	return stat.Mode&0o7777 == 0o666&^b.surroundings.umask
}

// hasPlainMode reports whether a file has the mode that a new one gets, which is all that content can keep.
func (b *build) hasPlainMode(stat disk.Stat) bool {
	mode := stat.Mode & 0o7777
	return mode == 0o666&^b.surroundings.umask || mode == 0o777&^b.surroundings.umask
}
