# A replacement at a new address never became ready

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** An orderer, a filter and an executor were replaced by machines with new addresses, by the manual's
steps. None became ready.

**Cause.** A filter's neighbors got no update, `finish-reshare` wrote no addresses, and `company update` read no manifest.

**Fix.** `replace-node` writes updates for a filter too. `finish-reshare` uses the inventory of `replace-executor`.
`company update --exchange` takes the partners' newer manifests.
Without that flag, it takes those with new addresses from the last exchange directory, so that v0.1.0's steps work. It skips, with a
warning, one that is invalid or that the nodes would refuse.

**Cost.** The company directory stores an absolute path.

**Tests.** `TestReplacementAnnouncesItsNewAddress`, `TestUpdateTakesNewAddressOfPartner`, `TestUpdateTakesNewAddressFromLastExchangeDirectory`.
