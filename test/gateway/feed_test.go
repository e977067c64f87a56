package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
)

func (c *consortium) testFeed(t *testing.T) {
	c.maker.putRecord(t, "all", "feed/before", "")
	restarted := c.startGateway(t, "supplier")
	feed := restarted.openFeed(t, "all/feed?prefix=feed/")
	start := feed.expectEvent(t, "start", "")
	restarted.SignalGroup(syscall.SIGTERM)
	if last := feed.expectEvent(t, "problem", "shutting down"); last.id != start.id {
		t.Errorf("the last event has the ID %d, expected %d", last.id, start.id)
	}
	require.NoError(t, restarted.WaitForExit())

	// The unread stream has more bytes than its socket buffers, and must delay nobody else.
	unread := c.supplier.openFeed(t, fmt.Sprint("all/feed?prefix=feed/&after=", start.id))
	var positions []uint64
	for index := range 8 {
		positions = append(positions, c.supplier.putRecord(t, "all", fmt.Sprint("feed/", index), strings.Repeat("\x01", 256<<10)))
	}
	expectChanges := func(feed *eventReader, after uint64, positions []uint64) {
		feed.expectEvent(t, "start", fmt.Sprintf(`{"position":%d}`, after))
		for _, position := range positions {
			if change := feed.expectEvent(t, "", `"company":"supplier"`); change.id != position {
				t.Fatalf("the change has the ID %d, expected %d", change.id, position)
			}
		}
	}
	expectChanges(unread, start.id, positions)

	target := fmt.Sprint("all/feed?prefix=feed/&after=0&until=", positions[6])
	feed = c.maker.openFeed(t, target, fmt.Sprint("Last-Event-ID: ", positions[4]))
	expectChanges(feed, positions[4], positions[5:7])
	end := feed.expectEvent(t, "end", "")
	_, err := feed.input.ReadByte()
	require.ErrorIs(t, err, io.EOF)
	c.maker.expect(t, 204, "", "GET "+target, "", fmt.Sprint("Last-Event-ID: ", end.id))
	for _, path := range []string{"all/feed", "all/records", "all/record?key=feed/0"} {
		// The requests share a connection, so one that did not end would block the next.
		response, err := c.maker.client.Do(c.maker.buildRequest(newContext(t), "HEAD "+path, "", "Accept: application/x-ndjson"))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if isStream := !strings.Contains(path, "key="); response.StatusCode != http.StatusOK || isStream != (response.Header.Get("X-Accel-Buffering") == "no") {
			t.Errorf("HEAD %s got %d and the headers %v", path, response.StatusCode, response.Header)
		}
	}
	c.maker.expect(t, 400, "position_not_reached", "GET all/feed", "", "Last-Event-ID: 999999999")
}

// testFeedThroughFailures kills each orderer of one shard in turn, so one of them has the gateway's connection.
func (c *consortium) testFeedThroughFailures(t *testing.T) {
	feeds := []*eventReader{c.maker.openFeed(t, "maker-a/feed?prefix=doses/&after=0")}
	if feed := c.openManualFeed(t); feed != nil {
		feeds = append(feeds, feed)
	}
	earlier := decodeBody[page[any]](t, c.maker.expect(t, 200, "", "GET maker-a/changes?prefix=doses/", "").body)
	for _, feed := range feeds {
		feed.expectEvent(t, "start", `{"position":0}`)
		for range earlier.Items {
			feed.expectEvent(t, "", "")
		}
	}
	c.KillNodes(c.FindNode("maker-a-s0-executor0"))
	var killed []local.Node
	for ordererIndex := range 4 {
		c.StartNodes(killed...)
		killed = []local.Node{c.FindNode(fmt.Sprint("maker-a-s0-orderer", ordererIndex))}
		c.KillNodes(killed...)
		for index := range 4 {
			key := fmt.Sprint("doses/", ordererIndex, "/", index)
			position := c.maker.putRecord(t, "maker-a", key, "1")
			for _, feed := range feeds {
				if change := feed.expectEvent(t, "", `"key":"`+key+`"`); change.id != position {
					t.Fatalf("the change has the ID %d, expected %d", change.id, position)
				}
			}
		}
	}
}
