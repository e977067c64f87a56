package scenarios

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/audit"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// startSingleNodeTiers starts a consortium in format, with one node in each tier.
func startSingleNodeTiers(t *testing.T, format ledger.Format, collections ...string) *scenario {
	t.Parallel()
	topology := sim.NewTopology(1, 0, 0, 0, collections...)
	topology.Format = format
	s := newScenario(t, 0, topology)
	s.startNodes()
	return s
}

func (s *scenario) getCommittedTip(collection *ledger.Collection) *ledger.Header {
	headers := s.ListHeaders(collection)
	return headers[len(headers)-1]
}

// removeAllBut waits until the log has the removal, and the remaining members' updates have ended.
func (s *scenario) removeAllBut(collection *ledger.Collection, remaining ...ledger.CompanyID) {
	s.t.Helper()
	s.ChangeMembership(collection, newRemoval(remaining...))
	s.requireNoError(s.RunUntil(time.Minute, "the removal", func() bool { return len(s.getCommittedTip(collection).ListMembers()) == len(remaining) }))
	s.runFor(3 * time.Second)
}

// closeAlone approves the closures as the command does, and starts one update for each.
func (s *scenario) closeAlone(company ledger.CompanyID, collections ...*ledger.Collection) {
	s.t.Helper()
	for _, collection := range collections {
		s.ChangeMembership(collection, newClosure(company))
	}
	s.runFor(5 * time.Second)
}

func (s *scenario) joinCollection(collection *ledger.Collection, company ledger.CompanyID) {
	s.t.Helper()
	s.requireNoError(require.Value(s.ApproveAddition(collection, company))())
	s.runFor(5 * time.Second)
}

func (s *scenario) requireNoPendingChange(companies ...ledger.CompanyID) {
	s.t.Helper()
	for _, n := range s.listCompanyNodes(companies...) {
		for _, status := range n.GetStatus().Collections {
			s.requireTrue(status.PendingChangeCount == 0, "%s has a pending change in %s", n.ID, status.Name)
		}
	}
}

// auditAs audits collection at the orderers of company, with directory as the operator's files.
func (s *scenario) auditAs(company ledger.CompanyID, collection *ledger.Collection, directory *ledger.Directory) (audit.Result, error) {
	s.runFor(2 * time.Second)
	return audit.VerifyLog(s.t.Context(), directory, company, collection.Name, 0, func(_ context.Context, id ledger.NodeID, name string, firstHeight uint64) ([]*wire.Block, error) {
		n := s.GetNode(id)
		page, err := orderer.ReadCertifiedHeaders(n.Store, s.Parameters, n.Directory.FindCollection(s.FindCollection(name).ID), firstHeight, 512)
		return page.GetBlocks(), err
	})
}

func (s *scenario) requireAuditPasses(company ledger.CompanyID, collection *ledger.Collection, directory *ledger.Directory) {
	s.t.Helper()
	result, err := s.auditAs(company, collection, directory)
	s.requireTrue(err == nil && len(result.Findings) == 0 && result.Height == s.getCommittedTip(collection).Height, "the audit gives %+v and %v", result, err)
}

// runFromFormat runs runTest in firstFormat and each later format, in parallel with other tests.
func runFromFormat(t *testing.T, firstFormat ledger.Format, runTest func(t *testing.T, format ledger.Format)) {
	t.Parallel()
	ledgertest.RunFromFormat(t, firstFormat, runTest)
}

// d founded orders, and was added to all. e replaces d in both, and so never gets d's manifest.
func TestAddedMemberExecutesReadsAfterReplacingAMember(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c", "a+b+d", "e")
		all, orders := s.FindCollection("a+b+c"), s.FindCollection("a+b+d")
		s.joinCollection(all, 4)
		s.approveDependencies(1, 2, 4)
		s.removeAllBut(all, 1, 2, 3)
		s.removeAllBut(orders, 1, 2)
		s.joinCollection(all, 5)
		s.joinCollection(orders, 5)
		s.approveDependencies(1, 2, 5)
		s.commitBlocks(all, 2)
		s.requireApplied(s.submitCopy(1, orders, all))
		s.requireApplied(s.submitCopy(5, orders, all))
		s.requireAuditPasses(5, orders, s.GetOperator(5).Member.Directory)
	})
}

// A client of v0.3.0 refuses a profile with a header or a change of format 4.
func TestProfileOfAddedMemberHasOnlyContentOfFormat3(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.Format4, "a+b+c", "c+d")
	all, o := s.FindCollection("a+b+c"), s.GetOperator(4)
	s.removeAllBut(all, 1, 2)
	s.joinCollection(all, 4)
	encoded := require.Value(o.Member.BuildClientProfile(o.Environment, provision.ClientSpec{Name: "reader"}, provisiontest.GetUnusedAddress)).Directory
	collection := require.Value(ledger.NewDirectory(encoded, o.Environment.Suite)).FindCollection(all.ID)
	s.requireTrue(len(encoded.JoinPoints) == 0 && !slices.ContainsFunc(collection.Approvals, func(a *ledger.Approval) bool { return a.GetFormat() > ledger.Format3 }),
		"the profile has a join block, or an approval of format 4")
	remaining := slices.DeleteFunc([]ledger.CompanyID{1, 2, 3, 4}, func(company ledger.CompanyID) bool { return !collection.HasRemainingMember(company) })
	s.requireTrue(slices.Equal(remaining, []ledger.CompanyID{1, 2, 4}), "the profile has the remaining members %v, expected a, b and d", remaining)
}

// startWithLostEntry removes d from all, lets orders read a later block of it, and returns once d has joined orders.
func startWithLostEntry(t *testing.T, format ledger.Format) (s *scenario, orders *ledger.Collection) {
	s = startSingleNodeTiers(t, format, "a+b+c+d", "a+b", "d")
	all, orders := s.FindCollection("a+b+c+d"), s.FindCollection("a+b")
	s.removeAllBut(all, 1, 2, 3)
	s.closeAlone(4, all)
	s.commitBlocks(all, 5)
	s.requireApplied(s.submitCopy(1, orders, all))
	s.joinCollection(orders, 4)
	s.approveDependencies(4)
	return s, orders
}

func TestReadOfCollectionThatNamesALostBlock(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s, orders := startWithLostEntry(t, format)
		private := s.FindCollection("d")
		term := s.getCommittedTip(private).Term
		read := s.submitCopy(4, private, orders)
		s.runFor(20 * time.Second)
		s.requireApplied(s.submitAdd(4, private, 0))
		s.requireTrue(s.getCommittedTip(private).Term == term, "the read has caused a leader change")
		// Voters of v0.3.0 refuse every vector with that read.
		s.requireTrue((read.Receipt != nil) == (format >= ledger.Format4), "the read has the receipt %v", read.Receipt)
		s.requireAuditPasses(4, orders, s.GetOperator(4).Member.Directory)
		s.requireAuditPasses(4, private, s.GetOperator(4).Member.Directory)
	})
}

func TestCollectionThatNamesALostBlockAdoptsADependency(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d", "a+b", "d", "b+e+f")
		all, orders, prices := s.FindCollection("a+b+c+d"), s.FindCollection("a+b"), s.FindCollection("b+e+f")
		s.removeAllBut(all, 1, 2, 3)
		s.commitBlocks(all, 5)
		s.requireApplied(s.submitCopy(1, orders, all))
		first := s.GetOperator(1).Member
		refusal := first.CheckRemovalsOfNewcomer(first.Directory.FindCollection(orders.ID), s.GetOperator(4).Member.Manifest)
		s.requireTrue((refusal != nil) == (format == ledger.Format3), "the check of the addition gives %v", refusal)
		// v0.3.0 has no such check.
		s.joinCollection(orders, 4)
		s.closeAlone(4, all)
		s.joinCollection(prices, 1)
		s.joinCollection(prices, 4)
		s.approveDependencies(1, 2, 4)
		if format == ledger.Format3 {
			s.commitBlocks(orders, 1)
			term := s.getCommittedTip(orders).Term
			s.runFor(30 * time.Second)
			s.commitBlocks(orders, 1)
			s.requireTrue(s.getCommittedTip(orders).Term == term, "the pending adoption has caused a leader change")
			for company := range ledger.CompanyID(6) {
				s.GetOperator(company + 1).ApproveFormatsThrough(ledger.Format4)
			}
			s.runFor(30 * time.Second)
		}
		s.requireApplied(s.submitCopy(4, orders, prices))
		s.requireNoPendingChange(1, 2, 4)
		s.requireAuditPasses(1, orders, s.GetOperator(1).Member.Directory)
	})
}

// d misses the blocks of all that partners reads, and is removed from all before it returns.
func TestRemovedMemberGetsTheBlocksBeforeItsRemoval(t *testing.T) {
	t.Parallel()
	for _, outage := range []string{"stopped", "partitioned", "closed meanwhile"} {
		t.Run(outage, func(t *testing.T) {
			s := startSingleNodeTiers(t, ledger.Format3, "a+b+c+d+e", "a+b+c+d")
			all, partners := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d")
			if outage == "partitioned" {
				s.Isolate(s.listCompanyNodes(4), simnet.PartitionSilent)
			} else {
				s.stopCompany(4)
			}
			s.commitBlocks(all, 3)
			s.requireApplied(s.submitCopy(1, partners, all))
			lastHeight := s.getCommittedTip(all).Height
			s.removeAllBut(all, 1, 2, 3, 5)
			s.commitBlocks(all, 3)
			if outage == "closed meanwhile" {
				s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
					return to.Cluster().Company == 4 && message.Collection == uint64(all.ID)
				}
				s.restartNodes()
				s.runFor(5 * time.Second)
				s.closeAlone(4, partners, all)
				s.isDropped = nil
			}
			s.Network.Heal()
			s.restartNodes()
			s.requireTrue(s.readIncrementCount(4, partners) >= 0, "d has a negative balance")
			if status := s.getStatus(ledger.ClusterID{Company: 4}.Orderer(0), all); outage != "closed meanwhile" {
				s.requireTrue(status.Height == lastHeight && len(status.RemovedMembers) == 0, "d has the status %+v, expected exactly the blocks through %d", status, lastHeight)
			}
		})
	}
}

// d leads pair in turn, and gets no announcements of all, which the vector of partners names.
func TestRemovedMemberReadsACollectionThatNamesItsFormerOne(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e", "a+b+c+d", "c+d")
		all, partners, pair := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d"), s.FindCollection("c+d")
		s.commitBlocks(all, 3)
		s.requireApplied(s.submitCopy(1, partners, all))
		s.removeAllBut(all, 1, 2, 3, 5)
		for range 2 {
			s.stopCompany(4)
			s.restartNodes()
			s.requireApplied(s.submitCopy(4, pair, partners))
		}
	})
}

func TestRemovedMemberClosesCollectionsThatReadEachOther(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "b+a+c", "b+a+d+e")
		east, west := s.FindCollection("b+a+c"), s.FindCollection("b+a+d+e")
		s.joinCollection(west, 3)
		s.joinCollection(east, 4)
		s.joinCollection(east, 5)
		s.approveDependencies(1, 2, 3, 4, 5)
		for _, pair := range [][2]*ledger.Collection{{east, west}, {west, east}, {east, west}} {
			s.requireApplied(s.submitCopy(1, pair[0], pair[1]))
		}
		s.removeAllBut(east, 1, 3, 4, 5)
		s.removeAllBut(west, 1, 3, 4, 5)
		s.closeAlone(2, east)
		s.requireTrue(!s.getStatus(ledger.ClusterID{Company: 2}.Orderer(0), east).IsClosed, "east has closed while west is open")
		s.closeAlone(2, west)
		s.awaitReadiness(2)
		s.readIncrementCount(2, east)
		s.readIncrementCount(2, west)
	})
}

func TestClosureInCycleIsRefusedWithoutTheOtherCollection(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "b+a+c", "b+a+d+e")
		east, west := s.FindCollection("b+a+c"), s.FindCollection("b+a+d+e")
		s.joinCollection(west, 3)
		s.joinCollection(east, 4)
		s.joinCollection(east, 5)
		s.approveDependencies(1, 2, 3, 4, 5)
		s.removeAllBut(east, 1, 3, 4, 5)
		member, others, orderer := s.GetOperator(2).Member, []ledger.CompanyID{1, 3, 4, 5}, ledger.ClusterID{Company: 2}.Orderer(0)
		cycle := []*ledger.Collection{member.Directory.FindCollection(east.ID), member.Directory.FindCollection(west.ID)}
		_, err := member.BuildClosures(cycle[:1], others)
		s.requireTrue(errors.Is(err, provision.ErrOpenDependent) && strings.Contains(err.Error(), west.Name), "the closure of east alone gives %v", err)
		closures := require.Value(member.BuildClosures(cycle, others))

		// The command approves both at once. An orderer that has only the first approval names the second.
		s.ChangeMembership(east, closures[0])
		s.runUntil("a status that names west", func() bool { return strings.Contains(s.getStatus(orderer, east).WaitingFor, west.Name) })
		s.ChangeMembership(west, closures[1])
		s.runUntil("the closures", func() bool { return s.getStatus(orderer, east).IsClosed && s.getStatus(orderer, west).IsClosed })
	})
}

// Each of d's two join blocks names a block of the other collection.
func TestMemberJoinsCollectionsThatReadEachOther(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b", "a+b+c", "d", "e")
		east, west := s.FindCollection("a+b"), s.FindCollection("a+b+c")
		s.joinCollection(east, 3)
		s.joinCollection(east, 5)
		s.joinCollection(west, 5)
		s.approveDependencies(1, 2, 3, 5)
		s.requireApplied(s.submitCopy(1, west, east))
		s.joinCollection(west, 4)
		s.commitBlocks(west, 1)
		s.requireApplied(s.submitCopy(1, east, west))
		s.joinCollection(east, 4)
		s.approveDependencies(4)
		s.requireApplied(s.submitCopy(4, s.FindCollection("d"), east))
	})
}

// d shares pair with c, and joins all after c's removal.
func TestDependencyThatLacksAMemberIsNeitherPendingNorOffered(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.Format3, "a+b+c", "c+d")
	all, pair := s.FindCollection("a+b+c"), s.FindCollection("c+d")
	s.removeAllBut(all, 1, 2)
	s.joinCollection(all, 4)
	o := s.GetOperator(4)
	s.requireTrue(len(o.Member.ListDependencyChanges()) == 0, "d approves a dependency that lacks c")
	// v0.3.0 has stored this approval.
	o.ApproveChanges(&wire.Change{Collection: uint64(pair.ID), AddedDependency: uint64(all.ID)})
	offerCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
		return to.Cluster().Company == 3 && len(message.GetApprovals().GetApprovals()) > 0
	})
	o.UpdateNodes(func(*sim.Node) bool { return true })
	s.runFor(10 * time.Second)
	s.requireNoPendingChange(4)
	s.requireTrue(*offerCount == 0, "c got %d offers", *offerCount)
}

// a and b approve the removal of d from orders, and with it a dependency that lacks d.
func TestMemberThatIsBeingRemovedLearnsNoDependency(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(1, 0, 0, 0, "a+b+c", "a+b", "d")
	topology.LateCollections = []string{"a+b+c"}
	s := newScenario(t, 0, topology)
	secret, orders := s.FindCollection("a+b+c"), s.FindCollection("a+b")
	leakCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
		return to.Cluster().Company == 4 && bytes.Contains(wire.Encode(message), binary.LittleEndian.AppendUint64(nil, uint64(secret.ID)))
	})
	s.startNodes()
	s.joinCollection(orders, 4)
	for _, company := range []ledger.CompanyID{1, 2} {
		// The first update of a removal withholds its approval.
		o := s.GetOperator(company)
		o.ApproveChanges(&wire.Change{Collection: uint64(orders.ID), AddedDependency: uint64(secret.ID)})
		o.UpdateNodes(func(*sim.Node) bool { return true })
	}
	s.runFor(5 * time.Second)
	s.removeAllBut(orders, 1, 2)
	s.approveDependencies(1, 2)
	s.requireApplied(s.submitCopy(1, orders, secret))
	s.requireTrue(*leakCount == 0, "d got the ID of %s in %d messages", secret.Name, *leakCount)
}

func TestCollectionReadsADependencyThatLacksARemovedFounder(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c", "a+b+d")
		orders, prices := s.FindCollection("a+b+c"), s.FindCollection("a+b+d")
		s.removeAllBut(orders, 1, 2)
		if format == ledger.Format3 {
			s.requireTrue(len(s.GetOperator(1).Member.ListDependencyChanges()) == 0, "a approves a dependency with which v0.3.0 refuses the configuration")
			s.GetOperator(1).ApproveFormatsThrough(ledger.Format4)
			s.approveDependencies(1)
			s.requireNoPendingChange(1)
			s.GetOperator(2).ApproveFormatsThrough(ledger.Format4)
		}
		s.approveDependencies(1, 2)
		s.commitBlocks(prices, 2)
		s.requireApplied(s.submitCopy(2, orders, prices))
		s.requireAuditPasses(1, orders, s.GetOperator(1).Member.Directory)
	})
}

func TestAuditAtMemberThatLacksARemovedFounder(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c", "d")
		all := s.FindCollection("a+b+c")
		s.removeAllBut(all, 1, 2)
		s.joinCollection(all, 4)
		s.commitBlocks(all, 1)
		s.requireAuditPasses(4, all, s.GetOperator(4).Member.Directory)
	})
}

func TestAuditWithFilesFromBeforeAChangeOfMembersAccusesNobody(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c", "d")
		all, oldDirectory := s.FindCollection("a+b+c"), s.GetDirectory(1)
		s.commitBlocks(all, 1)
		s.removeAllBut(all, 1, 2)
		s.commitBlocks(all, 1)
		s.requireAuditPasses(1, all, oldDirectory)

		s.joinCollection(all, 4)
		s.ChangeMembership(all, newClosure(1, 2, 4))
		s.runFor(10 * time.Second)
		result, err := s.auditAs(1, all, oldDirectory)
		s.requireTrue(err != nil && strings.Contains(err.Error(), "cordon operator issue") && len(result.Findings) == 0, "the audit gives %+v and %v", result, err)
	})
}

// b, c and d are a quorum of partners, and do not learn of their removal from all: the offers of the split are lost.
func TestVersionsThatRemovedMembersCanReadAreKept(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e+f+g", "a+b+c+d")
		all, partners := s.FindCollection("a+b+c+d+e+f+g"), s.FindCollection("a+b+c+d")
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			return message.Collection == uint64(partners.ID) && slices.ContainsFunc(message.GetApprovals().GetApprovals(), func(approval *wire.ChangeApproval) bool {
				return require.Value(ledger.ParseChange(approval.Change)).GetSplitEvidence() != nil
			})
		}
		s.commitBlocks(all, 1)
		s.removeAllBut(all, 1, 5, 6, 7)
		s.retainVersions(2*time.Second, 1, 5, 6, 7)
		for range 24 {
			s.commitBlocks(all, 1)
			s.passCheckpoints(all, 1)
			s.passCheckpoints(partners, 1)
			s.runFor(10 * time.Second)
		}
		s.requireTrue(s.getStatus(ledger.ClusterID{Company: 5}.Executor(0), all).ErasedPosition > 1, "e has deleted nothing")
		s.requireApplied(s.submitCopy(2, partners, all))
		s.requireApplied(s.submitAdd(1, partners, 0))
	})
}
