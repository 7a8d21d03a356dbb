# `attest` left out a step's image, or gave another digest for it

**Found by.** A tester of outside formats.

**How it showed.** No source was named `/` if an earlier step took the image as an input. With `REFERENCE/rootfs`, `/` had the digest of the directory around it.

**Cause.** Images were read from the recipe's references, with one name for each digest, whatever its kind.

**Fix.** The client asks how the build resolved each step, which also covers images that steps make, and generated recipes. Each step has its `image`, and each distinct one is a source named `/`.

**Cost and limits.** One call for each step.

**Tests.** `TestAStatementNamesEachStepsImage`.
