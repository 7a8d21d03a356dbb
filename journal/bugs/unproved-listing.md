# `steps` listed an incomplete directory with no warning

**Found by.** A reader of the journal.

**How it showed.** Beside a dead cache node, a failed build's directory lacked something below its top, and `steps --json` listed it like any other.

**Cause.** The leader rightly named no loss that it could not prove, and did not say that it had doubts. The client asks only about the top of each output.

**Fix.** The lines say that they are unproved, and the client warns.

**Tests.** `TestAListingWarnsOfADirectoryThatADeadNodeMayComplete`.
