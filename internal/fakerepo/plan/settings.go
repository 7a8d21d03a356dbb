package plan

import (
	"fmt"
	"math"
	"time"
)

// MinSize is the size of the smallest output: room for the header that the toolchain writes.
const MinSize = 32

// Settings fix how long each step takes and how much it writes. Scales of 1 are a real monorepo's.
type Settings struct {
	Seed        uint64
	TimeScale   float64
	OutputScale float64
	// ConfigureScale multiplies the 5 to 12 s that configure takes. At 0 it only does its work.
	ConfigureScale float64
	// PackageScale multiplies the megabyte of each program that the last step packs. At 0 it takes only stamps.
	PackageScale float64
	// Compressible makes outputs that zstd shrinks to about a quarter, as it does real ones. Otherwise they are noise.
	Compressible bool
	// TestSeconds is the duration of the median test, before TimeScale. At 0 there are no tests.
	TestSeconds float64
	// Memory is how many bytes the usual step holds. One in 100 holds 8 to 30 times as many, and none declares any.
	Memory int
}

// Compresses reports whether the output of a size compresses. A command states only sizes, so the odd ones do.
func Compresses(size int) bool { return size%2 == 1 }

const settingsFormat = "v4,%d,%g,%g,%g,%g,%t,%g,%d"

// String gives the one word that ParseSettings reads.
func (s Settings) String() string {
	return fmt.Sprintf(settingsFormat,
		s.Seed, s.TimeScale, s.OutputScale, s.ConfigureScale, s.PackageScale, s.Compressible, s.TestSeconds, s.Memory)
}

// ParseSettings reads what String wrote.
func ParseSettings(text string) (Settings, error) {
	var s Settings
	if _, err := fmt.Sscanf(text, settingsFormat, &s.Seed, &s.TimeScale, &s.OutputScale, &s.ConfigureScale,
		&s.PackageScale, &s.Compressible, &s.TestSeconds, &s.Memory); err != nil {
		return s, fmt.Errorf("%q does not have the form %s: %w", text, settingsFormat, err)
	}
	return s, nil
}

// ConfigureTime returns how long configure takes in a commit, given the meaning of its revision file.
func (s Settings) ConfigureTime(revision uint64) time.Duration {
	const shortest, longest = 5.0, 12.0
	return time.Duration((shortest + (longest-shortest)*uniform(revision)) * s.ConfigureScale * float64(time.Second))
}

// packageTime leaves the last step the time to read its inputs, however far durations are shrunk.
func (s Settings) packageTime() time.Duration {
	return time.Duration(max(2*s.TimeScale, 0.4*s.PackageScale) * float64(time.Second))
}

// duration follows a published Chromium build for compiles: log-normal, median 1.7 s, σ 1.0.
func (s Settings) duration(verb Verb, name string) time.Duration {
	const longest = 30.0
	median, sigma := 0.2, 0.5
	switch verb {
	case Compile:
		median, sigma = 1.7, 1.0
	case Link:
		median = 2.0
	}
	seconds := min(LogNormal(Hash(name)^s.Seed, median, sigma), longest) * s.TimeScale
	return time.Duration(seconds*1e6) * time.Microsecond
}

func (s Settings) memory(name string) int {
	const hungryOneIn, least, most = 100, 8, 30
	draw := Mix(Hash(name) + s.Seed)
	if draw%hungryOneIn != 0 {
		return s.Memory
	}
	return int(float64(s.Memory) * (least + (most-least)*uniform(draw)))
}

// size makes outputs average about 125 KB. Archives and programs are the 4% that pass 2 MiB.
func (s Settings) size(verb Verb, file string) int {
	draw := ^(Hash(file) ^ s.Seed)
	var size float64
	switch verb {
	case Archive, Link:
		size = 2<<20 + LogNormal(draw, 150e3, 1.0)
	case Compile:
		size = LogNormal(draw, 20e3, 1.0)
	default:
		size = LogNormal(draw, 2e3, 0.5)
	}
	even := max(int(size*s.OutputScale), MinSize) &^ 1
	if s.Compressible {
		return even + 1
	}
	return even
}

// LogNormal turns any number into a draw from a log-normal distribution.
func LogNormal(draw uint64, median, sigma float64) float64 {
	return median * math.Exp(sigma*math.Sqrt2*math.Erfinv(2*uniform(draw)-1))
}

func uniform(draw uint64) float64 { return (float64(Mix(draw)>>12) + 0.5) / (1 << 52) }

// Mix scrambles a number, one to one (SplitMix64's finalizer).
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Hash is a hash of a name that is the same in every process.
func Hash(name string) uint64 {
	hash := uint64(len(name))
	for i := range len(name) {
		hash = (hash ^ uint64(name[i])) * 0x100000001b3
	}
	return Mix(hash)
}
