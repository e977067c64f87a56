package supplychain

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"pinegate.example/cordon/client"
)

// channelLine captures the name and the only signer of a channel's declaration. It admits no other code.
var channelLine = regexp.MustCompile(`(?m)^channel\("([\w-]+)", signers = \["([\w-]+)"\], key = "[\w-]+"\)\n`)

// approveShipments approves shipping in each collection that has it, and then inventory. A channel, which is named after the
// receiver, leads from the sender's inventory to shipping. The sender creates it, and the receiver copies its line.
func (c Company) approveShipments(ctx context.Context) error {
	private, _ := c.GetPrivateCollection() // It is empty for a profile without that collection.
	var inventoryLines string
	for _, collection := range c.ListCollections() {
		if !c.CanUse(collection) || !slices.Contains(c.listContractNames(collection), "shipping") {
			continue
		}
		sender, receiver, _ := strings.Cut(collection, "+")
		ends := [2]client.ChannelEnd{{Collection: collection, Contract: "shipping"}, {Collection: private, Contract: "inventory"}}
		var lines [2]string
		var err error
		if lines[0], err = c.findChannelLine(ctx, ends[0], sender, receiver); err == nil && sender == c.GetCompany() && private != "" {
			if lines[1], err = c.findChannelLine(ctx, ends[1], sender, receiver); err == nil && slices.Contains(lines[:], "") {
				lines, err = c.CreateChannel(receiver, ends[0], ends[1])
			}
		}
		if err == nil && lines[0] == "" {
			err = fmt.Errorf("%s must approve its contracts before %s", sender, receiver)
		}
		if err == nil {
			err = c.approveSource(ctx, collection, "shipping", lines[0])
		}
		if err != nil {
			return err
		}
		inventoryLines += lines[1]
	}
	if private == "" {
		return nil
	}
	return c.approveSource(ctx, private, "inventory", inventoryLines)
}

// findChannelLine returns the channel to receiver in the source that sender has last approved for end, or "".
func (c Company) findChannelLine(ctx context.Context, end client.ChannelEnd, sender, receiver string) (string, error) {
	contract, err := c.GetContract(ctx, end.Collection, end.Contract)
	if errors.Is(err, client.ErrUnknownContract) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	for _, proposal := range contract.Proposals {
		if slices.Contains(proposal.ApprovedBy, sender) {
			contract.Source, err = c.GetContractSource(ctx, end.Collection, proposal.Digest)
		}
	}
	for _, match := range channelLine.FindAllStringSubmatch(string(contract.Source), -1) {
		if match[1] == receiver && match[2] == sender {
			return match[0], nil
		}
	}
	return "", err
}
