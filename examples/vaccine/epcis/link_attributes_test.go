package epcis

import "testing"

func TestIDIncludesLinkAttributes(t *testing.T) {
	groupIndexes := map[string]int{}
	groups := [][]string{
		{"/21/1", "/ser/1?linkType=all#top", "?21=1"},
		{"/10/A/21/1", "/lot/%41/ser/1", "/21/1?10=A", "/10/A/21/1?10=A"},
		{"/10/B/21/1"},
		{"/22/V/21/1"},
		{"/21/1?17=280131&3103=000500", "/21/1?3103=000500&exp=280131"},
		{"/21/1?17=290131&3103=000500"},
		{"/21/1?17=280131&3103=000600"},
	}
	for index, suffixes := range groups {
		for _, suffix := range suffixes {
			id := readEvents(t, buildJSONEvent(`,"epcList":["https://example.com/01/09521234000174`+suffix+`"]`))[0].ID
			if _, exists := groupIndexes[id]; !exists {
				groupIndexes[id] = len(groupIndexes)
			}
			if groupIndexes[id] != index {
				t.Fatalf("%s has the ID of group %d, expected %d", suffix, groupIndexes[id], index)
			}
		}
	}
}
