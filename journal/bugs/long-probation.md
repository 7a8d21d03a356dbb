# A healed builder stayed out for minutes

**How it showed.** After its starvation had ended, a builder showed "it was slow a moment ago" for 76 s, and so was not `synced`.

**The cause.** A builder that gives steps back rests for a time that doubled up to 300 s, whatever had healed meanwhile. The checks of the promises allow 120 s.

**The fix.** The rest ends at 80 s.

**Test.** `TestABuilderThatWasOftenSlowIsSoonWellAgain`.

**Cost.** A link that stays slow is tried with real steps every 80 s in place of every 300. Not measured.
