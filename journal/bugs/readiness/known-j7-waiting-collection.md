# A collection never started after two orderers of a seat were replaced

**Found by.** A model-written review of the membership changes; an independent model-run test reproduced it.

**How it showed.** A company replaced one orderer between `sign` and `accept`, and a second one before its partner had updated. The
collection never started, and no orderer of either company was ready again.

**Cause.** The descriptor fixes the first epoch's keys at the proposal. The first replacement looked complete, but had no vote there.

**Fix.** A seat has a delegation key. The update that first issues the collection uses it to certify the keys of the orderers that were
replaced meanwhile, and erases its secret. The certificate travels in each signature, so partners and audits need only the descriptor.
Signing with the authority key was rejected on paper: the company directory could then forge votes for ever.

**Still open.** Over f orderers that already had the collection are replaced before it starts, against step 4 of the procedure. They may
have voted, and a company cannot tell whether a partner has started, so this is the loss of more than f orderers' votes. Their
successors cannot safely vote, whatever their keys. `replace-node` cannot refuse it either, since the offline directory does not know
which collections have started. Withdrawing an accepted collection was not attempted.

The directory now [refuses the second replacement](../../step-order.md) until a state shows that the collection has started. If that machine is lost,
its key is gone already, and the company must list the collection as abandoned.

Only a key that the descriptor names can give the successors votes, and the directory would have to keep it for ever, since it never learns of the start.
Any copy of the directory could then sign for its whole seat in the first epoch of every later collection. That was rejected on paper as worse than
a collection that holds no data and does not start. A running collection halts likewise when more than f of a seat's keys are lost at once.

**Cost.** 96 more bytes and one more verification per signature of such an orderer, until the seat change that ends the first epoch.
A copy of the directory from between the proposal and the update can forge its seat's votes in that epoch.

**Tests.** `TestAcceptedCollectionKeepsQuorumUntilItStarts`, `TestDelegationCoversOneKeyOfOneOrderer`, `TestQuorumOfDelegatedKeysCommits`,
`TestSecondReplacementAwaitsStartOfNewCollection`.
