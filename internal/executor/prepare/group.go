package prepare

import (
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
)

// group is a list of submissions whose sessions one lease provides: a streamed batch, or all other batches of a block.
type group struct {
	// header has the key epoch, the format and the dependencies for which the group is prepared.
	header      *ledger.Header
	submissions []plan.Submission
	lease       Lease
	// open is nil until the sessions are known.
	open OpenFunc
	// The first startedCount submissions have been given to jobs, which have finished finishedCount of them.
	startedCount, finishedCount int
}

// part is a range of a group's submissions. One job owns it until finishParts.
type part struct {
	group       *group
	submissions []plan.Submission
}

func appendSubmissions(list []plan.Submission, batch *ledger.Batch) []plan.Submission {
	list = slices.Grow(list, len(batch.Submissions))
	for _, source := range batch.Submissions {
		list = append(list, plan.Submission{Source: source})
	}
	return list
}

// listEncapsulations returns the distinct encapsulations whose sessions open batches, in order of appearance.
// A block of format 1 needs no exchange of sessions, and its record has no such list.
func (s *Stage) listEncapsulations(header *ledger.Header, batches ...*ledger.Batch) (list []seal.Encapsulation) {
	if !header.GetRules().HasSessions {
		return nil
	}
	opener := s.Keys.GetOpener(header)
	var buffer []seal.Encapsulation
	for _, batch := range batches {
		for _, source := range batch.Submissions {
			buffer = opener.AppendEncapsulations(buffer[:0], source)
			if len(buffer) != 1 || !slices.Contains(list[max(len(list)-recentEncapsulationCount, 0):], buffer[0]) {
				list = append(list, buffer...)
			}
		}
	}
	return removeDuplicates(list)
}

// recentEncapsulationCount is how many of the last encapsulations are compared with the next. Most repeat one of them.
const recentEncapsulationCount = 8

// removeDuplicates keeps the first copy of each encapsulation. It modifies list.
func removeDuplicates(list []seal.Encapsulation) []seal.Encapsulation {
	isListed := make(map[seal.Encapsulation]bool, len(list))
	return slices.DeleteFunc(list, func(encapsulation seal.Encapsulation) bool {
		wasListed := isListed[encapsulation]
		isListed[encapsulation] = true
		return wasListed
	})
}

// selectNeeded returns the encapsulations of g without those that protect only another cluster's replies.
func (s *Stage) selectNeeded(g *group, encapsulations []seal.Encapsulation) []seal.Encapsulation {
	countNeeded := func(source *ledger.Submission) int {
		if source.GetReplyingCluster() == s.Cluster {
			return source.CountEncapsulations()
		}
		return min(ledger.CountRequiredEncapsulations(len(source.Body.Ciphertext)), source.CountEncapsulations())
	}
	if !slices.ContainsFunc(g.submissions, func(entry plan.Submission) bool {
		return countNeeded(entry.Source) < entry.Source.CountEncapsulations()
	}) {
		return encapsulations
	}
	isNeeded := map[seal.Encapsulation]bool{}
	for _, entry := range g.submissions {
		for index := range countNeeded(entry.Source) {
			isNeeded[entry.Source.GetEncapsulation(index)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(encapsulations), func(encapsulation seal.Encapsulation) bool { return !isNeeded[encapsulation] })
}

func (s *Stage) resolveSessions(g *group, encapsulations []seal.Encapsulation) {
	s.isResolving = true
	g.lease = s.Keys.ResolveSessions(g.header, s.selectNeeded(g, encapsulations), func(open OpenFunc) {
		g.open = open
		if !s.isResolving {
			s.handleProgress()
		}
	})
	s.isResolving = false
}

func (g *group) awaitsSessions() bool { return g.open == nil }

func (g *group) cancelLease() {
	if g.awaitsSessions() {
		g.lease.Cancel()
	}
}

// takeParts assigns up to maxCount submissions, whose sessions are known, to one job.
func takeParts(groups []*group, maxCount int) (parts []part) {
	for _, g := range groups {
		if count := min(maxCount, len(g.submissions)-g.startedCount); count > 0 && !g.awaitsSessions() {
			parts = append(parts, part{g, g.submissions[g.startedCount:][:count]})
			g.startedCount += count
			maxCount -= count
		}
	}
	return parts
}

func finishParts(parts []part) {
	for _, p := range parts {
		p.group.finishedCount += len(p.submissions)
	}
}

// openParts decrypts and authenticates parts. It runs in a job.
func (s *Stage) openParts(parts []part) {
	for _, p := range parts {
		for index := range p.submissions {
			opened := p.group.open(p.submissions[index].Source)
			opened.ApplyLimits(p.group.header.GetRules())
			opened.ApplyAuthorities(p.group.header.GetAuthorityEpochs())
			p.submissions[index].SetOpened(opened)
		}
		if !p.group.header.GetRules().HasSessions {
			s.authenticateFormat1(p)
		}
	}
}

func (s *Stage) prepareParts(parts []part) error {
	s.openParts(parts)
	return s.prefetchParts(parts)
}
