# `put oci:` refused sound images

**Found by.** A tester of outside formats.

**How it showed.** Exit 2 for an index with `amd64` and `amd64/v2`, or with one image in two compressions, and for a layer of umoci's that puts a directory over a file.

**Cause.** It wanted exactly one image to fit. And it took a whiteout below a lower layer's file for an error.

**Fix.** Of one image's forms it takes the first, of the least demanding variant, and passes over artifacts and unknown types. A whiteout below what is no directory hides nothing.

**Tests.** `TestTheFirstPlainFormOfAnImageIsTaken`, `TestAWhiteoutBelowAFileHidesNothing`.
