# Which Go builds Quarry

**The problem.** Go's database of vulnerabilities listed 20 entries for the standard library of 1.26.8, and four for `x/net` 0.60.0. One, in which a `Range` header uses up the processor, names the file server that the dashboard uses.

| option | |
| --- | --- |
| Go 1.26.12, which fixes all 20 | It could not be had where Quarry is developed. The newest that could was 1.27.3, of 19 October 2026. |
| `go 1.27.3` in `go.mod` | Rejected. A Go 1.26 that is set not to download toolchains could no longer build Quarry at all. |
| **`toolchain go1.27.3`, with `go 1.26.8` as the least** | Chosen. An ordinary Go takes it unasked. The release script and `.ci/run` insist on it, so the program that ships is the one that was tested. |

`x/net` went to 0.64.0, which fixes its four. The source of 1.27.3 has the limit on ranges. Which of the other 19 it fixes was not checked, since the database was out of reach. It is older than that list, so probably not all: raise the line again when a later Go can be had.
