package seal

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo/memotest"
)

func TestAMemoryWeighsWhatItKeeps(t *testing.T) {
	for _, text := range []string{`{}`, `{"run":["a"]}`, `{"inputs":{"a":"./a","b":"./b","c":"./c/d"}}`} {
		m := NewMemory()
		memotest.Weighs(t, func() {
			for file := range 5 {
				steps := make([]string, 10_000)
				for i := range steps {
					steps[i] = fmt.Sprintf(`"%d%x":%s`, file, i, text)
				}
				data := fmt.Appendf(nil, `{"steps":{%s},"outputs":{"out":"%d0^out"}}`, strings.Join(steps, ","), file)
				sealer := NewSealer(anyFiles{data}, new(content.Bundle))
				sealer.Memory = m
				if _, _, err := sealer.Seal(t.Context(), "build.json"); err != nil {
					t.Fatal(err)
				}
			}
		}, func() int64 { return m.sections.Weight() + m.pages.Weight() + m.runs.Weight() })
	}
}
