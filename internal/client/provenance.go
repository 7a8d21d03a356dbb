package client

import (
	"context"
	"slices"
	"strings"
	"time"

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
	if definition.Sources, err = c.sourcesOf(ctx, sealed.Digest, map[content.Digest]bool{}); err != nil {
		return nil, err
	}
	s.Subject, err = c.subjectsOf(ctx, id)
	return s, err
}

func (c *Client) stepOrigins(ctx context.Context, id string) (origins []stepOrigin, _ error) {
	steps, err := c.Steps(ctx, id)
	if err != nil {
		return nil, err
	}
	var ids []step.ID
	for _, s := range steps {
		if s.Entry != nil {
			ids, origins = append(ids, s.Entry.ID), append(origins, stepOrigin{s.Name, s.ID.String(), s.Entry.Builder})
		}
	}
	_, held, err := c.Quarantined(ctx, "", ids)
	if len(held) > 0 {
		return nil, inputErrorf("build %s used the step %s, which is in quarantine; build again", id, held[0])
	}
	return origins, err
}

// sourcesOf lists the distinct content that a sealed recipe, and those that it names, refer to.
// Each goes by the path of the first input that takes it.
func (c *Client) sourcesOf(
	ctx context.Context, sealed content.Digest, met map[content.Digest]bool,
) (sources []resource, _ error) {
	root, err := fetchDecoded(ctx, c, sealed, recipe.DecodeRoot)
	if err != nil {
		return nil, err
	}
	var named []content.Entry
	note := func(name string, reference *recipe.Reference) {
		if digest := reference.Content.Digest; reference.Step == "" && !met[digest] {
			named, met[digest] = append(named, content.Entry{Name: name, Node: reference.Content}), true
		}
	}
	for page, rest := root.First, root.Pages; ; rest = rest[1:] {
		for _, s := range page.Steps {
			for _, input := range s.Inputs {
				note(input.Path, &page.References[input.Reference])
			}
		}
		if len(rest) == 0 {
			break
		} else if page, err = fetchDecoded(ctx, c, rest[0].Digest, recipe.DecodePage); err != nil {
			return nil, err
		}
	}
	for _, output := range root.Outputs {
		note(output.Name, &output.Reference)
	}
	for _, source := range named {
		var below []resource
		if source.Kind == content.KindRecipe {
			if below, err = c.sourcesOf(ctx, source.Digest, met); err != nil {
				return nil, err
			}
		}
		sources = append(append(sources, resourceOf(source.Name, source.Kind, source.Digest)), below...)
	}
	return sources, nil
}

func fetchDecoded[T any](
	ctx context.Context, c *Client, digest content.Digest, decode func([]byte) (*T, error),
) (*T, error) {
	var data strings.Builder
	if err := c.Cat(ctx, digest, &data); err != nil {
		return nil, err
	}
	return decode([]byte(data.String()))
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
