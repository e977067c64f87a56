package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// explainCause adds to cause, the reason why a call stops, what the route knows about the missing receipt.
func (t *route) explainCause(cause error, reason Reason) error {
	if cause == nil || reason != ReasonNoReply && reason != ReasonOverloaded && reason != ReasonNotReady {
		return cause
	}
	shard := t.cluster.id.Shard
	if linkErr := t.findLinkError(); linkErr != nil {
		return fmt.Errorf("%w; %w: every orderer of shard %d failed: %w", cause, ErrUnreachable, shard, linkErr)
	}
	if !errors.Is(cause, context.DeadlineExceeded) {
		return cause
	}
	if err := t.cluster.checkHandshakeQuorum(); err != nil {
		return fmt.Errorf("%w; %w: %w", cause, ErrUnreachable, err)
	}
	if !t.cluster.hasResponsiveOrderer() {
		return fmt.Errorf("%w; %w: none of shard %d answers", cause, ErrUnreachable, shard)
	}
	if partners := t.listPartners(); len(partners) > 0 {
		return fmt.Errorf("%w; this company's orderers are reachable, and %q may be waiting for another member: %s",
			cause, t.target.Name, strings.Join(partners, ", "))
	}
	return cause
}

// findLinkError returns an orderer's last failure unless some orderer has none.
func (t *route) findLinkError() (err error) {
	for _, candidate := range t.cluster.links {
		if err = candidate.getError(); err == nil {
			return nil
		}
	}
	return err
}

func (c *cluster) hasResponsiveOrderer() bool {
	for _, candidate := range c.links {
		if state := candidate.state.Load(); state != nil && state.connection != nil && !c.pings.isSilent(candidate) {
			return true
		}
	}
	return false
}

// listPartners returns the names of the other members of the route's collection.
func (t *route) listPartners() (names []string) {
	for _, company := range t.target.directory.Companies {
		if company.ID != t.cluster.id.Company && t.target.HasMember(company.ID) {
			names = append(names, company.Name)
		}
	}
	return names
}
