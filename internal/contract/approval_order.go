package contract

import (
	"bytes"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// An approval can reach the log long after its client gave up on it. Its base position, which the client obtains from
// the log first, orders it against the company's other approvals and against installations.

// maxBasesPerCompany bounds the bases that outlive their entries. Evicting one can only refuse more approvals.
const maxBasesPerCompany = MaxContractCount

// isSuperseded reports whether an installation of entry, or another approval of base's company, is later than base.
func (r *Registry) isSuperseded(entry *wire.ContractEntry, base *wire.ApprovalBase) bool {
	last := findApprovalBase(r.manifest.ApprovalBases, base.Company, base.Contract)
	if last == nil {
		last = findApprovalBase(r.manifest.ApprovalBases, base.Company, "")
	}
	return base.Position < max(last.GetPosition(), GetInstalledVersion(entry).GetPosition())
}

func findApprovalBase(bases []*wire.ApprovalBase, company uint32, name string) *wire.ApprovalBase {
	for _, base := range bases {
		if base.Company == company && base.Contract == name {
			return base
		}
	}
	return nil
}

// answerSupersededApproval returns a refusal, unless sourceDigest already is the choice of base's company in entry.
func answerSupersededApproval(entry *wire.ContractEntry, base *wire.ApprovalBase, sourceDigest []byte, env *Environment) *wire.Result {
	isChosen := bytes.Equal(getInstalledDigest(entry), sourceDigest)
	for _, pending := range entry.Approvals {
		if pending.Company == base.Company && !pending.Tentative {
			isChosen = bytes.Equal(pending.SourceDigest, sourceDigest)
		}
	}
	if isChosen {
		return buildApprovalResult(entry, env)
	}
	return buildRefusal(wire.Reason_REASON_CONDITION_FAILED, fmt.Sprintf(
		"this approval began at position %d, before an installation or another approval of your company; "+
			"check the state of contract %s and approve again", base.Position, entry.Name))
}

// recordApprovalBase returns a copy of bases after the approval with latest has applied.
func recordApprovalBase(bases []*wire.ApprovalBase, latest *wire.ApprovalBase, isInstallation bool) []*wire.ApprovalBase {
	// The position of an installation exceeds every base of its contract.
	bases = slices.DeleteFunc(slices.Clone(bases), func(base *wire.ApprovalBase) bool {
		return base.Contract == latest.Contract && (isInstallation || base.Company == latest.Company)
	})
	if isInstallation {
		return bases
	}
	own := slices.DeleteFunc(slices.Clone(bases), func(base *wire.ApprovalBase) bool {
		return base.Company != latest.Company || base.Contract == ""
	})
	if len(own) >= maxBasesPerCompany {
		oldest, evicted := own[0], findApprovalBase(bases, latest.Company, "")
		bases = slices.DeleteFunc(bases, func(base *wire.ApprovalBase) bool { return base == oldest || base == evicted })
		bases = append(bases, &wire.ApprovalBase{Company: latest.Company, Position: max(oldest.Position, evicted.GetPosition())})
	}
	return append(bases, latest)
}
