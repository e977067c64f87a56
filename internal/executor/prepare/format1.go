package prepare

import "pinegate.example/cordon/internal/submission"

// authenticateFormat1 verifies the client signatures of an opened part. Since format 2 the orderers do that.
func (s *Stage) authenticateFormat1(p part) {
	opened := make([]*submission.Opened, len(p.submissions))
	for index, entry := range p.submissions {
		opened[index] = entry.Opened
	}
	s.Keys.GetOpener(p.group.header).Authenticate(opened)
}
