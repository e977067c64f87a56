package deadline

import "math/bits"

const (
	// The classes of runs have 1, 2 to 3, 4 to 15, 16 to 63, and more equal answers.
	runClassCount = 5
	// A class halves its counts once both exceed maxAnswerCount, so that it follows a change of the load.
	maxAnswerCount = 24
)

// predictor estimates the next answer to one kind of question from the earlier ones. Its accuracy affects
// only the price of the answers, and never the limit. The zero value is ready for use.
//
// Answers come in runs: thousands of releases are punctual, and then a stall makes those of all collections late.
// It therefore learns, for each answer and each class of lengths, how often such a run ends.
// A stall of n collections then costs about log2(n) bits more than a stall of one.
type predictor struct {
	lastAnswer bool
	runLength  uint
	classes    [2][runClassCount]runClass
}

var typicalRunLengths = [runClassCount]float64{1, 2, 6, 32, 256}

type runClass struct{ continuedCount, endedCount float64 }

// expectAnswer returns a predictor for a question that rarely has the other answer.
func expectAnswer(answer bool) predictor { return predictor{lastAnswer: answer, runLength: 64} }

func (p *predictor) findClass() (class *runClass, index int) {
	if p.runLength > 1 {
		index = min((bits.Len(p.runLength)+1)/2, runClassCount-1)
	}
	if p.lastAnswer {
		return &p.classes[1][index], index
	}
	return &p.classes[0][index], index
}

// predictTrue returns the probability that the next answer is true.
func (p *predictor) predictTrue() float64 {
	class, index := p.findClass()
	// Without counts, a run of n answers ends with a probability of about 1/2n.
	endProbability := (class.endedCount + 0.5) / (class.endedCount + class.continuedCount + typicalRunLengths[index])
	if p.lastAnswer {
		return 1 - endProbability
	}
	return endProbability
}

func (p *predictor) addAnswer(answer bool) {
	class, _ := p.findClass()
	if answer == p.lastAnswer {
		class.continuedCount++
		p.runLength++
	} else {
		class.endedCount++
		p.lastAnswer, p.runLength = answer, 1
	}
	if min(class.continuedCount, class.endedCount) > maxAnswerCount {
		class.continuedCount, class.endedCount = class.continuedCount/2, class.endedCount/2
	}
}
