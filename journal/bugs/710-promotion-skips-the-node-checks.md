# Bug 710: A planned switch stops trading for a site that cannot serve

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** The standby lacked the TLS files that `publish-config` had named. `promote` fenced the active site, and the new site's FIX gateways exited.

**Cause.** A passive node opens no member port, so it is ready without them, and the command made none of the checks of `restart` and `next-day`.

**Fix.** Before the fence, every node checks the files that it will run on. A passive one also checks that its certificates name its host, and that its ports are free. Each kind of node must be running. With `--old-site-is-fenced`,
or once trading has stopped, these are warnings.

**Test.** `PromotionLossTest.shouldNotFenceTheOldSiteForAStandbyThatCouldNotServe`, and `NodeCheckTest`.
