package content_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func numberedMounts(format string, count, perDirectory int) (mounts []content.Mount) {
	for i := range count {
		mounts = append(mounts, content.Mount{Path: fmt.Sprintf(format, i/perDirectory, i), Node: file(fmt.Sprint(i))})
	}
	return mounts
}

func BenchmarkMerge(b *testing.B) {
	s := shelf{}
	grouped := func(mounts []content.Mount, source string) []content.Mount {
		root, made, _ := content.Merge(mounts, nil)
		for _, directory := range made {
			s[directory.Ref] = directory
		}
		return []content.Mount{{Path: ".", Node: root}, {Path: source, Node: file("source")}}
	}
	for name, mounts := range map[string][]content.Mount{
		"headers apart":    grouped(numberedMounts("module%d/include/api%03d.h", 200, 40), "module2/unit.c"),
		"headers beside":   grouped(numberedMounts("module%d/api%03d.h", 200, 200), "module0/api100.c"),
		"a flat directory": grouped(numberedMounts("%d-%05d.h", 16_000, 16_000), "0-08000.c"),
		"separate headers": numberedMounts("module%d/include/api%03d.h", 200, 40),
		"40000 objects":    numberedMounts("obj/module%03d/unit%05d.o", 40_000, 100),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, _, err := content.Merge(mounts, s.get); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(name+", root alone", func(b *testing.B) {
			for b.Loop() {
				if _, _, err := content.MergeRoot(content.MaxMergeEntries, mounts, s.get); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
