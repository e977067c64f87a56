package deadline

import "math/bits"

const (
	// runClassCount covers runs of up to 2^runClassCount equal answers.
	runClassCount = 24
	// A class halves its counts once both exceed maxAnswerCount, so that it follows a change of the load.
	maxAnswerCount = 8
)

// predictor estimates the next answer to one kind of question from the earlier ones. Its accuracy affects
// only the price of the answers, and never the limit. The zero value is ready for use.
//
// Answers come in runs: thousands of releases are punctual, and then a stall makes those of all collections late.
// It therefore learns, for each answer and each power of two, how often a run of that length ends.
// A stall of n collections then costs about log2(n) bits more than a stall of one.
type predictor struct {
	lastAnswer bool
	runLength  uint
	classes    [2][runClassCount]runClass
}

type runClass struct{ continuedCount, endedCount float64 }

func (p *predictor) findClass() (class *runClass, index int) {
	index = min(bits.Len(p.runLength), runClassCount-1)
	if p.lastAnswer {
		return &p.classes[1][index], index
	}
	return &p.classes[0][index], index
}

// predictTrue returns the probability that the next answer is true.
func (p *predictor) predictTrue() float64 {
	class, index := p.findClass()
	// Without counts, a run of n answers ends with a probability of about 1/4n.
	endProbability := (class.endedCount + 0.5) / (class.endedCount + class.continuedCount + float64(uint(1)<<index))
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
