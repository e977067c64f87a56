package promises

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
)

const purgerRole = "purger"

// purgeFlow is the only one whose purges apply.
var purgeFlow = flow{company: "a", collection: "a+c"}

// approvePurgers runs before the nodes start. The retention outlasts the run.
func (in *injector) approvePurgers(l layout) {
	for collection, purgers := range l.Purgers {
		for _, member := range l.Members[collection] {
			in.runAs(member, "collection retain --collection %s --log 30d --versions 30d --purgers %s", collection, strings.Join(purgers, ","))
			in.updateNodes(member, in.t.TempDir())
		}
	}
}

// submitSecretRequest writes a key, often with a call's event, or purges it, also without the right.
func (w *worker) submitSecretRequest() {
	put := operation{Kind: "put", Key: drawElement(w.Rand, secretKeys...), Data: w.drawBytes(drawElement(w.Rand, 8, 100))}
	s, purge := w.primary, operation{Kind: "purge", Key: put.Key}
	operations := []operation{put, w.drawCall()}[:1+w.IntN(2)]
	if w.drawOneIn(2) {
		s = drawElement(w.Rand, w.purger, w.purger, w.purger, w.primary, w.users[0])
		operations = drawElement(w.Rand, []operation{purge}, []operation{put, purge, w.drawIncrement()}, []operation{purge, put})
	}
	w.submitRequest(s, w.newRequest(s, operations))
}

// recordFinalPurge makes even the shortest run purge a value that queries then ask for.
func (ld *load) recordFinalPurge(t *testing.T) {
	w, key := ld.workers[slices.IndexFunc(ld.workers, func(w *worker) bool { return w.flow == purgeFlow })], secretKeys[0]
	submit := func(s *session, operations ...operation) uint64 {
		a := ld.submitRequest(s, w.newRequest(s, operations), finalTimeout)
		if a.Status != client.StatusApplied {
			t.Errorf("a final transaction did not apply: %s", a.call)
		}
		return a.Position
	}
	submit(w.users[0], operation{Kind: "put", Key: secretKeys[1]}, operation{Kind: "put", Key: secretKeys[2]})
	written := submit(w.primary, operation{Kind: "put", Key: key, Data: []byte("secret")})
	purged := submit(w.purger, operation{Kind: "purge", Key: key})
	for _, s := range []*session{w.secondary, w.gateway} {
		for _, q := range []*query{
			{Kind: queryGet, Keys: secretKeys, At: &written}, {Kind: queryScan, Key: "secret/", At: &written, IsReversed: true},
			{Kind: queryHistory, Key: key}, {Kind: queryFeed, After: written - 1, At: &purged},
		} {
			q.Collection = w.flow.collection
			ld.recordQuery(s, s, q, 1000, finalTimeout)
		}
	}
}

func (r *request) writesAfterPurge() bool {
	var purgedKeys []string
	for _, o := range r.Operations {
		if o.Kind == "purge" {
			purgedKeys = append(purgedKeys, o.Key)
		} else if slices.ContainsFunc(o.listWrittenKeys(), func(key string) bool { return slices.Contains(purgedKeys, key) }) {
			return true
		}
	}
	return false
}

// isPurgeRefused lets a purger be refused only before the first purge, since the members' approval may be pending until then.
func (s *collectionState) isPurgeRefused(c *call) bool {
	return c.Request.hasOperation("purge") &&
		(!slices.Contains(s.purgers, c.Request.Credential.Company) || len(s.purges) == 0 && c.Reason == client.ReasonPurgeNotApproved)
}

func (s *collectionState) recordPurges(applied *call) {
	for _, o := range applied.Request.Operations {
		if o.Kind == "purge" {
			s.purges[o.Key] = append(s.purges[o.Key], applied)
		}
	}
}

// findPurge returns the first purge that covers version, or nil.
func (s *collectionState) findPurge(version record) *call {
	for _, purge := range s.purges[version.Key] {
		if version.Position <= purge.Position {
			return purge
		}
	}
	return nil
}

func hasPurgedWrite(each item) bool {
	return slices.ContainsFunc(each.Writes, func(write record) bool { return write.IsPurged })
}

// hidePurgedVersions applies the purges to expected, the model's answer to q at position. A purge that q must have
// seen hides a version, and one that was sent after q ended does not. For any other, the answer itself decides.
func (c *checker) hidePurgedVersions(q *query, position uint64, expected []item) (visible []item) {
	state, isShown, hasEvents := c.records[q.Collection], map[record]bool{}, map[uint64]bool{}
	for _, each := range q.Items {
		hasEvents[each.Position] = each.Events != ""
		for _, write := range each.Writes {
			isShown[write] = true
		}
	}
	mayBePurged := func(version record) bool {
		purge := state.findPurge(version)
		return purge != nil && state.periods[purge.Request].start < q.End
	}
	var completedPosition uint64
	if q.Via == "" {
		completedPosition = c.observations.findPosition(observer{anyClient, q.Collection}, q.Start)
	}
	for _, each := range expected {
		if q.Kind == queryFeed {
			position = each.Position
			// A feed of another prefix may still show the events.
			index, _ := sort.Find(len(state.changes), func(index int) int { return cmp.Compare(position, state.changes[index].Position) })
			if q.Key != "" && !hasEvents[position] && slices.ContainsFunc(state.changes[index].Writes, mayBePurged) {
				each.Events = ""
			}
		}
		each.Writes = slices.Clone(each.Writes)
		for index, write := range each.Writes {
			if mayBePurged(write) && (state.findPurge(write).Position <= max(position, completedPosition) || !isShown[write]) {
				each.Writes[index].value, each.Events = value{Position: write.Position, IsPurged: true}, ""
			}
		}
		if q.Kind != queryScan || !hasPurgedWrite(each) {
			visible = append(visible, each)
		}
	}
	return visible
}
