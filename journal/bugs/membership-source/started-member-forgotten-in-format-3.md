# In format 3, a restart made a started member look late

**Found by** a model that read the code, and reproduced in the simulator. No release has it.

**How it showed.** An empty collection of four members had a dependency with a retention of versions. One member went offline, and the others restarted. The collection's first read then waited for that member.

**Cause.** A voter saved the started members only while it computed its request for a hold, which it never did in format 3.

**Fix.** It computes the request in every format, and sends it only from format 4 on.

**Cost.** One small record for each member of such a dependent, as in format 4.

**Limit.** v0.3.0 saved no such record. The first read still waits for a member that has been offline since before the upgrade.

**Test.** `TestOutageOfAStartedMemberDelaysNoFirstRead`.
