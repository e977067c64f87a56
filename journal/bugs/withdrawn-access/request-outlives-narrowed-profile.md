# A request continued under a profile that a narrower one had replaced

**Found by** a model's reading of the gateway, and reproduced in a unit test.

**How it showed.** After the profile was replaced by one with fewer keys, a request in progress kept the earlier prefixes for up to a minute.

**Cause.** `watchAccess` compared the users before and after a reload. A caller's rights are also limited by its profile.

**Fix.** The request ends with 503 unless the new profile has each credential of the earlier one, apart from its key and its validity period.

**Cost.** A profile that widens a credential, such as by a new dependency, also ends the requests in progress. A renewal or a further collection ends none.

**Test.** `TestRequestInProgressEndsUnderNarrowerProfile`.
