package config

// RevisionTagsName is the file of an update that has its RevisionTags.
const RevisionTagsName = "revision-tags.json"

// RevisionTags has a random transport.Authority.RevisionTag for each of the last revisions that a company directory has issued.
// An old copy of the directory issues the same revisions again, with other tags.
type RevisionTags map[uint64][]byte

// LoadRevisionTags returns nil for an update without any, such as one of v0.3.0.
func LoadRevisionTags(updateDirectory string) (tags RevisionTags, _ error) {
	err := loadUpdateFile(updateDirectory, RevisionTagsName, &tags)
	return tags, err
}

// Save adds t to the update in updateDirectory.
func (t RevisionTags) Save(updateDirectory string) error {
	return saveUpdateFile(updateDirectory, RevisionTagsName, t)
}
