# A workspace generator's broken recipe stayed in the trace

**Found by.** A tester of the scheduling core.

**How it showed.** A generator exited with 0, and once left half a recipe. Every later build failed with `invalid_recipe`, and ran nothing.

**Cause.** The entry was recorded before the sealer had read the text.

**Fix.** The generator's own run seals its recipes on trial, with the real sealer's code, and fails for any fault. So it also finds those of a second recipe file, a cycle among files, and a path that leads outside.
Only a path that the inputs lack is passed over, since [adding it mends the build](../workspace-generators.md). The trial goes on after one, so it hides no other fault.

**Cost.** A generator that runs has its recipes sealed twice. A hit costs what it did.

**Test.** `TestARecipeThatNoInputsCouldMendFailsItsGenerator`.
