package client

import (
	"testing"

	"pinegate.example/cordon/internal/wire"
)

func TestChangePageEndsAtTheFirstHorizon(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		// The horizon advances as fast as the reader, which therefore never catches up.
		c.SetQueryHandler(func(request *wire.Query) *wire.QueryPage {
			after := request.GetFeed().After
			return &wire.QueryPage{Horizon: after + 20, ResumePosition: after + 10, IsTruncated: true}
		})
		page, err := c.client.GetChangePage(t.Context(), Query{Collection: "maker"}, "", 0)
		if err != nil || page.Position != 20 || page.Cursor == "" {
			t.Errorf("the page is %+v with error %v, expected position 20 and a cursor", page, err)
		}
	})
}
