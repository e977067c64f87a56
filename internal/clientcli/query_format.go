package clientcli

import (
	"pinegate.example/cordon/client"
)

const timeLayout = "2006-01-02T15:04:05.000Z07:00"

// appendFields appends a line of tab-separated fields. formatText quotes any field that has a tab.
func appendFields(line []byte, fields ...string) []byte {
	for _, field := range fields {
		line = append(append(line, field...), '\t')
	}
	line[len(line)-1] = '\n'
	return line
}

func appendRecordText(line []byte, record client.Record) []byte {
	return appendFields(line, formatText(record.Key), formatValue(record.Value))
}

func appendVersionText(line []byte, version client.Version) []byte {
	if version.Position == 0 {
		return appendFields(line, "genesis", "-", "-", "-", formatValue(version.Value))
	}
	return appendFields(line, version.ID.String(), version.Time.Format(timeLayout),
		formatText(version.Author.Company), formatClient(version.Author), formatValue(version.Value))
}

// appendChangeText appends a line for the transaction, and an indented one per write and event.
func appendChangeText(lines []byte, change client.Change) []byte {
	lines = appendFields(lines, change.ID.String(), change.Time.Format(timeLayout), formatText(change.Author.Company), formatClient(change.Author))
	for _, write := range change.Writes {
		switch {
		case write.Exists:
			lines = appendFields(lines, "", "put", formatText(write.Key), formatValue(write.Value))
		case write.IsPurged:
			lines = appendFields(lines, "", "purge", formatText(write.Key))
		default:
			lines = appendFields(lines, "", "delete", formatText(write.Key))
		}
	}
	for _, event := range change.Events {
		lines = appendFields(lines, "", "event", formatText(event.Contract+"."+event.Name), formatText(string(event.Data)))
	}
	return lines
}

func formatClient(author client.Author) string {
	if author.Roles == "" {
		return formatText(author.Client)
	}
	return formatText(author.Client + "(" + author.Roles + ")")
}
