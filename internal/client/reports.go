package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// Reports holds what is in some steps' directories of reports.
type Reports map[content.Ref][]content.Entry

// PeekAtReports is for a listing, and so does not wait long for the cache. It leaves out those that it cannot get.
func (c *Client) PeekAtReports(ctx context.Context, steps []Step) Reports {
	ctx, cancel := context.WithTimeout(ctx, lostPatience+time.Duration(len(steps))*time.Millisecond)
	defer cancel()
	reports, _ := c.listReports(ctx, steps)
	return reports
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

// SaveReports writes each report to dir/STEP/NAME, and replaces only what Save would. If those of some steps
// are gone, it still writes the others.
func (c *Client) SaveReports(ctx context.Context, steps []Step, dir string, sealed *Sealed) error {
	reports, listing := c.listReports(ctx, steps)
	if _, some := errors.AsType[*content.MissingError](listing); listing != nil && !some {
		return listing
	}
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	dir = realPath(dir)
	placed := placeReports(steps, reports)
	if sealed == nil || sealed.mayLieAt(dir, placed) {
		var err error
		if placed, err = overEarlierOutputs(ctx, "--reports", placed, dir); err != nil {
			return err
		}
	}
	noteChosen(placed, dir)
	return cmp.Or(writeBelow(ctx, c.store, placed, dir), listing)
}

// placeReports names each report by its path. A step whose name is no path, or is taken, gets one with a ^ and its id.
// The steps are sorted by name, so each comes before those that lie below it.
func placeReports(steps []Step, reports Reports) (placed []content.Entry) {
	const nameBytes, idDigits = 200, 16
	isStep, isReport := map[string]bool{".": true}, map[string]bool{}
	for _, s := range steps {
		if len(reports[s.Reports]) == 0 {
			continue
		}
		dir, free := s.Name, recipe.CheckPath(s.Name) == nil && !isStep[s.Name]
		for above := dir; free && above != "."; above = path.Dir(above) {
			free = !isReport[above]
		}
		if !free {
			dir = fmt.Sprintf("%s^%.*s", step.Shorten(url.PathEscape(s.Name), nameBytes), idDigits, s.ID.Hex())
		}
		isStep[dir] = true
		for _, report := range reports[s.Reports] {
			report.Name = dir + "/" + report.Name
			placed, isReport[report.Name] = append(placed, report), true
		}
	}
	return placed
}

// mayLieAt is false if no source is at, above or below the first name of any of the paths.
func (s *Sealed) mayLieAt(dir string, placed []content.Entry) bool {
	names := make([]string, len(placed))
	for i := range placed {
		names[i], _, _ = strings.Cut(placed[i].Name, "/")
	}
	inSource, err := checkSave(dir, names, s.paths)
	return inSource || err != nil
}

// writeBelow fetches all entries together, and then moves each to the path that is its name.
func writeBelow(ctx context.Context, store content.Store, placed []content.Entry, dir string) (err error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	scratch := ".quarry-" + rand.Text()
	defer func() { err = errors.Join(err, root.RemoveAll(scratch), root.Close()) }()
	numbered := make([]content.Entry, len(placed))
	for i := range placed {
		numbered[i] = content.Entry{Name: strconv.Itoa(i), Node: placed[i].Node}
	}
	err = filetree.WriteAll(ctx, store, numbered, dir+"/"+scratch)
	for i := 0; i < len(placed) && err == nil; i++ {
		err = cmp.Or(root.MkdirAll(path.Dir(placed[i].Name), 0o777), root.RemoveAll(placed[i].Name))
	}
	for i := 0; i < len(placed) && err == nil; i++ {
		to := placed[i].Name
		if _, free := root.Lstat(to); free == nil {
			return fmt.Errorf("the disk of %s takes %q for another report, as when names differ only in case", dir, to)
		}
		err = root.Rename(scratch+"/"+numbered[i].Name, to)
	}
	return err
}
