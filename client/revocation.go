package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// RevocationResult is how the revocations of a file ended in one collection.
type RevocationResult struct {
	Collection string
	// If Err is nil, the collection refuses the clients at every position after that of Receipt.
	Receipt *Receipt
	Err     error
}

// SubmitRevocations submits the file that "cordon client revoke" wrote to all of the company's collections at
// once, and returns a result for each. Any credential for a collection will do. It is harmless to repeat.
// The collections that the profile lacks share one failed result, named "(others)". A further one, named
// "(orderers)", means that too few orderers have confirmed that they reject the clients' TLS certificates.
func (c *Client) SubmitRevocations(ctx context.Context, path string) ([]RevocationResult, error) {
	file, err := config.LoadRevocations(path)
	if err != nil {
		return nil, err
	}
	if err := c.checkRevocations(file); err != nil {
		return nil, fmt.Errorf("revocations %s: %w", path, err)
	}
	c.LearnCollections(ctx)
	var known []*ledger.Collection
	for _, collection := range c.engine.getCatalog().collections {
		known = append(known, collection.Collection)
	}
	names, isComplete := submission.ListRevocationCollections(file, known)
	results := make([]RevocationResult, len(names))
	var group sync.WaitGroup
	for index, collection := range names {
		group.Go(func() {
			receipt, err := c.submitRevocations(ctx, collection, file.Revocations)
			results[index] = RevocationResult{Collection: collection, Receipt: receipt, Err: err}
		})
	}
	err = c.engine.revokeCertificates(ctx, file.CertificateRevocations)
	if group.Wait(); err != nil {
		results = append(results, RevocationResult{Collection: "(orderers)", Err: err})
	}
	if !isComplete {
		cause := fmt.Errorf("%w: the profile lacks at least one of the company's collections", ErrUnknownCollection)
		results = append(results, RevocationResult{Collection: "(others)", Err: &NotSentError{Cause: cause}})
	}
	return results, nil
}

func (c *Client) checkRevocations(file *wire.RevocationFile) error {
	if len(file.Collections)+len(file.CollectionDigests) == 0 || len(file.Revocations) == 0 {
		return errors.New("the file has no collection or no revocation")
	}
	for _, signed := range file.Revocations {
		switch revocation, err := contract.ParseRevocation(signed); {
		case err != nil:
			return err
		case !submission.IsRevocationBy(c.engine.company, revocation):
			return fmt.Errorf("the file was altered, or is not from %q, the profile's company; after a rotation of its authority key, "+
				`run "cordon client revoke" again, and use a reissued profile`, c.GetCompany())
		case c.getIdentity().IsNamedIn(revocation):
			return errors.New("the file revokes this profile, which could then not finish; use another")
		}
	}
	return nil
}

func (c *Client) submitRevocations(ctx context.Context, collection string, revocations []*wire.SignedRevocation) (receipt *Receipt, err error) {
	target, err := c.findTarget(ctx, collection)
	if err != nil {
		return nil, &NotSentError{Cause: err}
	}
	for _, signed := range revocations {
		if receipt, err = c.submitBody(ctx, target, &wire.Transaction{Revocation: signed}); err != nil {
			return nil, err
		}
		if receipt.Status != StatusApplied {
			return nil, &RefusedError{receipt}
		}
	}
	return receipt, nil
}

// GetExpiry returns when the first of c's credentials ends, and when the TLS certificate
// of its connections does. The latter is zero if the certificate is malformed.
func (c *Client) GetExpiry() (credentialEnd, certificateEnd time.Time) {
	if certificate, err := x509.ParseCertificate(c.engine.profile.Tls.GetCertificate()); err == nil {
		certificateEnd = certificate.NotAfter
	}
	return c.getProfileClient().getIdentity().GetExpiry(), certificateEnd
}
