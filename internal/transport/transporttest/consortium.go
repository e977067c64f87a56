// Package transporttest provisions a small consortium on loopback addresses, for
// the tests of the transport and of the packages above it.
package transporttest

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The first clusters of the two companies.
var (
	Maker    = ledger.ClusterID{Company: 1}
	Supplier = ledger.ClusterID{Company: 2}
)

const waitTimeout = 20 * time.Second

var consortiumCount atomic.Uint32

// Consortium has two companies of one shard, with f=g=h=1.
type Consortium struct {
	*provision.Consortium
	// Shared has both companies as members, and Private only the maker.
	Shared, Private uint64

	environment provision.Environment
	addresses   map[ledger.NodeID]string
}

// NewConsortium provisions a consortium whose nodes have unused addresses.
func NewConsortium(t testing.TB) *Consortium {
	t.Helper()
	c := &Consortium{
		environment: provision.Environment{Random: rand.Reader, Now: time.Now(), Suite: crypto.NewSuite()},
		addresses:   map[ledger.NodeID]string{},
	}
	spec := provisiontest.NewPairSpec(1, 0)
	// On Linux each consortium has a loopback address of its own, so that no other
	// socket takes a port between its allocation and its use.
	host := "127.0.0.1"
	if pid := os.Getpid(); runtime.GOOS == "linux" {
		host = fmt.Sprintf("127.%d.%d.%d", 128+pid>>8&127, pid&255, 1+consortiumCount.Add(1)%254)
	}
	for _, company := range []ledger.CompanyID{Maker.Company, Supplier.Company} {
		for _, id := range spec.GetParameters(nil).ListCompanyNodes(company) {
			listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", host+":0")
			RequireNoError(t, err)
			defer func() { RequireNoError(t, listener.Close()) }()
			c.addresses[id] = listener.Addr().String()
		}
	}
	var err error
	c.Consortium, err = provision.ProvisionConsortium(c.environment, spec, provision.Options{GetAddress: c.GetAddress})
	RequireNoError(t, err)
	c.Shared, c.Private = uint64(c.Parameters.ComputeCollectionID("all")), uint64(c.Parameters.ComputeCollectionID("maker"))
	return c
}

// GetAddress is the consortium's provision.AddressFunc.
func (c *Consortium) GetAddress(_, to ledger.NodeID) string { return c.addresses[to] }

// GetDirectory returns the directory of id's company.
func (c *Consortium) GetDirectory(id ledger.NodeID) *ledger.Directory {
	return c.GetMember(id.Cluster().Company).Directory
}

// BuildNodeConfig returns a configuration for id, without an administration socket.
func (c *Consortium) BuildNodeConfig(t testing.TB, id ledger.NodeID) *wire.NodeConfig {
	t.Helper()
	config, err := c.GetMember(id.Cluster().Company).BuildNodeConfig(c.environment, id, c.GetAddress)
	RequireNoError(t, err)
	config.AdminSocket, config.DevelopmentMode = "", true
	return config
}

// BuildClientProfile returns the profile of a new client of company.
func (c *Consortium) BuildClientProfile(t testing.TB, company ledger.CompanyID) *wire.ClientProfile {
	t.Helper()
	return c.BuildProfileOfClient(t, company, provision.ClientSpec{Name: "test"})
}

// BuildProfileOfClient is BuildClientProfile for the client that spec describes.
func (c *Consortium) BuildProfileOfClient(t testing.TB, company ledger.CompanyID, spec provision.ClientSpec) *wire.ClientProfile {
	t.Helper()
	profile, err := c.GetMember(company).BuildClientProfile(c.environment, spec, c.GetAddress)
	RequireNoError(t, err)
	return profile
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ReceiveValue returns the next value of channel, or ends the test after a timeout.
func ReceiveValue[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(waitTimeout):
		t.Fatalf("no value within %s", waitTimeout)
		panic("unreachable")
	}
}

// WaitUntil polls condition until it holds, or ends the test after a timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s", waitTimeout, description)
		}
	}
}
