package supplychain

import (
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"strings"

	"pinegate.example/cordon/client"
)

// Verification is what the company's own records say about a pack.
type Verification struct {
	// Status is empty for a pack that the company has never had.
	Status    string `json:"status"`
	Lot       string `json:"lot"`
	LotStatus string `json:"lot_status"`
	ExpiresOn string `json:"expiry"`
	// HasRecentHeartbeat is false if a recall may be missing.
	HasRecentHeartbeat bool `json:"has_recent_heartbeat"`
}

// evaluateInventory runs a function of inventory without a transaction. It needs no other company, and none sees it.
func (c Company) evaluateInventory(ctx context.Context, function string, arguments object, result any) error {
	private, err := c.GetPrivateCollection()
	if err != nil {
		return err
	}
	evaluation, err := c.Evaluate(client.WithStaleReads(ctx), client.EvaluationQuery{Collection: private}, client.Call("inventory", function, arguments))
	if err != nil {
		return err
	}
	if evaluation.Reason != "" {
		return errors.New(evaluation.Message)
	}
	return json.Unmarshal(evaluation.Value, result)
}

// VerifyPack takes a pack's canonical identifier.
func (c Company) VerifyPack(ctx context.Context, pack string) (verification Verification, _ error) {
	err := c.evaluateInventory(ctx, "verify", object{"pack": pack}, &verification)
	return verification, err
}

// PickPacks returns the serial numbers of up to count packs of the lot of gtin that must leave first. It reserves nothing.
func (c Company) PickPacks(ctx context.Context, gtin string, count int) (lotID string, serials []string, _ error) {
	var picked struct {
		Lot   string
		Packs []string
	}
	err := c.evaluateInventory(ctx, "pick", object{"product": "https://id.gs1.org/01/" + gtin, "count": count}, &picked)
	for _, pack := range picked.Packs {
		serial, unescapeErr := url.PathUnescape(pack[strings.LastIndex(pack, "/")+1:])
		serials, err = append(serials, serial), errors.Join(err, unescapeErr)
	}
	return picked.Lot, serials, err
}
