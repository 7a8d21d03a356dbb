# One user's flood of actions had another's refused

**How it showed.** A user with no action got `RESOURCE_EXHAUSTED`, without a time to try again. Nothing bounded a gateway's streams or decoders either.

**Found by.** Testers of the connectors and of overload.

**Cause.** The leader had one budget for all users.

**Fix.** A user must leave half as much free as they hold, and may always have one action. Refusals have `RetryInfo`. Each user's streams are counted.
A gateway has eight decoders, and an upload takes one only when all its bytes have arrived, so a slow client holds none.

**Tests.** `TestAFloodOfActionsLeavesRoomForOtherUsers`, `TestEachUsersStreamsAreBounded`, `TestAFullCacheSaysWhenToTryAgain` and `TestDecodersAreBoundedAndNoSlowClientHoldsOne`.

**Cost.** A lone user has two thirds of the budget. A large compressed upload is on the gateway's disk twice for a moment.
