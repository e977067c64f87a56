// Package supplychain performs the business steps of Pinegate's companies.
//
// A step is one transaction: a call of the contract that holds its rules, and the
// EPCIS events that describe it. Either all of it is recorded or none. A rule that
// refuses the step yields a *client.RefusedError. [Company.ShipCase] and [Company.CancelCase]
// concern two collections, and precede that transaction with idempotent ones.
//
// After a *client.UnknownError, repeat the step with the same arguments: no step applies twice.
// If the first attempt has applied, [Company.ReserveDoses] succeeds, and the rule of any other
// step that changes stock or a lot refuses the repetition, as with "the case is already shipped".
//
// A rule reads a larger collection at the position in the transaction ID, which may lag
// behind other clients' latest writes. The steps do not ask for a newer position first:
// that request would show partners when each private step occurs. Shipping and dispensing
// bound the lag through the periodic [Company.RecordHeartbeat] instead.
package supplychain
