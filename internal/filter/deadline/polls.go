package deadline

import (
	"slices"
	"sort"
	"time"
)

const (
	// A collection that is late by over minOutageTime is polled apart from the others, whose answers it would blur.
	minOutageTime = time.Second
	// A poll of at least minHeldCount collections may leave a certified release for a later one that sends more, until
	// it has waited for maxHoldRatio of the time that its certification took, or of minOutageTime.
	minHeldCount, maxHoldRatio = 3, 0.5
	// The oldest part of a poll's releases is that from the first 1/partDivisor of the time since the oldest one.
	partDivisor = 3
)

// pollQuestions has a predictor for each question about late collections.
type pollQuestions struct{ hasProgress, hasCaughtUp, hasOldestPart, hasFirst, hasNext, hasBody predictor }

// lateBacklog is a collection whose poll is due. Its first dueCount releases are due.
type lateBacklog struct {
	Backlog
	groups   groupSet
	dueCount int
}

func compareAcceptance[B Backlog](a, b B) int {
	return a.GetAcceptanceTime(0).Compare(b.GetAcceptanceTime(0))
}

func countAcceptedThrough(backlog Backlog, through time.Time) int {
	return sort.Search(backlog.CountReleases(), func(index int) bool { return backlog.GetAcceptanceTime(index).After(through) })
}

func (b lateBacklog) countPart(partEnd time.Time) int {
	return min(countAcceptedThrough(b, partEnd), b.dueCount)
}

// areComplete returns a secret: whether the first count releases are certified and have their bodies.
func areComplete(backlog Backlog, count int) bool {
	for index := range count {
		if certification := backlog.GetCertification(index); certification.At.IsZero() || certification.LacksBody {
			return false
		}
	}
	return true
}

// pollAnswers is the secret state of the collections in one poll.
type pollAnswers struct{ hasProgress, hasCaughtUp, hasOldestPart bool }

func inspectPoll(backlogs []lateBacklog, partEnd, now time.Time) pollAnswers {
	secret := pollAnswers{hasCaughtUp: true, hasOldestPart: true}
	// These are the groups that include all collections with a certified release, and all with an incomplete one.
	certifiedGroups, blockingGroups, holdRatio, hasCertified := allGroups, allGroups, 0.0, false
	for _, b := range backlogs {
		if !areComplete(b, b.dueCount) {
			secret.hasCaughtUp, blockingGroups = false, blockingGroups&b.groups
			secret.hasOldestPart = secret.hasOldestPart && areComplete(b, b.countPart(partEnd))
		}
		if at := b.GetCertification(0).At; !at.IsZero() {
			hasCertified = true
			certificationTime := min(max(at.Sub(b.GetAcceptanceTime(0)), 1), minOutageTime)
			certifiedGroups, holdRatio = certifiedGroups&b.groups, max(holdRatio, float64(now.Sub(at))/float64(certificationTime))
		}
	}
	waitsForRival := blockingGroups&^certifiedGroups != 0
	secret.hasOldestPart = secret.hasOldestPart && !waitsForRival
	canHold := len(backlogs) >= minHeldCount && !waitsForRival && holdRatio <= maxHoldRatio && (!secret.hasOldestPart || holdRatio <= maxHoldRatio/2)
	secret.hasProgress = secret.hasCaughtUp || hasCertified && !canHold
	return secret
}

// pollTogether sends some of the due releases of late collections.
// One stall ends for all of them at about the same time, so it first asks about all together.
func (s *Scheduler) pollTogether(backlogs []lateBacklog, q *pollQuestions, now time.Time) {
	if len(backlogs) == 0 {
		return
	}
	slices.SortStableFunc(backlogs, compareAcceptance)
	oldestAt := backlogs[0].GetAcceptanceTime(0)
	partEnd := oldestAt.Add(now.Sub(oldestAt) / partDivisor)
	startBalance, indexes := s.bucket.balance, make([]int, 0, len(backlogs))
	secret, send := inspectPoll(backlogs, partEnd, now), func(lateBacklog) {}
	switch {
	case !s.bucket.reveal(&q.hasProgress, secret.hasProgress):
	case s.bucket.reveal(&q.hasCaughtUp, secret.hasCaughtUp):
		send = func(b lateBacklog) { s.sendReleases(b, b.dueCount, true) }
	case len(backlogs) > 1 && s.bucket.reveal(&q.hasOldestPart, secret.hasOldestPart):
		send = func(b lateBacklog) { s.sendReleases(b, b.countPart(partEnd), true) }
	default:
		send = func(b lateBacklog) { s.sendCertifiedPrefix(b, q) }
	}
	for _, b := range backlogs {
		laterCount, pollAt := b.CountReleases()-b.dueCount, time.Time{}
		if send(b); b.CountReleases() > laterCount {
			pollAt = now
		}
		s.pollTimes[b.GetCollectionIndex()], indexes = pollAt, append(indexes, b.GetCollectionIndex())
	}
	s.debts.noteSpending(&s.bucket, startBalance, indexes...)
}

func (s *Scheduler) sendCertifiedPrefix(b lateBacklog, q *pollQuestions) {
	question := &q.hasFirst
	for range b.dueCount {
		certification := b.GetCertification(0)
		if s.bucket.balance < max(maxAnswerBits+1, s.debts.getDebt(b.GetCollectionIndex())) || !s.bucket.reveal(question, !certification.At.IsZero()) {
			return
		}
		// The outer side notices that the filter must request a body, so that too is paid for.
		s.sendReleases(b, 1, s.bucket.reveal(&q.hasBody, !certification.LacksBody))
		question = &q.hasNext
	}
}

// schedulePolls sets the next poll of each collection that has missed a deadline or a poll at now.
// Those that become late during a stall of several groups join its polls.
func (s *Scheduler) schedulePolls(backlogs []Backlog, now time.Time) {
	var outsideAges [groupCount]time.Duration
	for _, backlog := range backlogs {
		index := backlog.GetCollectionIndex()
		if s.pollTimes[index].IsZero() || s.isInOutage(backlog, now) {
			continue
		}
		for group := range outsideAges {
			if !s.groups[index].hasGroup(group) {
				outsideAges[group] = max(outsideAges[group], now.Sub(backlog.GetAcceptanceTime(0)))
			}
		}
	}
	for _, backlog := range backlogs {
		if pollAt := &s.pollTimes[backlog.GetCollectionIndex()]; pollAt.Equal(now) {
			*pollAt = s.grid.findNextPoll(max(now.Sub(backlog.GetAcceptanceTime(0)), slices.Min(outsideAges[:])), now)
		}
	}
}

func (s *Scheduler) isInOutage(backlog Backlog, now time.Time) bool {
	return now.Sub(s.findDeadline(backlog)) > minOutageTime
}
