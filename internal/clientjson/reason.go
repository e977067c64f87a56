package clientjson

import (
	"pinegate.example/cordon/client"
)

var explanations = map[client.Reason]string{
	client.ReasonConditionFailed:      "the condition does not hold",
	client.ReasonPositionNotReached:   "the collection has not reached the condition's position; read the record again",
	client.ReasonPurgeNotApproved:     "every member must first approve a retention of versions, and this company's purges, with cordon collection retain",
	client.ReasonCollectionClosed:     "the collection is closed, and can only be read",
	client.ReasonDependencyClosed:     "it reads a collection that is closed, or that a member of this one has left; read that collection directly",
	client.ReasonHistoryPruned:        "the transaction has executed once, and its receipt is no longer retained; do not submit it under a new key",
	client.ReasonPositionLost:         "the condition's position was lost in a restore; read the record again",
	client.ReasonOutOfBounds:          "the result would be outside its bounds or the 64-bit range",
	client.ReasonInsufficientBalance:  "the source balance would be negative",
	client.ReasonNotAnInteger:         "the record is not a decimal 64-bit integer",
	client.ReasonSourceAbsent:         "the source record does not exist",
	client.ReasonNotADependency:       "a transaction reads only its own collection and those with all of its members and more",
	client.ReasonIdempotencyKeyReused: "another transaction has this idempotency key; choose a new one",
	client.ReasonKeyUsedBeforeUpgrade: "this or another transaction used the idempotency key under v0.1.0; query the key's outcome, and choose a new key only if that is another's",
	client.ReasonResultTooLarge:       "it reads, returns or writes too many bytes; split it",
	client.ReasonContractRefused:      "the contract gave no message",
	client.ReasonContractUpgraded:     "an upgrade has replaced the version of the contract that it called",
	client.ReasonWrongKeyEpoch:        "the collection's key was rotated meanwhile; try again",
	client.ReasonReservationExceeded:  "its result kept growing between attempts; try again",
	client.ReasonClientTooOld:         "this program is too old for the collection's format; install a newer version",
	client.ReasonKeyNotClaimed:        "the reservation of the idempotency key was lost repeatedly; try again",
	client.ReasonReplayed:             "the orderers returned only replies to repeated copies, which have no data; try again",
	client.ReasonDependencyPending:    "it reads a new collection, for which a member has not updated its nodes yet; try again later",
	client.ReasonBlockStepsExhausted:  "its calls needed more steps than they had got when the time ran out; try again with a longer timeout, or split it",
	client.ReasonKeysNotDiscovered:    "concurrent calls kept changing the keys that a call needs; try again, or let a discovery function return more spare keys",
	client.ReasonNoReply:              "no receipt arrived in time; check the nodes, or raise the timeout",
	client.ReasonExpired:              "it expired before it was ordered; check the clocks of this machine and of the orderers",
	client.ReasonUnauthorized:         "the profile's credential is expired, revoked, read-only or out of scope; ask the company for another",
	client.ReasonUnknownCollection:    "the orderers do not know the collection; check that the profile is current",
	client.ReasonWrongCluster:         "the orderers serve another cluster; check that the profile is current",
	client.ReasonMisplaced:            "it went to the wrong shard; check that the profile is current",
	client.ReasonMalformed:            "the nodes cannot parse it; check that their version matches this program's",
	client.ReasonOverloaded:           "the orderers are overloaded; try again later",
	client.ReasonNotReady:             "the orderers are starting; try again later",
	client.ReasonMinimumNotReached: "the company is cut off from a dependency, lags in it, or lacks a position that the client has observed or was given; " +
		"while it is cut off, --allow-stale (allow_stale=true at a gateway) reads the company's own copy",
}

// ExplainReason returns the meaning of reason and a remedy, or an empty string.
func ExplainReason(reason client.Reason) string { return explanations[reason] }

// ExplainUnknownReason is ExplainReason for a transaction without a receipt, which must not be sent under a new key.
func ExplainUnknownReason(reason client.Reason) string {
	if reason == client.ReasonIdempotencyKeyReused {
		return "the call may have applied under an earlier version of its contract; query the key's outcome"
	}
	return explanations[reason]
}
