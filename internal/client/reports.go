package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Reports holds what is in some steps' directories of reports.
type Reports map[content.Ref][]content.Entry

// PeekAtReports is for a listing, and so does not wait long for the cache. It leaves out those that it cannot get.
// Without an error, those are proved gone.
func (c *Client) PeekAtReports(ctx context.Context, steps []Step) (Reports, error) {
	ctx, cancel := context.WithTimeout(ctx, lostPatience+time.Duration(len(steps))*time.Millisecond)
	defer cancel()
	reports, err := c.listReports(ctx, steps)
	if _, gone := errors.AsType[*content.MissingError](err); gone {
		err = nil
	}
	return reports, err
}

func (c *Client) listReports(ctx context.Context, steps []Step) (Reports, error) {
	reports, asked := Reports{content.Empty: {}}, map[content.Ref]bool{}
	var refs []content.Ref
	for _, s := range steps {
		if s.Reports.Size > 0 && !asked[s.Reports] {
			refs, asked[s.Reports] = append(refs, s.Reports), true
		}
	}
	var mu sync.Mutex
	return reports, c.store.Fetch(ctx, refs, func(ref content.Ref, data []byte) error {
		directory, err := content.DecodeDirectory(data)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			reports[ref] = directory.Entries
		}
		return err
	})
}

// ReadReports returns the bytes of those reports of some steps that are files, by step and name.
func (c *Client) ReadReports(ctx context.Context, steps []Step) (map[step.ID]map[string][]byte, error) {
	reports, err := c.listReports(ctx, steps)
	if err != nil {
		return nil, c.confirmed(ctx, err)
	}
	var refs []content.Ref
	blobs := map[content.Ref][]byte{}
	for _, entries := range reports {
		for _, entry := range entries {
			if _, asked := blobs[entry.Ref]; !asked && entry.Kind == content.KindFile {
				refs, blobs[entry.Ref] = append(refs, entry.Ref), nil
			}
		}
	}
	var mu sync.Mutex
	err = c.store.Fetch(ctx, refs, func(ref content.Ref, data []byte) error {
		mu.Lock()
		defer mu.Unlock()
		blobs[ref] = data
		return nil
	})
	files := map[step.ID]map[string][]byte{}
	for _, s := range steps {
		files[s.ID] = map[string][]byte{}
		for _, entry := range reports[s.Reports] {
			files[s.ID][entry.Name] = blobs[entry.Ref]
		}
	}
	return files, c.confirmed(ctx, err)
}

// SaveReports writes each report of a build to dir/STEP/NAME, and removes the earlier ones of its steps.
// It replaces and removes only what Save would. If some are refused, or gone, it still sees to the others.
func (c *Client) SaveReports(ctx context.Context, id, dir string, disk *Disk) error {
	steps, err := c.Steps(ctx, id)
	if err != nil {
		return err
	}
	reports, listing := c.listReports(ctx, steps)
	if _, some := errors.AsType[*content.MissingError](listing); listing != nil && !some {
		return listing
	}
	page, err := c.Builds(ctx, &wire.BuildsRequest{Id: id})
	if err != nil {
		return err
	}
	into, unknown := c.reportsDirectoryOf(ctx, page.GetBuilds()[0], steps, realPath(dir), disk.Sealed)
	own := findOverlap(into.path, namesOf(placeReports(steps, reports, overlap{})), disk.own, nil)
	placed := placeReports(steps, reports, own)
	names := namesOf(placed)
	var refusal error
	err = filetree.WriteGuarded(ctx, c.store, placed, into.path, func() (moves []filetree.Move, _ error) {
		earlier, err := into.earlier(ctx)
		if err != nil {
			return nil, err
		}
		nodes := map[string]*content.Node{}
		for i := range placed {
			nodes[placed[i].Name] = &placed[i].Node
		}
		g := disk.guard("--reports", into.path, slices.Concat(earlier, names))
		earlier = slices.DeleteFunc(earlier, func(name string) bool { return nodes[name] != nil || g.own.touches(name) })
		for _, name := range slices.Concat(earlier, names) {
			move, err := g.permit(ctx, name, nodes[name])
			moves, refusal = append(moves, move...), cmp.Or(refusal, err)
		}
		writtenRecord.note(g.notes)
		reportedRecord.note(into.marks(placed))
		return moves, nil
	})
	return cmp.Or(err, refusal, listing, unknown)
}

// reportsDirectoryOf returns one that is of use even with an error, though it may then know too few steps.
func (c *Client) reportsDirectoryOf(
	ctx context.Context, build *wire.BuildSummary, steps []Step, dir string, sealed *Sealed,
) (reportsDirectory, error) {
	into := reportsDirectory{path: dir, origin: "^" + string(build.GetRequest().GetTarget()), needs: new(needs)}
	if sealed != nil {
		into.origin = realPath(sealed.source.File) + into.origin
	} else if file := build.GetRecipeFile(); file != 0 {
		into.origin = fmt.Sprint(file) + into.origin
	} else {
		into.origin = wire.ToRef(build.GetRequest().GetRecipe()).Digest.String() + into.origin
	}
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) { // so nothing earlier is there
		return into, nil
	}
	steps, unlisted := c.withSealers(ctx, build.GetId(), steps)
	found, err := c.needsOf(ctx, build.GetRequest(), steps)
	into.needs, found.partial = found, found.partial && build.GetState() == wire.StateFailed
	return into, cmp.Or(unlisted, err)
}

// placeReports names each report by its path. A step whose name is no path, or is taken by another step or by what the
// command has written, gets one with a ^ and its id. The steps are sorted by name, so each comes before those below it.
func placeReports(steps []Step, reports Reports, own overlap) (placed []content.Entry) {
	isStep, isReport := map[string]bool{".": true}, map[string]bool{}
	for _, s := range steps {
		if len(reports[s.Reports]) == 0 {
			continue
		}
		clashes := func(report content.Entry) bool { return own.touches(s.Name + "/" + report.Name) }
		dir := s.Name
		free := recipe.CheckPath(dir) == nil && !isStep[dir] && !slices.ContainsFunc(reports[s.Reports], clashes)
		for above := dir; free && above != "."; above = path.Dir(above) {
			free = !isReport[above]
		}
		if !free {
			dir = fmt.Sprintf("%s%.16s", escapedName(s.Name), s.ID.Hex())
		}
		isStep[dir] = true
		for _, report := range reports[s.Reports] {
			report.Name = dir + "/" + report.Name
			placed, isReport[report.Name] = append(placed, report), true
		}
	}
	return placed
}
