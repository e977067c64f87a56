package workload

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// requireFrequency allows five standard deviations.
func requireFrequency(t *testing.T, name string, count, total int, probability float64) {
	t.Helper()
	if expected := float64(total) * probability; math.Abs(float64(count)-expected) > 5*math.Sqrt(expected*(1-probability))+1 {
		t.Errorf("%s: %d of %d draws, expected %.0f", name, count, total, expected)
	}
}

// sumZipfWeights adds the first million terms directly, and the others by the midpoint rule.
func sumZipfWeights(exponent float64, rankCount uint64) (sum float64) {
	const exactCount = 1_000_000
	for rank := range min(rankCount, exactCount) {
		sum += math.Pow(float64(rank+1), -exponent)
	}
	if rankCount > exactCount {
		sum += (math.Pow(float64(rankCount)+0.5, 1-exponent) - math.Pow(exactCount+0.5, 1-exponent)) / (1 - exponent)
	}
	return sum
}

func TestZipfMatchesItsDistribution(t *testing.T) {
	require.SkipIfShort(t)
	const drawCount = 400_000
	for _, test := range []struct {
		exponent    float64
		recordCount uint64
	}{{0, 10}, {0.5, 1000}, {0.99, 1}, {0.99, 7}, {0.99, 551_100_000}, {1, 1000}, {1.5, 500_000_000}, {4, 100}, {MaxZipfExponent, 100}} {
		random, zipf := rand.New(rand.NewPCG(1, 2)), newZipfSampler(test.exponent, test.recordCount)
		bounds := []uint64{1, 2, 3, 5, 100, 100_000, 100_000_000, test.recordCount}
		counts := make([]int, len(bounds))
		for range drawCount {
			index := zipf.drawIndex(random)
			for boundIndex, bound := range bounds {
				if index < bound {
					counts[boundIndex]++
				}
			}
		}
		for boundIndex, bound := range bounds {
			probability := sumZipfWeights(test.exponent, min(bound, test.recordCount)) / sumZipfWeights(test.exponent, test.recordCount)
			requireFrequency(t, "zipf", counts[boundIndex], drawCount, probability)
		}
	}
}

func TestHotspotFraction(t *testing.T) {
	hotspot := Distribution{Kind: Hotspot, HotKeyCount: new(uint64(6)), HotFraction: new(0.9)}.newSampler(10)
	random, counts := rand.New(rand.NewPCG(1, 2)), make([]int, 10)
	for range 100_000 {
		counts[hotspot.drawIndex(random)]++
	}
	requireFrequency(t, "last hot index", counts[5], 100_000, 0.9/6)
	requireFrequency(t, "first cold index", counts[6], 100_000, 0.1/4)
}

// TestSpanAgreesWithEnumeration covers collections so small that a draw could reach a dead end.
func TestSpanAgreesWithEnumeration(t *testing.T) {
	const shardCount = 4
	random := rand.New(rand.NewPCG(1, 2))
	for recordCount := uint64(1); recordCount <= 12; recordCount++ {
		isFeasible := map[[2]int]bool{}
		for subset := range uint(1) << recordCount {
			var shards uint
			for index := range recordCount {
				shards |= (subset >> index & 1) << ComputeShard(index, shardCount)
			}
			isFeasible[[2]int{bits.OnesCount(subset), bits.OnesCount(shards)}] = true
		}
		for keyCount := 1; keyCount <= 6; keyCount++ {
			for span := 1; span <= min(keyCount, shardCount); span++ {
				sampler, err := newSpanSampler(shardCount, span, keyCount, newUniformSampler(0, recordCount), nil)
				if (err == nil) != isFeasible[[2]int{keyCount, span}] {
					t.Fatalf("%d records, %d keys, span %d: error %v", recordCount, keyCount, span, err)
				}
				for drawIndex := 0; err == nil && drawIndex < 50; drawIndex++ {
					if keys, _, err := sampler.drawKeys(random); err != nil || countShards(keys, shardCount) != span {
						t.Fatalf("%d records, span %d: keys %v, error %v", recordCount, span, keys, err)
					}
				}
			}
		}
	}
}

func countShards(keys []Key, shardCount int) int {
	var shards uint64
	for _, key := range keys {
		shards |= 1 << ComputeShard(key.GetIndex(), shardCount)
	}
	return bits.OnesCount64(shards)
}

func drawArrivals(t *testing.T, text string) (arrivals []*Arrival, err error) {
	t.Helper()
	schedules, err := parseText(t, text).BuildSchedules()
	if err != nil {
		return nil, err
	}
	for streamIndex := range 3 {
		for stream := schedules[0].NewStream(streamIndex, 3, nil); ; {
			arrival, err := stream.DrawArrival()
			if err != nil {
				return nil, err
			}
			if arrival == nil {
				break
			}
			arrivals = append(arrivals, arrival)
		}
	}
	return arrivals, nil
}

func TestArrivalsFollowTheMix(t *testing.T) {
	arrivals, err := drawArrivals(t, validText)
	if err != nil {
		t.Fatal(err)
	}
	sharedCount, clients := 0, map[Client]bool{}
	for _, arrival := range arrivals {
		keys := slices.Clone(arrival.Keys)
		if len(slices.Compact(slices.Sorted(slices.Values(keys)))) != len(keys) {
			t.Fatalf("keys %v repeat", keys)
		}
		if arrival.Operation == Copy {
			keys = append(keys, arrival.SourceKey)
		}
		if countShards(keys, 4) != arrival.ShardSpan || arrival.SourceKey.GetIndex() >= 50 || arrival.Amount > maxTransferAmount {
			t.Fatalf("invalid arrival %+v", arrival)
		}
		if clients[arrival.Client] = true; arrival.Collection.Name == "all" {
			sharedCount++
		}
	}
	requireFrequency(t, "arrivals", len(arrivals), 20_000_000, 0.001)
	requireFrequency(t, "arrivals in all", sharedCount, len(arrivals), 3.0/8)
	if len(clients) != 5 {
		t.Errorf("%d clients submitted, expected 5", len(clients))
	}
	if again, _ := drawArrivals(t, validText); !reflect.DeepEqual(arrivals, again) {
		t.Error("the same seed drew other arrivals")
	}
}

func TestEverySpanIsOneAtOneShard(t *testing.T) {
	arrivals, err := drawArrivals(t, strings.Replace(validText, `"shards":4`, `"shards":1`, 1))
	if err != nil || slices.ContainsFunc(arrivals, func(arrival *Arrival) bool { return arrival.ShardSpan != 1 }) {
		t.Errorf("error %v, or a span above 1", err)
	}
}

func TestUnreachableSpanFails(t *testing.T) {
	for distribution, expected := range map[string]string{
		`"hotspot","hot_keys":3,"hot_fraction":1`: "the 3 drawable indexes cannot give 4 distinct keys",
		`"zipf","s":100`: "the distribution is too skewed",
	} {
		_, err := drawArrivals(t, strings.Replace(validText, `"zipf","s":0.99`, distribution, 1))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func BenchmarkDrawArrival(b *testing.B) {
	w, err := Load("../../../workloads/pinegate.json")
	if err != nil {
		b.Fatal(err)
	}
	w.Phases[1].DurationSeconds = MaxPhaseSeconds
	schedules, err := w.BuildSchedules()
	if err != nil {
		b.Fatal(err)
	}
	for stream := schedules[1].NewStream(0, 1, nil); b.Loop(); {
		if _, err := stream.DrawArrival(); err != nil {
			b.Fatal(err)
		}
	}
}
