# A failed reload kept or restored a withdrawn token

**Found by** a model-run test of the gateway.

**How it showed.** A deleted token stayed valid if the gateway could not create its replacement, as in a read-only directory. Also, a user who was removed in an edit with an unknown role got access again after a later syntax error.

**Cause.** Every error of a token file counted as an invalid file, which keeps its token. After an unknown role, the gateway kept the earlier list of users, whose token files the next failed reload read again.

**Fix.** A token outlasts an error only while its own file exists and the users file names it. The earlier list that stays in effect loses the removed users and the replaced token files.

**Cost.** A token is also refused while the gateway cannot search its directory.

**Test.** `TestWithdrawnTokenStaysInvalidAfterFailedReloads`.
