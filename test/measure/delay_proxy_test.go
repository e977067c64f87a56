package measure

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// One direction of a proxied connection holds at most maxDelayedChunks reads, and then pushes back on the sender.
const (
	maxDelayedChunks = 256
	proxyReadBytes   = 64 << 10
)

// sendDelays holds, by orderer, the nanoseconds that the proxies add to everything that it sends.
type sendDelays map[ledger.NodeID]*atomic.Int64

// installProxies routes every connection of an orderer through this process. The nodes must not have started.
func (e *experiment) installProxies() sendDelays {
	delays := sendDelays{}
	for _, node := range e.Nodes {
		if node.ID.Role() == ledger.RoleOrderer {
			delays[node.ID] = new(atomic.Int64)
		}
	}
	redirectEndpoints := func(dialer ledger.NodeID, endpoints []*wire.Endpoint) {
		for _, endpoint := range endpoints {
			dialerDelay, acceptorDelay := delays[dialer], delays[ledger.NodeID(endpoint.Node)]
			if dialerDelay != nil || acceptorDelay != nil {
				endpoint.Address = e.startProxy(endpoint.Address, dialerDelay, acceptorDelay)
			}
		}
	}
	for _, node := range e.Nodes {
		nodeConfig, err := config.ReadNodeConfig(node.GetConfigPath())
		require.NoError(e.b, err)
		redirectEndpoints(node.ID, nodeConfig.Peers)
		require.NoError(e.b, config.RewriteNodeConfig(node.GetConfigPath(), nodeConfig))
	}
	editClientEndpoints(e.b, e.Deployment, func(endpoints []*wire.Endpoint) { redirectEndpoints(0, endpoints) })
	return delays
}

// startProxy returns the address of a new proxy for target. A nil delay is zero.
func (e *experiment) startProxy(target string, dialerDelay, acceptorDelay *atomic.Int64) string {
	ctx := e.b.Context()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	require.NoError(e.b, err)
	e.b.Cleanup(func() { _ = listener.Close() })
	serveConnection := func(dialer net.Conn) {
		acceptor, err := new(net.Dialer).DialContext(ctx, "tcp", target)
		if err != nil {
			_ = dialer.Close()
			return
		}
		go copyWithDelay(acceptor, dialer, dialerDelay)
		copyWithDelay(dialer, acceptor, acceptorDelay)
	}
	go func() {
		for {
			dialer, err := listener.Accept()
			if err != nil {
				return
			}
			go serveConnection(dialer)
		}
	}()
	return listener.Addr().String()
}

// copyWithDelay copies until source ends, and then closes destination.
func copyWithDelay(destination, source net.Conn, delayNs *atomic.Int64) {
	type chunk struct {
		content []byte
		dueAt   time.Time
	}
	chunks := make(chan chunk, maxDelayedChunks)
	defer close(chunks)
	var unwritten sync.WaitGroup
	// A write fails only if destination has ended, and the opposite direction then closes source.
	go func() {
		for delayed := range chunks {
			time.Sleep(time.Until(delayed.dueAt))
			_, _ = destination.Write(delayed.content)
			unwritten.Done()
		}
		_ = destination.Close()
	}()
	buffer := make([]byte, proxyReadBytes)
	for {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		if delayNs == nil || delayNs.Load() == 0 {
			unwritten.Wait()
			_, _ = destination.Write(buffer[:byteCount])
		} else {
			unwritten.Add(1)
			chunks <- chunk{bytes.Clone(buffer[:byteCount]), time.Now().Add(time.Duration(delayNs.Load()))}
		}
	}
}
