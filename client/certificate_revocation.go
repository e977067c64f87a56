package client

import (
	"context"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// revokeCertificates returns once 2f+1 orderers of each cluster have notices. They pass those on to the others.
func (e *engine) revokeCertificates(ctx context.Context, notices []*wire.CertificateRevocation) error {
	if len(notices) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	acknowledgments := make([]chan struct{}, len(e.clusters))
	for shard, cluster := range e.clusters {
		acknowledgments[shard] = make(chan struct{}, len(cluster.links))
		for index := range cluster.links {
			go func() {
				for e.sendNotices(ctx, cluster.id.Orderer(index), notices) != nil {
					if time.Sleep(maxBusyRedialDelay); ctx.Err() != nil {
						return
					}
				}
				acknowledgments[shard] <- struct{}{}
			}()
		}
	}
	for shard, cluster := range e.clusters {
		for count := range 2*cluster.faultBound + 1 {
			select {
			case <-acknowledgments[shard]:
			case <-ctx.Done():
				return fmt.Errorf("%d orderers of shard %d reject the clients' certificates, expected %d: %w", count, shard, 2*cluster.faultBound+1, ctx.Err())
			}
		}
	}
	return nil
}

// sendNotices uses a connection of its own, on which every answer is an acknowledgment.
func (e *engine) sendNotices(ctx context.Context, orderer ledger.NodeID, notices []*wire.CertificateRevocation) error {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := e.dial(dialCtx, e.getCatalog().profile, e.getCatalog().directory, orderer)
	if err != nil {
		return err
	}
	closeConnection := func() { _ = conn.Close() }
	defer closeConnection()
	defer context.AfterFunc(ctx, closeConnection)()
	for _, notice := range notices {
		if err := conn.SendPaced(&wire.Message{Body: &wire.Message_CertificateRevocation{CertificateRevocation: notice}}, 0); err != nil {
			return err
		}
		if _, err := conn.Receive(); err != nil {
			return err
		}
	}
	return nil
}
