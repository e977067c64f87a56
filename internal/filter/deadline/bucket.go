package deadline

import (
	"math"
	"time"
)

const (
	// BitsPerSecond is the budget of a cluster's timing channel. The filters of a row have equal parts of it.
	BitsPerSecond = 10
	// BurstDuration is the time whose budget a filter can save. It starts with that much.
	BurstDuration = 4 * time.Minute
	// maxAnswerBits is the highest price of one answer.
	maxAnswerBits = 16
)

// bucket is a token bucket of bits. Its balance stays between 0 and capacity.
type bucket struct {
	bitsPerSecond, capacity float64
	balance, spentBits      float64
}

func newBucket(bitsPerSecond float64) bucket {
	capacity := bitsPerSecond * BurstDuration.Seconds()
	return bucket{bitsPerSecond: bitsPerSecond, capacity: capacity, balance: capacity}
}

func (b *bucket) refill(elapsed time.Duration) {
	b.balance = min(b.balance+b.bitsPerSecond*elapsed.Seconds(), b.capacity)
}

// getWaitingTime returns the time until the balance is at least bitCount.
func (b *bucket) getWaitingTime(bitCount float64) time.Duration {
	return time.Duration(math.Ceil(max(bitCount-b.balance, 0) / b.bitsPerSecond * float64(time.Second)))
}

// reveal makes a secret answer public, and pays -log2 of the probability that question gave it. A nil question gives it 1/2.
// If the balance does not cover the prices of both answers, it returns false whatever the answer is.
func (b *bucket) reveal(question *predictor, answer bool) bool {
	if question == nil {
		question = &predictor{}
	}
	const minProbability = 1.0 / (1 << maxAnswerBits)
	probability := min(max(question.predictTrue(), minProbability), 1-minProbability)
	if b.balance < -math.Log2(min(probability, 1-probability)) {
		return false
	}
	if !answer {
		probability = 1 - probability
	}
	price := -math.Log2(probability)
	b.balance, b.spentBits = b.balance-price, b.spentBits+price
	question.addAnswer(answer)
	return answer
}
