# Wrong entries outlived their fixes

**How it showed.** A result that an old builder had got wrong was still a hit after the upgrade that mended the builder.

**Cause.** No part of an identity said how builders behave.

**Fix.** `step.Behaviour` is stamped on the last 8 bytes of the image that a builder announces. The families of a step with its own root keep that stamp, and drop the rest of the image.
A new domain for identities would have made old builds unreadable, since `quarry steps` evaluates them again. Their records hold their images, so with the stamp there they keep their identities, and no stored format changes.

The ledger still has the old image until a new builder has joined, and a build that was accepted then would have had old hits. So an unfinished build ignores an image of another version. It waits, and starts again on the next image.

**Tests.** `TestAStepWithItsOwnRootIgnoresTheSystemButNotTheBehaviour` and `TestOnlyAFinishedBuildKeepsTheImageOfAnotherBehaviour`. `TestWhatAStepSeesHasItsVersion` holds what a step sees to a file that is named after the version.
I also upgraded a cluster of 7e6c6bb by hand, builder last: its finished build listed the same step, and its unfinished one and a new one ran anew.

**Cost.** Every step runs once more. An image has 192 bits of hash in place of 256. A build that ends before any new builder has joined lists its steps as under the old image.
