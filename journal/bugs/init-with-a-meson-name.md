# `quarry init app` spoils a Meson project whose `app` lies in a subdirectory

**Found by** a tester of daily work. It is open.

**How it shows.** `init` succeeds, and every build and test then fails with `unknown target`.

**Cause, as read.** Its targets go to a lookup that knows only paths.

**A fix to try.** Look them up by name too.

**Test.** `init-with-a-meson-programs-name-fails-every-build.sh`, in `test/known`, is marked.
