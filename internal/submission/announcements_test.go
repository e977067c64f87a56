package submission_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// announcementLog records what an executor learns from one session's submissions.
type announcementLog struct {
	*fixture
	now         time.Time
	announcedAt map[seal.Encapsulation]time.Time
	isUsed      map[seal.Encapsulation]bool
}

func newAnnouncementLog(t *testing.T) *announcementLog {
	return &announcementLog{newFixture(t), time.Now(), map[seal.Encapsulation]time.Time{}, map[seal.Encapsulation]bool{}}
}

// sealSubmissions seals count submissions of about 3 KiB. For each new key it returns the time since its announcement, or -1.
func (l *announcementLog) sealSubmissions(t *testing.T, count int, interval time.Duration) (leads []time.Duration) {
	for index := range count {
		l.now = l.now.Add(interval)
		draft := l.newDraft(buildIncrement("key"))
		draft.Now, draft.ResultBytes, draft.IsKeyClaimed, draft.CheckedShards = l.now, []int{2500}, index%2 == 0, uint64(index%3)
		parsed := require.Value(ledger.ParseSubmission(l.private, require.Value(l.identity.Seal(l.session, draft)).Encoded))
		opened := l.Openers[l.private.ID].Open(parsed)
		if opened.Transactions[0] == nil || opened.IsKeyClaimed != draft.IsKeyClaimed {
			t.Fatalf("submission %d opens with another content", index)
		}
		if used := parsed.GetEncapsulation(0); !l.isUsed[used] {
			l.isUsed[used], leads = true, append(leads, -1)
			if announcedAt, found := l.announcedAt[used]; found {
				leads[len(leads)-1] = l.now.Sub(announcedAt)
				delete(l.announcedAt, used)
			}
		}
		if announced, found := opened.GetAnnouncedEncapsulation(); found {
			l.announcedAt[announced] = l.now
		}
	}
	return leads
}

func TestFewSubmissionsAnnounceNoKey(t *testing.T) {
	l := newAnnouncementLog(t)
	if l.sealSubmissions(t, 3, time.Second); len(l.announcedAt) > 0 {
		t.Errorf("3 submissions announced %d keys", len(l.announcedAt))
	}
}

func TestKeysAreAnnouncedInTimeAtAnyRate(t *testing.T) {
	for _, interval := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, 200 * time.Millisecond, time.Minute} {
		l := newAnnouncementLog(t)
		l.sealSubmissions(t, 400, interval)
		for _, lead := range l.sealSubmissions(t, 100, interval) {
			if lead < 200*time.Millisecond {
				t.Fatalf("with a submission every %s, a key is announced %s before its use, expected at least 200ms", interval, lead)
			}
		}
		if len(l.announcedAt) > 64 {
			t.Errorf("with a submission every %s, %d announced keys are unused", interval, len(l.announcedAt))
		}
	}
}

func TestOneOldAnnouncedKeyIsUsedAfterAPause(t *testing.T) {
	const pause = time.Minute
	l := newAnnouncementLog(t)
	l.sealSubmissions(t, 300, 2*time.Millisecond)
	l.now = l.now.Add(pause)
	unusedCount, oldCount := len(l.announcedAt), 0
	for _, lead := range l.sealSubmissions(t, 100, 2*time.Millisecond) {
		if lead >= pause {
			oldCount++
		}
	}
	if unusedCount < 10 || oldCount > 1 {
		t.Errorf("%d of %d keys were used after the pause, expected at most 1 of at least 10", oldCount, unusedCount)
	}
}
