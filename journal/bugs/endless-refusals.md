# A call for an object that the bucket always refuses never ended

**How it showed.** By reading, and then in a test. A bucket answered 500 for one object, and served all else. A gateway repeated the request for ever, and told its caller that it was getting on.

**Cause.** The bytes of a repeat, and of its refusal, were progress unless the bucket's latest answer to anyone was a refusal. The check of its health succeeds every 2 s.

**Fix.** Each call counts its own refusals. After three without another answer, its bytes are no progress, so the caller gives up after its patience. `TestARequestThatIsAlwaysRefusedIsNoProgressThoughOthersSucceed` shows it.

**Cost.** A request that was refused three times must then be done within the caller's patience.
