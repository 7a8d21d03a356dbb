# Partly open: a portable result held a part of its mount's path

**How it showed.** A step with `"portable": true` at `/srv/two/app` got the output of one at `/home/one/proj`, though that held `dirname "$PWD"`, the path without its first slash as tar stores it, or `basename "$PWD"`.

**Found by.** A tester of related cases.

**Cause.** Outputs were searched only for a mount's whole path.

**Fix.** They are also searched for the path without its first slash, if it has two names or more, and for each parent but `/` and `/tmp` as a whole word. The fifth version's results are not reused, since `step.Behaviour` has changed.

**Still open.** The last name alone, and a path made from a parent, such as `$(dirname "$PWD")/lib`. No fix was tried. A last name such as `src` or `build` is in most outputs by chance, and a path below a parent may be a neighbour that the command names, as in a dependency file.

**To try.** Let a path below a parent count unless a text that the step saw names it, as `straysUntold` does for looks. If an output holds a mount's last name, make that name one of the record's `Terms`.

**Tests.** `TestPortableResultDoesNotServeWithMostOfItsPath`. `TestPortableResultDoesNotServeWithAPieceOfItsPath` is expected to fail.

**Cost.** One more pass over the outputs for each parent, and no sharing between paths for an output that names one, such as `/home`. Neither is measured.
