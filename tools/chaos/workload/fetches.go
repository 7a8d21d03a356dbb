package workload

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Mirror serves the files of Fetching jobs at /MANNER/NAME. Only one manner gives the right bytes.
var Mirror = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	manner, name, _ := strings.Cut(r.URL.Path[1:], "/")
	file := mirrored(name)
	switch manner {
	case "honest":
		time.Sleep(200 * time.Millisecond) // for faults to strike, and for other builds to join
	case "lying":
		file = strings.ToLower(file)
	case "stalling":
		w.Header().Set("Content-Length", strconv.Itoa(len(file)))
		fmt.Fprint(w, file[:len(file)/2])
		time.Sleep(time.Second)
		return
	case "vanishing":
		panic(http.ErrAbortHandler)
	default:
		http.NotFound(w, r)
		return
	}
	fmt.Fprint(w, file)
})

// FetchStep is the name of the fetch. Its log tells which URLs were tried, and those may be another job's.
const FetchStep = "file"

var badManners = []string{"lying", "stalling", "vanishing", "lacking"}

func mirrored(name string) string { return repeat("FILE "+name, 100_000) }

// fetched names the file, which neighbouring revisions share. Each gives other URLs for it.
func (j Job) fetched() string { return fmt.Sprint(j.Run, "-", j.Revision/len(badManners)) }

// SharingAFile returns one of the revisions that fetch the nth file.
func SharingAFile(n int, rng *rand.Rand) int { return n*len(badManners) + rng.IntN(len(badManners)) }

type fetch struct {
	URLs      []string `json:"urls"`
	Integrity string   `json:"integrity"`
}

func (j Job) fetching() (recipe, table) {
	manners := []string{badManners[j.Revision%len(badManners)]}
	if !j.DeadEnd {
		manners = append(manners, "honest")
	}
	source := &fetch{Integrity: regular(mirrored(j.fetched())).Digest}
	for _, manner := range manners {
		source.URLs = append(source.URLs, j.Mirror+"/"+manner+"/"+j.fetched())
	}
	return recipe{
		Steps: map[string]step{
			FetchStep: {Fetch: source},
			"use": {
				Inputs: table{"file": FetchStep + "^out", "in": "./in"}, Run: shell("cat in file >out"),
				Outputs: table{"out": "out"},
			},
		},
		Outputs: table{"out": "use^out"},
	}, table{"in": j.Name()}
}
