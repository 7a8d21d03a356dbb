package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"html/template"
	"io"
	"mime"
	"net/http"
	"net/url"
	"path"
	"strconv"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/safe"
)

const (
	// maxShownBytes bounds a file that is shown as text or read as a report, and a directory's listing.
	maxShownBytes = 8 << 20
	maxMemberRows = 1000
	// filePolicy gives a user's file an origin of its own and no scripts, should a browser ever render it.
	filePolicy = "default-src 'none'; sandbox"
)

// linkTo returns the query that names an entry, for the paths file, text and directory.
func linkTo(entry content.Entry) template.URL {
	query := url.Values{
		"name":   {path.Base(name(entry.Name))},
		"digest": {entry.Digest.String()},
		"size":   {fmt.Sprint(entry.Size)},
	}
	return template.URL("?" + query.Encode()) //nolint:gosec // Encode has escaped it.
}

func refOf(r *http.Request) (ref content.Ref, err error) {
	ref.Size, _ = strconv.ParseInt(r.FormValue("size"), 10, 64) // the cache has nothing of a wrong size
	if ref.Digest, err = content.ParseDigest(r.FormValue("digest")); err != nil || ref.Size < 0 {
		return ref, &requestError{http.StatusNotFound, "That is not the address of a file."}
	}
	return ref, nil
}

// readSmall refuses a large blob without asking for it.
func readSmall(ctx context.Context, farm *client.Client, ref content.Ref) (data []byte, err error) {
	if ref.Size > maxShownBytes {
		return nil, &requestError{
			http.StatusRequestEntityTooLarge,
			fmt.Sprintf(
				"It has %s, and at most %d MiB are shown. Download it, or use 'quarry get'.",
				size(ref.Size),
				maxShownBytes>>20,
			),
		}
	}
	err = farm.Store().Fetch(ctx, []content.Ref{ref}, func(_ content.Ref, fetched []byte) error {
		data = append(data, fetched...)
		return nil
	})
	return data, err
}

// text shows a file, whatever it holds, as plain text.
func (d *Dashboard) text(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", filePolicy)
	ref, err := refOf(r)
	var data []byte
	if err == nil {
		data, err = readSmall(r.Context(), d.farm, ref)
	}
	if err != nil {
		http.Error(w, reasonOf(err), statusOf(err))
		return
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	_, _ = io.WriteString(w, safe.Plain(string(data))) // the browser has gone
}

// download sends a file once all of it is verified.
func (d *Dashboard) download(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", filePolicy)
	ref, err := refOf(r)
	saved := &attachment{w: w, name: cmp.Or(r.FormValue("name"), "file")}
	if err == nil {
		err = d.farm.Cat(r.Context(), ref.Digest, saved)
	}
	switch {
	case err == nil:
		saved.begin() // of an empty file
	case saved.begun:
		panic(http.ErrAbortHandler) // so that the browser does not take a part for the whole
	default:
		http.Error(w, reasonOf(err), statusOf(err))
	}
}

type attachment struct {
	w     http.ResponseWriter
	name  string
	begun bool
}

func (a *attachment) begin() {
	if !a.begun {
		a.begun = true
		a.w.Header().Set("Content-Type", "application/octet-stream")
		a.w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": a.name}))
	}
}

func (a *attachment) Write(data []byte) (int, error) {
	a.begin()
	return a.w.Write(data)
}

func loadDirectory(ctx context.Context, farm *client.Client, ref content.Ref) ([]content.Entry, error) {
	data, err := readSmall(ctx, farm, ref)
	if err != nil {
		return nil, err
	}
	directory, err := content.DecodeDirectory(data)
	if err != nil {
		return nil, &requestError{http.StatusNotFound, "That is not a directory."}
	}
	return directory.Entries, nil
}

type directoryView struct {
	Name    string
	Digest  content.Digest
	Members excerpt[content.Entry]
}

func (v directoryView) tabTitle() string { return name(v.Name) }

func (d *Dashboard) directory(r *http.Request, _ *health) (directoryView, error) {
	ref, err := refOf(r)
	var members []content.Entry
	if err == nil {
		members, err = d.ask.directory(ref)
	}
	return directoryView{r.FormValue("name"), ref.Digest, first(maxMemberRows, members)}, err
}
