package contract

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Limits of a collection's contracts.
const (
	// MaxContractCount bounds the contracts that are not retired, together with those that one member has proposed.
	MaxContractCount = 64
	// maxNameCount includes retired contracts, whose entries stay so that their version numbers never repeat.
	maxNameCount = 4096
	// VersionRetention is how long the manifest lists a replaced version. It exceeds the
	// time for which a client retries, so a retry can rebuild the call that it first sent.
	VersionRetention = 48 * time.Hour
	// MaxRetainedVersions bounds the versions of one contract within VersionRetention.
	MaxRetainedVersions = 100
	maxManifestBytes    = 1 << 20
	// ApprovalSteps is the charge for rebuilding the registry, besides one step per 8 bytes of the manifest.
	ApprovalSteps = 4096
)

// Effect is the result of a transaction and what the caller must store if it records that.
type Effect struct {
	Result *wire.Result
	Writes []Write
	// Registry, for the later positions, and SystemRecords are set by an approval that applies and is not superseded, and by a departure.
	Registry      *Registry
	SystemRecords []SystemRecord
}

// Approve executes a transaction with an Approval. env.Registry is unchanged.
func (t *Transaction) Approve(env *Environment, earlier EarlierWrites) Effect {
	// The copy keeps the registry from retaining the submission.
	r, name, source := env.Registry, strings.Clone(t.Approval.Contract), t.Approval.Source
	env.UsedSteps = 0
	budget := env.getBudget()
	// An approval of the installed source only withdraws, so that source need not meet later rules.
	digest := sha256.Sum256(source)
	hasFormat1Rules := !env.Rules.HasCorrectedDialect || slices.ContainsFunc(r.manifest.Contracts, func(entry *wire.ContractEntry) bool {
		version := GetInstalledVersion(entry)
		return entry.Name == name && bytes.Equal(version.GetSourceDigest(), digest[:]) && !version.HasFormat2Dialect
	})
	budget.UsesFormat1Dialect, budget.AllowsLossyJSON = hasFormat1Rules, hasFormat1Rules
	budget.UsesFormat2Dialect = !env.Rules.HasMessages || !env.Rules.HasPermissions
	budget.UsesFormat4Dialect = !env.Rules.HasDiscoveredKeys
	budget.Consume(ApprovalSteps + len(r.encodedManifest)/8)
	program, failure := Compile(name, source, &budget)
	if env.setBudget(budget); failure != nil {
		return Effect{Result: env.convertFailure(failure, wire.Reason_REASON_CONTRACT_INVALID)}
	}
	refuse := func(format string, arguments ...any) Effect {
		return Effect{Result: buildRefusal(wire.Reason_REASON_CONTRACT_INVALID, fmt.Sprintf(format, arguments...))}
	}
	if err := script.CheckSourceText(name+".star", source); err != nil && !hasFormat1Rules {
		return refuse("%v", err)
	}
	if program.PurgeableError != nil && env.Rules.ProtectsFromPurges && !r.isInstalledSource(name, digest[:]) {
		return refuse("%v", program.PurgeableError)
	}
	for _, prefix := range program.ProtectedPrefixes {
		if other := r.findOverlap(name, []byte(prefix)); other != "" {
			return refuse("protected prefix %+q overlaps one of contract %s", prefix, other)
		}
	}
	members := ListMembers(r.directory, r.collection, env.RemovedMembers, env.AddedMembers)
	if installed := r.installed[name].program; env.isOwnCopy() && installed != nil {
		if !hasSameChannels(installed, program) {
			return Effect{Result: buildRefusal(wire.Reason_REASON_COLLECTION_CLOSED, "a new version must keep the channel lines of the installed one, in their order")}
		}
	} else if err := CheckChannels(r.directory, r.collection, members, name, program); err != nil {
		return refuse("%v", err)
	}

	contracts := slices.Clone(r.manifest.Contracts)
	index, found := slices.BinarySearchFunc(contracts, name, func(e *wire.ContractEntry, name string) int { return cmp.Compare(e.Name, name) })
	if !found {
		contracts = slices.Insert(contracts, index, &wire.ContractEntry{Name: name})
	}
	base := &wire.ApprovalBase{Company: env.Caller.Company, Contract: name}
	base.Position = min(cmp.Or(t.Approval.BasePosition, env.Position), env.Position)
	if env.Rules.HasOrderedApprovals && r.isSuperseded(contracts[index], base) {
		return Effect{Result: answerSupersededApproval(contracts[index], base, digest[:], env)}
	}
	approval := &wire.PendingApproval{Company: env.Caller.Company, SourceDigest: digest[:]}
	if env.Rules.HasOrderedApprovals {
		approval.Position, approval.AddedPrefixes = env.Position, r.listAddedPrefixes(name, program)
		approval.Tentative = t.Approval.Tentative && len(approval.AddedPrefixes) > 0
	}
	entry := addApproval(contracts[index], approval)
	entry.Approvals = slices.DeleteFunc(entry.Approvals, func(a *wire.PendingApproval) bool { return slices.Contains(env.RemovedMembers, a.Company) })
	if env.Rules.HasOrderedApprovals {
		writePosition := r.findLastWrite(contracts[index], approval, earlier)
		if reviewed := t.Approval.ReviewedPosition; reviewed != nil && !isReviewCurrent(contracts[index], approval, *reviewed, writePosition) {
			return Effect{Result: buildOutdatedReviewRefusal(*reviewed)}
		}
		dropOutdatedApprovals(entry, approval, writePosition)
	}
	counted := slices.DeleteFunc(slices.Clone(entry.Approvals), func(a *wire.PendingApproval) bool {
		return a.Tentative || !bytes.Equal(a.SourceDigest, digest[:])
	})
	isUnanimous := len(counted) == len(members) || env.isOwnCopy() && slices.Contains(counted, approval)
	if isUnanimous {
		addVersion(entry, digest[:], env)
	}
	if contracts[index] = entry; len(entry.Versions)+len(entry.Approvals) == 0 {
		contracts = slices.Delete(contracts, index, index+1)
	}

	if env.Rules.PrunesAllContracts {
		for index, other := range contracts {
			if versions := dropExpiredVersions(other.Versions, env); len(versions) < len(other.Versions) {
				contracts[index] = &wire.ContractEntry{Name: other.Name, Versions: versions, Approvals: other.Approvals}
			}
		}
	}

	next := new(*r)
	next.manifest = &wire.ContractManifest{Contracts: contracts, Departures: r.manifest.Departures}
	if env.Rules.HasOrderedApprovals {
		next.manifest.ApprovalBases = recordApprovalBase(r.manifest.ApprovalBases, base, isUnanimous)
	}
	next.encodedManifest, next.proposed = wire.Encode(next.manifest), indexProposedPrefixes(next.manifest)
	switch {
	case !env.Rules.CountsContractsPerCompany && len(contracts) > MaxContractCount:
		return refuse("the collection already has %d contracts", MaxContractCount)
	case countContracts(contracts, env.Caller.Company) > MaxContractCount:
		return refuse("the collection already has %d contracts, your company's proposals included", MaxContractCount)
	case len(contracts) > maxNameCount:
		return refuse("the collection has already used %d names of contracts; reuse a retired one", maxNameCount)
	case isUnanimous && countLimitedVersions(entry.Versions, env) > MaxRetainedVersions:
		return refuse("contract %s already had %d versions in the last %.0f hours", name, MaxRetainedVersions, VersionRetention.Hours())
	case len(next.encodedManifest) > maxManifestBytes:
		return refuse("the list of contracts, versions and approvals would exceed %d bytes", maxManifestBytes)
	case isUnanimous:
		next.installed = make(map[string]installedContract, len(contracts))
		maps.Copy(next.installed, r.installed)
		previous := r.installed[name]
		replaced := listReplacedVersions(entry, func(index int, _ *wire.ContractVersion) *script.Program { return previous.findLatestProgram(index) })
		installed := installedContract{version: GetInstalledVersion(entry).Number, program: program, position: env.Position, replaced: replaced}
		if findReplacedCommonVersion(entry) != nil {
			installed.commonProgram = cmp.Or(previous.commonProgram, previous.program)
		}
		next.installContract(name, installed)
	}
	return Effect{
		Result:        buildApprovalResult(entry, env),
		Registry:      next,
		SystemRecords: []SystemRecord{{[]byte{manifestTag}, next.encodedManifest}, {buildSourceKey(digest[:]), source}},
	}
}

// ListMembers returns the companies that must approve a contract, given the fields of an Environment.
func ListMembers(directory *ledger.Directory, collection *ledger.Collection, removed []uint32, added []*wire.NamedMember) (members []*wire.NamedMember) {
	for _, seat := range collection.Committee {
		if company := directory.FindCompany(seat.Company); company != nil && !slices.Contains(removed, uint32(company.ID)) {
			members = append(members, &wire.NamedMember{Company: uint32(company.ID), Name: company.Name})
		}
	}
	return append(members, added...)
}

func buildApprovalResult(entry *wire.ContractEntry, env *Environment) *wire.Result {
	data := wire.AppendEncoded(wire.Encode(entry), &wire.ContractEntry{RemovedMembers: env.RemovedMembers, AddedMembers: env.AddedMembers})
	return &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Values: []*wire.Value{{Exists: true, Data: data}}}
}

var emptySourceDigest = sha256.Sum256(nil)

// getInstalledDigest returns the digest of the empty source before the first version.
func getInstalledDigest(entry *wire.ContractEntry) []byte {
	if version := GetInstalledVersion(entry); version != nil {
		return version.SourceDigest
	}
	return emptySourceDigest[:]
}

func (r *Registry) isInstalledSource(name string, digest []byte) bool {
	return slices.ContainsFunc(r.manifest.Contracts, func(entry *wire.ContractEntry) bool {
		return entry.Name == name && bytes.Equal(getInstalledDigest(entry), digest)
	})
}

// addApproval returns a copy of entry in which approval replaces its company's earlier one. An
// approval of the installed source, which at first is the empty one, only withdraws the earlier one.
// A tentative approval replaces only a tentative one.
func addApproval(entry *wire.ContractEntry, approval *wire.PendingApproval) *wire.ContractEntry {
	approvals := slices.DeleteFunc(slices.Clone(entry.Approvals), func(earlier *wire.PendingApproval) bool {
		return earlier.Company == approval.Company && (earlier.Tentative || !approval.Tentative)
	})
	if !bytes.Equal(getInstalledDigest(entry), approval.SourceDigest) {
		approvals = append(approvals, approval)
	}
	slices.SortFunc(approvals, func(a, b *wire.PendingApproval) int { return cmp.Compare(a.Company, b.Company) })
	return &wire.ContractEntry{Name: entry.Name, Versions: entry.Versions, Approvals: approvals}
}

// addVersion installs the next version, and forgets those that were replaced before the retention period.
func addVersion(entry *wire.ContractEntry, digest []byte, env *Environment) {
	version := &wire.ContractVersion{
		Number: GetInstalledVersion(entry).GetNumber() + 1, SourceDigest: digest, Position: env.Position, TimestampNs: env.TimestampNs,
		LogTimeOffsetNs: env.LogTimeOffsetNs, HasFormat2Dialect: env.Rules.HasCorrectedDialect,
	}
	if previous := GetInstalledVersion(entry); env.isOwnCopy() {
		version.CommonVersion = cmp.Or(previous.GetCommonVersion(), previous)
	}
	entry.Versions, entry.Approvals = dropExpiredVersions(append(slices.Clone(entry.Versions), version), env), nil
}

// countLimitedVersions returns how many of the listed versions count towards MaxRetainedVersions. Outcomes expire by log time,
// so only that removes a version from the list. It lags in a quiet collection, so the limit uses the timestamps.
func countLimitedVersions(versions []*wire.ContractVersion, env *Environment) int {
	count := len(versions)
	for index := 1; index < len(versions) && env.Rules.LimitsVersionsByTimestamp; index++ {
		if env.TimestampNs-versions[index].TimestampNs > int64(VersionRetention) {
			count--
		}
	}
	return count
}

func dropExpiredVersions(versions []*wire.ContractVersion, env *Environment) []*wire.ContractVersion {
	for len(versions) > 1 && env.TimestampNs+env.LogTimeOffsetNs-getLogTimeNs(versions[1]) > int64(VersionRetention) {
		versions = versions[1:]
	}
	return versions
}

// countContracts counts the entries that have a non-empty installed source, or a pending approval of company.
func countContracts(entries []*wire.ContractEntry, company uint32) (count int) {
	isOwn := func(approval *wire.PendingApproval) bool { return approval.Company == company }
	for _, entry := range entries {
		if !bytes.Equal(getInstalledDigest(entry), emptySourceDigest[:]) || slices.ContainsFunc(entry.Approvals, isOwn) {
			count++
		}
	}
	return count
}

func getLogTimeNs(version *wire.ContractVersion) int64 {
	return version.TimestampNs + version.LogTimeOffsetNs
}
