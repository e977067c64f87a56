package deadline

import (
	"compress/gzip"
	"encoding/csv"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// This file replays the releases of 32 clusters on 352 virtual machines at 40,000 tx/s through the schedulers of both rows.
// experiments/trial/extract_releases.py has written testdata/releases.csv.gz, which has 3 s of each cluster.

// segmentMs is the length of the parts of a recording that a replay draws at random.
const segmentMs, segmentsPerCluster = 750, 4

// recording holds the releases of one company's clusters. Their times count from the start of their segment.
type recording struct {
	partners [][]ledger.CompanyID
	segments [modelShardCount * segmentsPerCluster][]modelRelease
}

func loadRecording(t testing.TB, company string) *recording {
	file := require.Value(os.Open("testdata/releases.csv.gz"))
	defer file.Close()
	rows, err := csv.NewReader(require.Value(gzip.NewReader(file))).ReadAll()
	require.NoError(t, err)
	r, collections := &recording{}, []string{}
	for _, row := range rows {
		if row[0] != company {
			continue
		}
		if !slices.Contains(collections, row[2]) {
			var partners []ledger.CompanyID
			for field := range strings.FieldsSeq(row[3]) {
				partners = append(partners, ledger.CompanyID(require.Value(strconv.Atoi(field))))
			}
			collections, r.partners = append(collections, row[2]), append(r.partners, partners)
		}
		getMs := func(column int) float64 { return float64(require.Value(strconv.Atoi(row[column]))) / 1000 }
		segmentIndex := int(getMs(4) / segmentMs)
		if segmentIndex >= segmentsPerCluster {
			continue
		}
		release := modelRelease{collectionIndex: slices.Index(collections, row[2]), deliveredAt: getMs(4) - float64(segmentIndex*segmentMs), answeredAt: neverMs}
		for index := range 2 {
			release.acceptedAt[0][index], release.acceptedAt[1][index] = getMs(5+index), getMs(7+index)
			release.certifiedAt[0][index], release.certifiedAt[1][index] = neverMs, getMs(9+index)
			release.returnTimes[index] = [2]float64{getMs(11 + 2*index), getMs(12 + 2*index)}
		}
		segment := &r.segments[require.Value(strconv.Atoi(row[1]))*segmentsPerCluster+segmentIndex]
		*segment = append(*segment, release)
	}
	return r
}

// newReplay returns a model whose releases are those of random segments.
func (r *recording) newReplay(seed uint64, duration float64) *stallModel {
	m := &stallModel{random: rand.New(rand.NewPCG(seed, 1)), partners: r.partners}
	lastAcceptedAt := make([][2][2]float64, len(r.partners))
	for start := 0.0; start < duration; start += segmentMs {
		offset := start + 2*m.random.Float64()
		for _, release := range r.segments[m.random.IntN(len(r.segments))] {
			release.deliveredAt += offset
			last := &lastAcceptedAt[release.collectionIndex]
			for machine := range 4 {
				row, index := machine/2, machine%2
				last[row][index] = max(last[row][index], release.deliveredAt+release.acceptedAt[row][index])
				release.certifiedAt[row][index] += release.deliveredAt
			}
			release.acceptedAt = *last
			m.releases = append(m.releases, &release)
		}
	}
	return m
}

// The replay of hospital-a, whose machines were noisy, replaces that of the maker for 15 s.
func TestDelayFollowsNoisyPeriodAndFallsAfterIt(t *testing.T) {
	const start, end, duration = 20_000, 35_000, 60_000
	m, noisy := loadRecording(t, "maker").newReplay(1, duration), loadRecording(t, "hospital-a").newReplay(1, duration)
	isNoisy := func(release *modelRelease) bool { return start <= release.deliveredAt && release.deliveredAt < end }
	m.releases = slices.DeleteFunc(m.releases, isNoisy)
	for _, release := range noisy.releases {
		if isNoisy(release) {
			release.collectionIndex %= len(m.partners)
			m.releases = append(m.releases, release)
		}
	}
	m.runFirewall(1200, duration+1000)
	before, during := m.measureStage(5000, start), m.measureStage(start, end)
	certified := m.listAges(start, end, (*modelRelease).getCertificationTime)
	if after := m.measureStage(end+5000, end+15_000); after.median > 1.5*before.median || during.slowest > 2*slices.Max(certified) {
		t.Errorf("the stage takes %v ms before, %v during and %v from 5 s after certifications of up to %.0f ms", before, during, after, slices.Max(certified))
	}
}

// The constants were not tuned on these companies. The best constant delays within the budget give them medians of 30.5, 34 and 75 ms.
func TestReplayedStageIsNearThatOfBestConstantDelays(t *testing.T) {
	const duration = 120_000
	for company, bestMedian := range map[string]float64{"supplier-b": 30.5, "distributor-b": 34, "distributor-c": 75} {
		m := loadRecording(t, company).newReplay(1, duration)
		m.runFirewall(1200, duration+1000)
		for _, window := range []interval{{1000, 20_000}, {60_000, duration}} {
			if stage := m.measureStage(window.start, window.end); stage.median > 1.25*bestMedian || stage.slowest > 1.6*bestMedian {
				t.Errorf("%s: from %v to %v ms the stage takes %v ms", company, window.start, window.end, stage)
			}
		}
	}
}

// BenchmarkReplay reports the time from a block's delivery to its reply at an orderer, as the mean of four seeds.
// The constants were tuned on the first four companies.
func BenchmarkReplay(b *testing.B) {
	const seedCount, duration = 4, 300_000
	for _, company := range []string{"maker", "supplier-a", "distributor-a", "hospital-a", "supplier-b", "distributor-b", "distributor-c", "hospital-b"} {
		b.Run(company, func(b *testing.B) {
			figures, recorded := map[string]float64{}, loadRecording(b, company)
			for seed := range uint64(seedCount) {
				m := recorded.newReplay(seed, duration)
				for row, filters := range m.runFirewall(1200, duration+1000) {
					figures[fmt.Sprintf("row%d_bits", row)] += filters[0].bucket.balance
				}
				for name, window := range map[string]interval{"early": {1000, 20_000}, "steady": {120_000, duration}} {
					stage := m.measureStage(window.start, window.end)
					figures[name+"_p50"] += stage.median
					figures[name+"_p99"] += stage.slowest
				}
			}
			for name, sum := range figures {
				b.ReportMetric(sum/seedCount, name)
			}
		})
	}
}

// stageTimes has the median and the p99.
type stageTimes struct{ median, slowest float64 }

func (m *stallModel) measureStage(start, end float64) stageTimes {
	ages := m.listAges(start, end, (*modelRelease).getStageTime)
	return stageTimes{math.Round(ages[len(ages)/2]*10) / 10, math.Round(ages[len(ages)*99/100])}
}
