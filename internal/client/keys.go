package client

// A sealed recipe may hold git's answers and the client's own program. Those change with a fetch, a tag or an upgrade,
// though the user asks for the same. This file keeps a repeated key from being refused for them.
// See journal/bugs/key-refused-for-gits-answers.md.

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/wire"
)

// versionAnswers say which commit and branch a checkout has, and what git describe makes of them.
var versionAnswers = []answers.File{
	answers.Commit, answers.Branch, answers.Abbrev, answers.Commits, answers.Tags, answers.Outline, answers.IsDirty,
}

// mayDrift reports whether the recipe holds git's answers or the program.
func (s *Sealed) mayDrift() bool { return s.snapshot.Answers != nil || s.snapshot.Program != nil }

// despiteDrift takes the outcome of a submission. If its key was refused for nothing that the user has changed, it
// submits again.
func (s *submission) despiteDrift(ctx context.Context, refusal error) error {
	for range 4 { // a key for the release, one for the version, the end of wariness, and the earlier recipe
		if !isKeyTaken(refusal) || !s.sealed.mayDrift() {
			break
		}
		switch suffix, earlier, err := s.excuse(ctx, refusal); {
		case suffix != "":
			s.options.Key += suffix
		case s.wary: // if the key's build has failed, this one takes its place, whatever that asked for
			s.wary = false
		case earlier != nil:
			s.earlier = earlier
			return s.client.unlessSilent(ctx, s.run)
		default:
			return cmp.Or(err, refusal)
		}
		refusal = s.client.unlessSilent(ctx, s.run)
	}
	return refusal
}

// excuse compares the submission with that of the key's build. It returns the recipe of that build if it will do, or
// what makes a key for this version or release. If the user has asked for something else, it returns neither.
func (s *submission) excuse(ctx context.Context, refusal error) (suffix string, earlier *wire.Ref, err error) {
	theirs, err := s.client.requestNamedIn(ctx, refusal)
	if err != nil {
		return "", nil, err
	}
	own := s.request()
	own.User = theirs.GetUser() // a key is one user's
	versions, err := s.compareVersions(ctx, wire.ToRef(theirs.GetRecipe()))
	sameVersion := versions.own == versions.theirs
	if own.Recipe = theirs.GetRecipe(); !sameVersion { // a job names its group after its branch
		own.Supersede = theirs.GetSupersede()
	}
	switch program := s.sealed.snapshot.Program; {
	case err != nil || !proto.Equal(own, theirs):
	case versions.alike && sameVersion:
		earlier = theirs.GetRecipe()
	case versions.alike:
		suffix = "/git " + content.Sum([]byte(versions.own)).Hex()
	case s.sealed.source.Text != nil && program != nil: // the program has written the recipe, and another may do so otherwise
		if same, err := s.client.refersTo(ctx, wire.ToRef(theirs.GetRecipe()), *program); err != nil || same {
			return "", nil, err
		}
		suffix = "/program " + program.Digest.Hex()
	}
	return suffix, earlier, err
}

// refersTo reports whether a recipe in the cache has some content among its inputs.
func (c *Client) refersTo(ctx context.Context, ref content.Ref, node content.Node) (bool, error) {
	root, err := decodeBlob(ctx, c, ref, recipe.DecodeRoot)
	if err != nil {
		return false, err
	}
	isNode := func(reference recipe.Reference) bool { return reference.Content == node }
	found := slices.ContainsFunc(root.First.References, isNode)
	for at := 0; at < len(root.Pages) && !found; at++ {
		page, err := decodeBlob(ctx, c, root.Pages[at].Ref, recipe.DecodePage)
		if err != nil {
			return false, err
		}
		found = slices.ContainsFunc(page.References, isNode)
	}
	return found, nil
}

// requestNamedIn returns what the build that has a key has asked for.
func (c *Client) requestNamedIn(ctx context.Context, refusal error) (*wire.BuildRequest, error) {
	_, rest, _ := strings.Cut(refusal.Error(), wire.KeyTaken+" ")
	id, _, _ := strings.Cut(rest, ",")
	page, err := c.Builds(ctx, &wire.BuildsRequest{Id: id})
	if err != nil {
		return nil, err
	} else if len(page.GetBuilds()) == 0 { // it has just been forgotten
		return nil, refusal
	}
	return page.GetBuilds()[0].GetRequest(), nil
}

// A versionComparison is that of a sealed recipe with one in the cache.
type versionComparison struct {
	alike       bool   // but for git's answers and the program
	own, theirs string // the digests of the versionAnswers
}

// compareVersions reads both recipes from the cache, so it must follow an upload.
func (s *submission) compareVersions(ctx context.Context, other content.Ref) (v versionComparison, err error) {
	var roots [2]*recipe.Root
	var pages [2][]*recipe.Page
	for i, ref := range []content.Ref{s.sealed.recipe, other} {
		if roots[i], err = decodeBlob(ctx, s.client, ref, recipe.DecodeRoot); err != nil {
			return v, err
		}
		pages[i] = []*recipe.Page{roots[i].First}
	}
	if len(roots[0].Pages) != len(roots[1].Pages) {
		return v, nil
	}
	for at, own := range roots[0].Pages {
		for i := 0; i < len(roots) && own.Ref != roots[1].Pages[at].Ref; i++ {
			page, err := decodeBlob(ctx, s.client, roots[i].Pages[at].Ref, recipe.DecodePage)
			if err != nil {
				return v, err
			}
			pages[i] = append(pages[i], page)
		}
	}
	for at, own := range pages[0] {
		theirs := pages[1][at]
		for i, reference := range own.References[:min(len(own.References), len(theirs.References))] {
			tree := &theirs.References[i].Content
			if program := s.sealed.snapshot.Program; program != nil && reference.Content == *program {
				*tree = *program
			}
			if !slices.Contains(s.sealed.snapshot.Answers, reference.Content) || tree.Kind != content.KindDirectory {
				continue
			}
			if v.own, err = s.client.appendVersion(ctx, v.own, reference.Content.Ref, 0); err != nil {
				return v, err
			} else if v.theirs, err = s.client.appendVersion(ctx, v.theirs, tree.Ref, 0); err != nil {
				return v, err
			}
			*tree = reference.Content
		}
		if !bytes.Equal(own.Append(nil), theirs.Append(nil)) {
			return v, nil
		}
	}
	roots[1].Pages = roots[0].Pages
	v.alike = bytes.Equal(roots[0].Append(nil), roots[1].Append(nil))
	return v, nil
}

// appendVersion describes the versionAnswers below a directory of a tree of answers, which is so many levels down.
func (c *Client) appendVersion(ctx context.Context, text string, dir content.Ref, level int) (string, error) {
	const ofCheckout = 2
	directory, err := decodeBlob(ctx, c, dir, content.DecodeDirectory)
	if err != nil {
		return "", err
	}
	var commits content.Ref // whose name sorts before that of the shallow ones
	for _, entry := range directory.Entries {
		if answers.File(entry.Name) == answers.Commits {
			commits = entry.Ref
		}
		switch {
		case level == ofCheckout && answers.File(entry.Name) == answers.Shallow:
			ends, err := c.endsOfHistory(ctx, entry.Ref, commits)
			if err != nil {
				return "", err
			}
			text += fmt.Sprintln(entry.Name, ends)
		case level == ofCheckout && slices.Contains(versionAnswers, answers.File(entry.Name)):
			text += fmt.Sprintln(entry.Name, entry.Digest)
		case level < ofCheckout && entry.Kind == content.KindDirectory && (level > 0 || entry.Name == answers.Root):
			if text, err = c.appendVersion(ctx, text, entry.Ref, level+1); err != nil {
				return "", err
			}
		}
	}
	return text, nil
}

// endsOfHistory returns those of a shallow clone's last commits that are HEAD's. A fetch of another branch adds others.
func (c *Client) endsOfHistory(ctx context.Context, shallow, commits content.Ref) ([]string, error) {
	asText := func(data []byte) (*string, error) { return new(string(data)), nil }
	ends, err := decodeBlob(ctx, c, shallow, asText)
	if err != nil || *ends == "" {
		return nil, err
	}
	history, err := decodeBlob(ctx, c, commits, asText)
	if err != nil {
		return nil, err
	}
	isOthers := func(name string) bool { return !strings.Contains(*history, name+" commit ") }
	return slices.DeleteFunc(strings.Fields(*ends), isOthers), nil
}

func decodeBlob[T any](ctx context.Context, c *Client, ref content.Ref, decode func([]byte) (*T, error)) (*T, error) {
	var data bytes.Buffer
	if err := c.store.Copy(ctx, ref, &data); err != nil {
		return nil, fmt.Errorf("comparing the recipe with that of the key's build: %w", err)
	}
	return decode(data.Bytes())
}
