package stream_test

import (
	"testing"

	"pinegate.example/cordon/internal/stream"
)

func TestFullPoolLeavesEveryReserve(t *testing.T) {
	quota := stream.NewQuota(10, 100)
	heavy, light := quota.NewAccount(nil), quota.NewAccount(nil)
	if !heavy.HasRoomFor(500) {
		t.Fatal("an empty pool refuses a large entry")
	}
	heavy.AddBytes(500)
	if heavy.HasRoomFor(1) || light.HasRoomFor(11) || !light.HasRoomFor(10) {
		t.Error("with a full pool, the room of an account is not exactly its reserve")
	}
	if heavy.AddBytes(-400); !light.HasRoomFor(11) {
		t.Error("refunded bytes are not available to another account")
	}
}

func TestEvictionTakesFromLargestAccount(t *testing.T) {
	quota := stream.NewQuota(10, 100)
	var accounts [2]*stream.Account
	for index := range accounts {
		accounts[index] = quota.NewAccount(func() { accounts[index].AddBytes(-5) })
	}
	accounts[0].AddBytes(110)
	accounts[1].AddBytes(40)
	accounts[1].EvictExcess()
	if heavy, light := accounts[0].GetUsedBytes(), accounts[1].GetUsedBytes(); heavy != 80 || light != 40 {
		t.Errorf("the accounts hold %d and %d bytes, expected 80 and 40", heavy, light)
	}
}
