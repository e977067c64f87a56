package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"time"

	"pinegate.example/cordon/internal/transport"
)

// explainCause adds to cause, the reason why a call stops, what the route knows about the missing receipt.
func (t *route) explainCause(cause error, reason Reason) error {
	if cause == nil || reason != ReasonNoReply && reason != ReasonOverloaded && reason != ReasonNotReady {
		return cause
	}
	shard := t.cluster.id.Shard
	if linkErr := t.findLinkError(); linkErr != nil {
		if err := t.cluster.findCertificateError(); err != nil {
			return fmt.Errorf("%w; %w: %w", cause, ErrProfileRejected, err)
		}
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
	if clock, now := t.ordererClock.Load(), time.Now(); clock != nil && clock.estimateTime(now).Sub(now) > submissionLifetime {
		return fmt.Errorf("%w; this machine's clock is %s behind the orderers', so its submissions have expired when they arrive",
			cause, clock.estimateTime(now).Sub(now).Round(time.Second))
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

// findCertificateError returns an error if the profile's certificate has expired, or if more than f orderers are of another deployment.
func (c *cluster) findCertificateError() error {
	if certificate, err := x509.ParseCertificate(c.links[0].engine.profile.Tls.GetCertificate()); err == nil && time.Now().After(certificate.NotAfter) {
		return fmt.Errorf("its TLS certificate expired at %s", certificate.NotAfter.Format(time.RFC3339))
	}
	count := 0
	for _, candidate := range c.links {
		if err := candidate.getError(); errors.Is(err, transport.ErrForeignCertificate) {
			if count++; count > c.faultBound {
				return err
			}
		}
	}
	return nil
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
	for _, company := range t.target.getDirectory().Companies {
		if company.ID != t.cluster.id.Company && t.target.HasRemainingMember(company.ID) {
			names = append(names, company.Name)
		}
	}
	return names
}
