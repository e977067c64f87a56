package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReuseSearchWaitsOnlyWhileShardAnswersOthers(t *testing.T) {
	for _, answeringSeconds := range []int{0, 2, 25} {
		synctest.Test(t, func(t *testing.T) {
			routes := []*route{{}}
			search := reuseSearch{answers: make(chan reuseAnswer, 1), pendingShards: 1, answerCounts: []int64{0}}
			for index := range 2 * answeringSeconds {
				time.AfterFunc(time.Duration(index)*time.Second/2, func() { routes[0].size.reuseAnswerCount.Add(1) })
			}
			time.AfterFunc(25*time.Second, func() { search.answers <- reuseAnswer{isUsed: true} })
			time.Sleep(time.Millisecond)
			if search.waitForBusyShards(t.Context(), routes, time.Now()); search.isUsed != (answeringSeconds == 25) {
				t.Errorf("isUsed is %t after %d s of other answers, expected true only after 25 s", search.isUsed, answeringSeconds)
			}
		})
	}
}
