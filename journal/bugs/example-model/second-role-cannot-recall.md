# A quality officer with a second role could not recall

**Found by** a model-run test of the example with users.

**How it showed.** With the roles `staff` and `quality`, a recall was refused. The other order worked.

**Cause.** The contracts compared `ctx.role`, which is only the first role.

**Fix.** `lots` and `inventory` look in `ctx.roles`.

**Cost.** The members must approve both contracts again.

**Tests.** `test_quality_may_be_any_of_several_roles`, and a second role in `test_pharmacist_dispenses_a_pack_once`.
