package client

import (
	"context"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Statement is an in-toto statement with the predicate of SLSA provenance 1.
type Statement struct {
	Type          string     `json:"_type"`
	Subject       []resource `json:"subject"`
	PredicateType string     `json:"predicateType"`
	Predicate     struct {
		Definition buildDefinition `json:"buildDefinition"`
		Run        runDetails      `json:"runDetails"`
	} `json:"predicate"`
}

type buildDefinition struct {
	Type     string `json:"buildType"`
	External struct {
		Recipe string   `json:"recipe"`
		Target *string  `json:"target,omitempty"`
		User   string   `json:"user"`
		Labels []string `json:"labels,omitempty"`
	} `json:"externalParameters"`
	Internal struct {
		SystemImages []resource   `json:"systemImages,omitempty"`
		Steps        []stepOrigin `json:"steps,omitempty"`
	} `json:"internalParameters"`
	Sources []resource `json:"resolvedDependencies,omitempty"`
}

type runDetails struct {
	Builder struct {
		ID string `json:"id"`
	} `json:"builder"`
	Metadata struct {
		ID       string    `json:"invocationId"`
		Started  time.Time `json:"startedOn"`
		Finished time.Time `json:"finishedOn"`
	} `json:"metadata"`
}

type stepOrigin struct {
	Name    string `json:"name"`
	ID      string `json:"id"`
	Builder string `json:"builder"`
	Image   string `json:"image,omitempty"` // its own
	Seals   bool   `json:"seals,omitempty"` // it only sealed what the generator of that name wrote
}

type resource struct {
	Name   string            `json:"name,omitempty"`
	Digest map[string]string `json:"digest"`
}

// resourceOf gives only a file a "sha256". Verifiers compare that with any file's, whatever the name,
// and an empty file has the digest of an empty directory.
func resourceOf(name string, kind content.Kind, digest content.Digest) resource {
	algorithm := "quarry-" + kind.String()
	if kind == content.KindFile {
		algorithm = "sha256"
	}
	return resource{name, map[string]string{algorithm: digest.Hex()}}
}

// Provenance describes a build that has succeeded. It refuses one that used an entry which is now in quarantine.
func (c *Client) Provenance(ctx context.Context, id string) (*Statement, error) {
	page, err := c.Builds(ctx, &wire.BuildsRequest{Id: id})
	if err != nil {
		return nil, err
	}
	build := page.GetBuilds()[0]
	if len(build.GetParts()) > 0 {
		return nil, inputErrorf("build %s is only a part of what one command did, so it cannot be attested", id)
	} else if build.GetState() != wire.StateSucceeded {
		return nil, inputErrorf("build %s has not succeeded", id)
	}
	s := &Statement{Type: "https://in-toto.io/Statement/v1", PredicateType: "https://slsa.dev/provenance/v1"}
	definition, run, sealed := &s.Predicate.Definition, &s.Predicate.Run, wire.ToRef(build.GetRequest().GetRecipe())
	definition.Type, definition.External.Recipe = "urn:quarry:build:1", sealed.Digest.String()
	definition.External.User, definition.External.Labels = string(build.GetRequest().GetUser()), build.GetLabels()
	if target := build.GetRequest().GetTarget(); target != nil {
		definition.External.Target = new(string(target))
	}
	run.Builder.ID, run.Metadata.ID = "urn:quarry:cluster:"+content.Sum([]byte(c.credential.Authority)).Hex(), id
	run.Metadata.Started = time.UnixMicro(build.GetAccepted()).UTC()
	run.Metadata.Finished = time.UnixMicro(build.GetFinished()).UTC()
	for _, image := range build.GetImages() {
		definition.Internal.SystemImages = append(definition.Internal.SystemImages,
			resourceOf(image.GetPlatform(), content.KindDirectory, wire.ToDigest(image.GetImage())))
	}
	if definition.Internal.Steps, err = c.stepOrigins(ctx, id); err != nil {
		return nil, err
	}
	sources := sourceList{met: map[content.Node]bool{}}
	if err := sources.add(ctx, c, sealed); err != nil {
		return nil, c.confirmed(ctx, err)
	}
	definition.Sources = slices.Concat(sources.list, imagesOf(definition.Internal.Steps))
	if s.Subject, err = c.subjectsOf(ctx, id); err != nil {
		return nil, err
	}
	return s, s.checkNames()
}

// checkNames refuses what JSON would alter.
func (s *Statement) checkNames() error {
	d := &s.Predicate.Definition
	names := append([]string{d.External.User}, d.External.Labels...) // the target is among the subjects
	for _, r := range slices.Concat(s.Subject, d.Sources, d.Internal.SystemImages) {
		names = append(names, r.Name)
	}
	for _, origin := range d.Internal.Steps {
		names = append(names, origin.Name)
	}
	for _, name := range names {
		if !utf8.ValidString(name) {
			return inputErrorf("the name %q is not UTF-8, so no statement can hold it", name)
		}
	}
	return nil
}

func (c *Client) stepOrigins(ctx context.Context, id string) (origins []stepOrigin, _ error) {
	steps, err := c.Steps(ctx, id)
	if err == nil {
		steps, err = c.withSealers(ctx, id, steps)
	}
	if err != nil {
		return nil, err
	}
	var ids []step.ID
	for _, s := range steps {
		if s.Entry != nil {
			ids, origins = append(ids, s.Entry.ID), append(origins, stepOrigin{
				Name: step.ShownName(s.Name), ID: s.ID.String(), Builder: s.Entry.Builder, Seals: step.IsSealerName(s.Name),
			})
		}
	}
	if _, held, err := c.Quarantined(ctx, "", ids); err != nil {
		return nil, err
	} else if len(held) > 0 {
		return nil, inputErrorf("build %s used the step %s, which is in quarantine; build again", id, held[0])
	}
	const questionsAtOnce = 8
	questions, ctx := errgroup.WithContext(ctx)
	questions.SetLimit(questionsAtOnce)
	for i := range origins {
		if !origins[i].Seals { // or else it started no process
			questions.Go(func() error { return c.findImage(ctx, id, &origins[i]) })
		}
	}
	return origins, questions.Wait()
}

// findImage asks how the build resolved a step. A recipe has only a reference, which may select, or name a step.
func (c *Client) findImage(ctx context.Context, build string, origin *stepOrigin) error {
	id, _ := content.ParseDigest(origin.ID)                      // stepOrigins has spelled it
	resolved, err := c.ResolveImage(ctx, build, origin.Name, id) // which is far quicker than by the id alone
	if wire.ToDigest(resolved.GetId()).String() != origin.ID {
		resolved, err = c.ResolveImage(ctx, build, origin.ID, id)
	}
	if image := step.OwnImage(wire.ToMounts(resolved.GetInputs())); image != nil {
		origin.Image = image.Digest.String()
	}
	return err
}

// imagesOf gives each distinct image of the steps the name "/".
func imagesOf(origins []stepOrigin) (images []resource) {
	met := map[string]bool{"": true}
	for _, origin := range origins {
		if !met[origin.Image] {
			digest, _ := content.ParseDigest(origin.Image) // findImage has spelled it
			images, met[origin.Image] = append(images, resourceOf(content.ImagePath, content.KindDirectory, digest)), true
		}
	}
	return images
}

// A sourceList has the distinct content that sealed recipes refer to, but for what is only taken whole as an image.
// Each goes by the path of the first input that takes it.
type sourceList struct {
	list []resource
	met  map[content.Node]bool
}

func (l *sourceList) add(ctx context.Context, c *Client, sealed content.Ref) error {
	opened, err := c.openRecipe(ctx, sealed)
	if err != nil {
		return err
	}
	var named []content.Entry
	note := func(name string, reference *recipe.Reference) {
		if node := reference.Content; reference.Step == "" && !l.met[node] {
			named, l.met[node] = append(named, content.Entry{Name: name, Node: node}), true
		}
	}
	for _, page := range opened.pages {
		for _, s := range page.Steps {
			for _, input := range s.Inputs {
				if reference := &page.References[input.Reference]; input.Path != content.ImagePath {
					note(input.Path, reference)
				} else if len(reference.Selections) > 0 {
					note("", reference)
				}
			}
		}
	}
	for _, output := range opened.Outputs {
		note(output.Name, &output.Reference)
	}
	for _, source := range named {
		if l.list = append(l.list, resourceOf(source.Name, source.Kind, source.Digest)); source.Kind == content.KindRecipe {
			if err := l.add(ctx, c, source.Ref); err != nil {
				return err
			}
		}
	}
	return nil
}

// subjectsOf lists the outputs, and each file below them, since other tools can hash only files.
func (c *Client) subjectsOf(ctx context.Context, id string) (subjects []resource, _ error) {
	result, err := c.Wait(ctx, id, nil)
	if err != nil {
		return nil, err
	} else if len(result.Outputs) == 0 {
		return nil, inputErrorf("build %s has no output to attest", id)
	}
	listings, err := filetree.List(ctx, c.store, result.Outputs)
	if err != nil {
		return nil, c.confirmed(ctx, err)
	}
	for queue := slices.Clone(result.Outputs); len(queue) > 0; queue = queue[1:] {
		entry := queue[0]
		if entry.Kind == content.KindFile || !strings.Contains(entry.Name, "/") {
			subjects = append(subjects, resourceOf(entry.Name, entry.Kind, entry.Digest))
		}
		if entry.Kind == content.KindDirectory {
			for _, member := range listings[entry.Ref] {
				queue = append(queue, content.Entry{Name: entry.Name + "/" + member.Name, Node: member.Node})
			}
		}
	}
	return subjects, nil
}
