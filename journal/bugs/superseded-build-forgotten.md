# The chaos tool asked too late about a superseded build

**Found by.** CI, once: `TestABuildThatAFaultOffersIsWaitedFor` said that a build had never ended.

**Cause.** The tool, not the product. Its client superseded a build, waited for the successor, and only then asked about the first. The successor was at `batch`, and the builder with free slots was being killed again and again. By its log, that builder started too slowly on the busy machine to take a step, so the successor must have waited behind the long ones. The first build was rightly forgotten after the test's retention time of 20 s, and the record had no end for it.

**Wrong guess.** I first thought that long steps which took the slots first were enough. They were not: five such runs passed, four of them on one core. With a retention time of 8 s on one core, the old tool gave the very violation of CI, and the new one passed.

**Fix.** The successor is accepted first, and then joined by its key beside the wait for the first build. No limit, seed or rule of the judge has changed.
