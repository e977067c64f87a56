# Unanswered reservations blocked other clients' large reads

**Found by** an independent model-run test of the core.

**Symptom.** One client sent each orderer two submissions that did not decrypt and reserved 8.5 MiB. Every other client's read
of over 64 KiB then ended `overloaded`, on an idle cluster.

**Cause.** From 8 MiB of reservations, an orderer refused every large one. A submission that does not decrypt gets no reply,
and is forgotten only 10 to 20 s after a later release.

**Fix.** A client that holds at most 64 KiB is admitted if no large reservation has been for 250 ms. Its release also ends the
unanswered reservations.

**Cost.** Under overload, the reservations can grow by one submission per client, at four per second and orderer.

**Test.** `TestUnansweredReservationsExcludeNoOtherClient`.
