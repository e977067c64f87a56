package host

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/unixsocket"
)

// maxStatusBytes bounds what a faulty node can make an operator's tool read.
const maxStatusBytes = 16 << 20

// Status is the answer to /status.
type Status struct {
	node.Status
	Name              string    `json:"name"`
	PID               int       `json:"pid"`
	Revision          uint64    `json:"revision"`
	CertificateExpiry time.Time `json:"certificate_expiry"`
	// Version and NewestFormat describe the node's program.
	Version      string        `json:"version"`
	NewestFormat ledger.Format `json:"newest_format"`
	// Time is the node's clock.
	Time time.Time `json:"time"`
	// LoadedAt is the time at which the node last loaded its configuration.
	LoadedAt time.Time `json:"loaded_at"`
	// MisbehaviorCount counts the reports about all peers, logged or not.
	MisbehaviorCount uint64               `json:"misbehavior_count"`
	Misbehavior      []Misbehavior        `json:"misbehavior,omitempty"`
	Network          transport.Statistics `json:"network"`
}

func (h *host) getStatus() Status {
	status := Status{
		Status:            h.machine.GetStatus(),
		Name:              h.directory.FormatNodeName(h.self),
		PID:               os.Getpid(),
		Version:           GetProgramVersion(),
		NewestFormat:      ledger.CurrentFormat,
		Revision:          h.revision,
		LoadedAt:          h.loadedAt,
		CertificateExpiry: h.network.GetCertificateExpiry(),
		Time:              h.Now(),
		Network:           h.network.GetStatistics(),
	}
	if h.correctStatus != nil {
		h.correctStatus(&status.Status)
	}
	status.Network.DownPeers = slices.DeleteFunc(status.Network.DownPeers, func(peer string) bool { return slices.Contains(status.FormerPeers, peer) })
	status.Ready = status.Ready && len(status.Network.LinkShortages) == 0
	status.Misbehavior, status.MisbehaviorCount = h.listMisbehavior()
	for index := range status.Collections {
		h.addConfiguredFormat(&status.Collections[index])
	}
	return status
}

// NewAdminClient returns an HTTP client that sends every request, whatever the
// host in its URL, to the administration socket at socketPath.
func NewAdminClient(socketPath string) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext:       func(ctx context.Context, _, _ string) (net.Conn, error) { return unixsocket.Dial(ctx, socketPath) },
		DisableKeepAlives: true,
	}}
}

// FetchStatus asks the node at socketPath for its status. It blocks, until ctx
// is done, while that node is starting or paused.
func FetchStatus(ctx context.Context, socketPath string) (*Status, error) {
	status, err := RequestStatus(ctx, NewAdminClient(socketPath), "http://node")
	if err != nil {
		return nil, fmt.Errorf("fetch status from %s: %w", socketPath, err)
	}
	return status, nil
}

// RequestStatus asks the node at baseURL for its status.
func RequestStatus(ctx context.Context, client *http.Client, baseURL string) (*Status, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/status", nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	status := &Status{}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxStatusBytes)).Decode(status); err != nil {
		return nil, fmt.Errorf("decode the answer: %w", err)
	}
	return status, nil
}
