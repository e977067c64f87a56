package deadline

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// noiselessSender knows each permitted time of a release, and decides at random whether the release misses it. The outer
// side sees every decision, so the information in the decisions is a rate that the sender achieves.
type noiselessSender struct {
	*driver
	random *rand.Rand
	// maxLatency is the age up to which the sender can withhold a release.
	maxLatency      time.Duration
	missProbability float64
	sentBits        float64
}

type withheldRelease struct {
	Deadline
	certifiedAt, decideAt time.Time
}

func (s *noiselessSender) drawMiss(departure Departure) bool {
	probability := s.missProbability
	if probability == 0 || s.now.Sub(departure.AcceptedAt) >= s.maxLatency {
		return false
	}
	if departure.MissCount > 0 {
		probability = 0.5
	}
	isMiss := s.random.Float64() < probability
	if !isMiss {
		probability = 1 - probability
	}
	s.sentBits -= math.Log2(probability)
	return isMiss
}

// decideDueReleases returns those of one collection's pending releases that do not leave now.
func (s *noiselessSender) decideDueReleases(pending []withheldRelease) []withheldRelease {
	for len(pending) > 0 && !pending[0].decideAt.After(s.now) {
		first := &pending[0]
		departure := s.PlanDeparture(first.Deadline, s.previous[first.Collection], first.certifiedAt)
		switch {
		case departure.SendAt.After(s.now):
			first.decideAt = departure.SendAt
		case s.drawMiss(departure):
			first.certifiedAt = s.now.Add(1)
		default:
			s.NoteDeparture(nil, departure)
			s.previous[first.Collection], pending = departure, pending[1:]
		}
	}
	return pending
}

// measureSenderRate returns the bit/s through one filter, once its initial reserve is spent. Each collection has 50
// blocks per second, whatever its backlog. The sender pauses for pauseDuration after every 10 s.
func measureSenderRate(collectionCount int, maxLatency, pauseDuration time.Duration, missProbability float64) float64 {
	const warmUp, duration, activeDuration, ticksPerBlock = 5 * time.Minute, 10 * time.Minute, 10 * time.Second, 10
	s := noiselessSender{driver: newDriver(), random: rand.New(rand.NewPCG(1, 2)), maxLatency: maxLatency}
	pending := make([][]withheldRelease, collectionCount)
	for elapsed := time.Duration(0); elapsed < warmUp+duration; elapsed += Resolution {
		s.now, s.missProbability = s.now.Add(Resolution), 0
		if elapsed%(activeDuration+pauseDuration) < activeDuration {
			s.missProbability = missProbability
		}
		if elapsed == warmUp {
			s.sentBits = 0
		}
		for index := range pending {
			if (int(elapsed/Resolution)+index)%ticksPerBlock == 0 {
				block := Block{Collection: ledger.CollectionID(index), AcceptedAt: s.now, TransactionCount: 1}
				pending[index] = append(pending[index], withheldRelease{Deadline: s.ScheduleBlock(block)})
			}
			pending[index] = s.decideDueReleases(pending[index])
		}
	}
	return s.sentBits / duration.Seconds()
}

// BenchmarkNoiselessSender reports the best rate of six strategies through one filter, whose budget is 5 bit/s.
func BenchmarkNoiselessSender(b *testing.B) {
	for _, collectionCount := range []int{1, 8} {
		for _, maxLatency := range []time.Duration{140 * time.Millisecond, 240 * time.Millisecond, 5 * time.Second} {
			b.Run(fmt.Sprintf("collections=%d,latency=%v", collectionCount, maxLatency), func(b *testing.B) {
				bestRate := 0.0
				for _, missProbability := range []float64{0.4, 0.1, 0.01} {
					for _, pauseDuration := range []time.Duration{0, 10 * time.Second} {
						bestRate = max(bestRate, measureSenderRate(collectionCount, maxLatency, pauseDuration, missProbability))
					}
				}
				b.ReportMetric(bestRate, "bit/s")
			})
		}
	}
}
