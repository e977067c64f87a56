# Encrypting and rotating a company's keys

## The problem

The authority key and the CA key were plaintext in `company.json`, and no command replaced them. A stolen copy of the directory could act as the company for ever.

The design and its review are model-written, by different models. The review required encryption by default without losing any keys, and a rotation that needs nothing from the old key,
that its thief can neither block nor precede, that replays old blocks with their own keys, and that never covers only some collections.

## At rest

| Question | Options | Choice |
|---|---|---|
| What is encrypted | The two keys, or the whole state | The whole state, in one file with its key slots. That also covers unissued collection secrets, and needs no second atomic write |
| A script without a secret | Fail, stay plaintext, or generate an identity | An identity in the user's configuration directory |
| How that script's backup opens elsewhere | Add the recovery key as a recipient; learn it from the nodes' states; copy the identity into the recovery key's file | The copy. The earlier manual creates the recovery key without naming the directory, and after its first backup. A faulty node could name a key of its own |
| Existing directories | Convert at the approval of format 5, or on request | On request. The operator's backups would otherwise depend on a file that they do not know |
| `dev up` | An identity beside the directory, or plaintext | Plaintext. Every node's keys lie beside it |

## Rotation

| Question | Rejected | Choice |
|---|---|---|
| The pin | The hash of the next authority key. That is one more file to keep, and whoever takes it can issue clients | A key that derives from the recovery key, and only signs successors |
| The change in a log | One change for each company. Two that rotate at once would each need the other's erased key | One table of all members' epochs, which each signs with its new key |
| Retiring the old credentials | The approval of all members, which lets a slow partner keep a thief's access open | The company's own approval |
| TLS | Two updates. An updated node would refuse the old certificates of the peers that still wait for theirs | Three: trust both, switch, retire |
| Clients | Learning the new key from a supplement. The thief can derive every client's TLS key, and each profile would need the pin | Reissue during the overlap, from the directory's records |
| A new collection | Starting in epoch 0 and adopting at once. It would refuse every current profile until all members' orderers run | The descriptor names the epochs. A field in `Seat` would change how released formats parse a change |

Executors verify credentials before a block commits, and their configurations differ during an update. A credential that a known but untrusted key has signed must therefore
give the same result as a forged one. `Opened.ApplyAuthorities` reduces it to that state, and a batch that was prepared under other epochs is opened again.

Reading the code for what else the old key could block found four ways, each now closed:

- An update with the highest revision, or with a suspension that never ends. `--discard-updates` lets the first update of an epoch replace those. It is not the default, because a theft is usually followed by the restore of a backup, which may lack the company's own updates.
- A manifest with the latest time of issue. `add-peer --replace-keys` ignores the stored one.
- A certificate with a high generation or revision, which peers remember. Both now count for each CA separately.
- A forged node state that redirects that node's updates. The earlier CA's states change no envelope key.

What remains is in the manual: a change that a log commits under the old key before the adoption stays.

## Gaps that testing found

| Gap | Options | Choice |
|---|---|---|
| A collection that was proposed before a rotation started in epoch 0 | Take the epochs from the manifests at `sign`, which members may hold in different versions; or refuse | `sign` asks for a new proposal. `accept` refuses signed terms, since a member may have accepted them, and asks for another name |
| An added company's earlier keys were trusted until an adoption and a retirement | Hold its clients back; or name the epoch in the addition | The addition names it (format 5). Its seat change then needs no adoption either |
| A resharing during the overlap certified a release key that no earlier profile can verify | Keep the release key, which silently leaves stolen shares useful; or refuse | `replace-executor` waits for the first retirement |
| `client reissue` replaced a working profile with one that a log refused | A warning; or a check of the confirmed states | The check, for the profile's own collections |
| A voter with the approval of a removal, but not yet the approver's new key, logged that the leader's block was invalid, and complained | Name the signing epochs in the block; or abstain | It abstains. A forged removal then costs the leader timeout instead of an immediate complaint |

My first scenario for that voter passed without the fix: a voter that also lacks the approval never enters the removal's terms.

`TestAuthorityKeyRotation` increments two counters without a failure through the five updates of both companies. With a replay, a restore and a recovery, it takes 51 s on three shared cores.
