# Exactly-once transfer between collections

## Problem

The vaccine example could put one lot into two collections at once. A shared collection reads only larger ones, so
`distributor+hospital` could not check that the lot had left `maker+distributor`. A receipt would prove that, but it names the source
collection (a hash of a guessable name), its height and its position, and executors hold no partner's release keys.

## Options

| Who vouches for a message | Why not |
|---|---|
| A client of the shared member | A modified client then mints goods |
| A MAC or a hash lock under a key of the shared member's executors | One faulty executor knows the key |
| A receipt of the shared member's private collection, which can read both | It shows that collection's height and position, and so the volume of the company's business |
| A threshold signature of its own for each message | It adds a kind of release to executors, filters and orderers, with its own deadlines and share of the timing budget |
| **A root inside the bundle's statement** (chosen) | See below |

A bundle that attests messages has `Statement.message_root`. Executors then sign `SHA-256(statement) || root` instead of the statement.
One function builds that frame for all roles, so filters and orderers are unchanged, and the bundle leaves the firewall as any other does.
The destination gets the statement's hash, the path and the signature. The statement contains the digest of the bundle's ciphertext, so nobody outside the company can guess it.

An ordinary Merkle path would show how many messages a block has, including those to a rival. The tree therefore always has 256 leaves, padded
under the collection's key, and sorted. Messages are attested on request, by a query, and not when they are sent. A relay needs that after a crash, and so does a
second signer, whose executors did not reply to the sending transaction.

| Where a channel is approved | Why not |
|---|---|
| A record of its own, with a unanimous approval | It would repeat the proposals, withdrawals and listings of contracts |
| Nowhere: the handler checks the sender | A handler that forgets the check accepts any contract of the shared member |
| **A line in the contract's source** (chosen) | Adding a channel is an upgrade |

Message records are system records. A reserved prefix of the user's keys was the first idea, but any client could have
written a forged message there before the switch to format 3, as could an import.

The first plan was to find the other end by reading the contracts of all of a profile's collections. A rival would have seen that
query at the time of each transfer. The line now has a hash of the other collection's genesis, which only its members can test, offline.

## Safety argument

An end's *address* hashes a secret salt, the consortium, the names of its collection and contract, and the signers with their first release keys.
An approval installs a line only where its address matches, so an end exists in one contract of one collection.
A message's ID hashes both addresses, the signers, the direction, a nonce and the data. The nonce hashes the salt, the name and the position.

Let H be an honest signer. Its approval has checked that the line has its true keys, and g+1 of its executors sign only the leaves of records that exist.

1. **No message is invented.** The destination runs the handler only after every signer has attested the ID. H attests an ID only
   from an outbox record, which only `ctx.send` at the sending end writes, in the transaction that removes the goods.
2. **A message has one verdict.** The inbox record is keyed by the ID and never deleted. The delivery that completes its signers writes the verdict
   with the handler's writes, and every later one finds its bit set.
3. **The source applies that verdict once.** It needs every signer's attestation of the same verdict, and H attests only the
   inbox record's. Applying it deletes the outbox record. A later message under the same name has another ID.
4. **A client cannot cause a rejection.** The handler sees no caller. False keys, or fewer steps than the handler's limit, refuse the transaction, which leaves no verdict.
5. **All members agree.** Verification uses only the installed source, the delivery and the caller's credential.

A cluster's later release keys carry a certificate of the company's authority. Each collection stores the highest generation that a delivery has shown it, and
refuses lower ones. A client simply obtains a new attestation.

An independent model-written review of the executors' side found no forgery. It found that a restore with an accepted loss breaks the promise, and that a verdict's handler
could not send again under the same name.

In earlier formats, a transaction with a message key or a message query was malformed, and still is. Their approvals do not know the new functions.

## The vaccine example

Its shipments used a digest that any client could compute, a cancellation record, and a list of all receivers that each call had to read
([why](bugs/example-model/direct-calls-double-stock.md)). A transfer from the sender's private `inventory` replaces all three. Unpacking needs none, since the
receiver's private collection can read the shared one.

## Restores and closures

After a restart, a contract version from before it can neither send nor deliver. Only a private collection restarts, so the company that accepted the loss is the channel's only signer, and its new approval says that it has reconciled both ends.

| A message to a closed destination | Verdict |
|---|---|
| It stays open (the first version) | Each closure then needs a contract upgrade at every source |
| A query attests the absence of a record | An attestation names no collection, so any closed collection of a signer could reject a message to an open one |
| **The delivery executes, and writes only a rejection** (chosen) | The installed line binds it to its collection, and step 2 of the argument holds unchanged |

Members can close separately, so the rejection needs `Membership.closed_for_all`: the omitted members are no majority. They can then neither order blocks nor remove the closers, so no copy accepts writes,
and every finalized block is in the closers' log. An omitted member's copy can differ only in a block that was in flight. If that member is a signer, the verdicts differ and nothing is refunded.
Otherwise its read-only copy shows a lot that was refunded, as it may show any write in flight.

**A closed source** runs `on_verdict` from format 4 on. Each member continues its own copy, which no other signer can reach, so the owner's attestation suffices there.
Refusing a closure while messages are open was rejected: any member can send one until the closure's block, and would have a veto.

**A copy that a minority has closed** [attests nothing](bugs/stale-copies/removed-signer-doubles-refunded-goods.md).

**A removed signer.** Its own closed copy tells the other end, which [refunds what it has never attested](bugs/stale-copies/removed-signer-strands-transfers.md). The other end cannot learn of a removal from the remaining signers: a dishonest one could then declare the honest one removed, and invent messages alone.
The removed signer gains nothing, since every message still needs all signers. A sole signer's word was always enough.

## One rule for closures

The argument above took the other half's copy for read-only. It is not: with exactly half of the members, both halves had `closed_for_all`, and both attested. A block in flight held a delivery whose `on_message` forwarded the lot.
One copy lacked the block and rejected the message, so the source refunded the lot. The other copy attested the onward message. The lot was then in two open collections, in 5 of 5 runs on real processes, with honest companies and default settings.
Three earlier bugs had the same shape, and each had got its own special case: nonces of follow-ups, variants, routes, a timeout, and a local run of the handler in the client. Two of them were still open.

Format 5 replaces those with one rule: a message leaves a collection only from a block that more than half of its members share.

1. A closure by half is that of a minority. Two majorities share a member, so at most one history attests.
2. A closed copy runs no handler that sends. No message starts after a closure, so neither another copy nor a restore can repeat one.

| Option | Why not |
|---|---|
| Only the second part | The doubled message precedes the closure |
| A half's copy attests verdicts, and no messages | It is a third kind of closure, and its rejections are safe only while the other half obeys too |
| Forbid `--alone` | It is the only way to read a collection whose partner is gone |
| At the change to format 5, demote every closed copy with an even number of members | A header does not record who closed it, so unanimous closures would strand their open messages too |

The cost is liveness. If one of two members closes alone, the open messages of that source, and those that it had started to deliver to it, need a manual settlement.

Executors of format 4 cannot change, so the client applies the same rule. The first plan kept its prediction of what `on_verdict` sends, which needed a read of the contracts before every verdict, and still raced with the closure.
Refusing to carry a follow-up needs neither, since its nonce shows it. That deleted 266 lines. Executors do not tell a client who closed their copy, so it asks the orderers whether its company has approved a closure by half.
A relay of v0.4.0 at the other half can still double goods. Withholding our own half's rejections would stop that, but would strand every later message to such a destination, since its executors attest no departure.

The scenario above, on real processes of this version, with one run each in which the two copies differed:

| Format of the shared collection | Relays of this version | Relays of v0.4.0 |
|---|---|---|
| 5 from its start | Safe | Safe |
| 4, and 5 before the closures | Not run | Safe |
| 4 | Safe | Doubled |
| 4, and 5 after the closures | Safe | Doubled |

A model-written review by another author ran the scenario in six more forms, once each on real processes. It checked for a doubled lot after the closures, after each later step, and last with relays of v0.4.0.

| Form | Later steps | Copies differed | Relays of this version | Relays of v0.4.0 |
|---|---|---|---|---|
| Created by v0.4.0, closed in format 4 | Format 5 with new profiles, then a restore of the forwarding company | Yes | Safe | Doubled |
| The same, and the refunding company stays on v0.4.0 | An emptied orderer, and one rolled back | Yes | Safe | Doubled |
| Format 5, two members, with an unfinished addition of a third | A restore | Yes | Safe | Safe |
| Three members, of which the forwarding one is omitted | A restore | Yes | Safe | Safe |
| Three members, of which the forwarding one is removed while it is cut off | A restore | Yes | Safe | Safe |
| Three members with an approved retention, of which the refunding one is omitted | A restore | No | Safe | Safe |

A seventh run closed in format 4 with an approved retention, set the relays' clocks two hours ahead and behind, and then advanced all clocks by 36 days. It was safe, but no deletion by the retention was observed.

The rule held, but the manual's settlement did not: in four forms, the forwarding company's copy showed an open message whose lot the source had refunded, and the steps said to refund it too.
They now compare the copies first. `collection close` also names the risk of old relays. By reading, two majorities may share only a dishonest member, which the internals now say.

## Speed

`BenchmarkTransfer` ran 66 nodes on 12 cores, with one signer, on a development build before 13784cc. The figures are medians of three runs.

| From shipment to settlement | SDK | Gateway | Command, at most |
|---|---|---|---|
| 10 bytes | 164 ms | 161 ms | 315 ms |
| 100 kB | 277 ms | 264 ms | 716 ms |

With 1,000 concurrent shipments, one client settled 980 a second, and one relay 390.
