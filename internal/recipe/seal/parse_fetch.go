package seal

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

var (
	fetchFields  = []string{"integrity", "urls"}
	fetchOutputs = []string{step.FetchOutput}
)

func (p *parser) parseFetch() {
	at, fetch := p.here(), new(step.Fetch)
	for field := range p.members("a fetch: an object") {
		switch {
		case !slices.Contains(fetchFields, field.text):
			p.unknownField(field, fetchFields)
		case p.acceptNull():
		case field.text == "integrity":
			written := p.value("a hash, such as sha256:HEX")
			integrity, err := step.ParseIntegrity(written.text)
			p.check("integrity", written, err)
			fetch.Integrity = integrity
		default:
			fetch.URLs = p.parseURLs()
		}
	}
	if fetch.Integrity == (step.Integrity{}) || len(fetch.URLs) == 0 {
		p.fail(at, `a fetch needs "integrity" and at least one of "urls"`)
	}
	p.step.Fetch = fetch
}

func (p *parser) parseURLs() (urls []string) {
	for range p.elements("a list of URLs") {
		url := p.value("a URL")
		if _, err := mirror.ParseURL(url.text); err != nil {
			p.fail(url.at, "bad URL: %v", err)
		} else if len(urls) == mirror.MaxURLs {
			p.fail(url.at, "a fetch may have at most %d URLs", mirror.MaxURLs)
		}
		urls = append(urls, url.text)
	}
	return urls
}

// fetchCommand encodes the fetch that was just read.
func (p *parser) fetchCommand(name key) step.EncodedCommand {
	s := &p.step
	s.encoded = recipe.FetchCommand(s.Fetch, s.Timeout).Append(s.encoded[:0])
	if s.Timeout = step.DefaultTimeout; s.needsRun() || len(s.Run)+len(s.inputs) > 0 {
		p.fail(name.at, `step %q has a "fetch", so it takes no other field but "timeout"`, name.text)
	}
	return step.EncodedCommand(p.texts.copy(s.encoded))
}
