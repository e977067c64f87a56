# `company status` reported no open step in the middle of an orderer's replacement

**Found by** a model-run test of the status.

**How it showed.** The operator confirmed the new orderer's state before it was ready. No step then asked for the update that refuses the old key.

**Cause.** That update became a step only once a state of the running replacement had been confirmed, and no step asked for that state.

**Fix.** A step is open while the company has a retired key that it does not yet refuse.

**Cost.** None.

**Test.** `TestReplacementIsOpenUntilTheNewOrdererHasBeenReady`.
