// Package supplychain performs the business steps of Pinegate's companies.
//
// A step is one transaction: a call of the contract that holds its rules, and the
// EPCIS events that describe it. Either all of it is recorded or none. A rule that
// refuses the step yields a *client.RefusedError.
//
// A rule reads a larger collection at the position in the transaction ID, which may lag
// behind other clients' latest writes. The steps do not ask for a newer position first:
// that request would show partners when each private step occurs. Shipping and dispensing
// bound the lag through the periodic [Company.RecordHeartbeat] instead.
package supplychain
