package importer

import (
	"fmt"
	"strings"
	"testing"
)

func TestLastKeyWithoutDigitBelowNumberedKeysIsAmbiguous(t *testing.T) {
	const table = "id,site\nL-7,Basel\nL-8,Lyon\n"
	for content, expectedLines := range map[string]string{
		table + "Approved by,Ann\n":                  "4",
		table + "Geprüft von,Ann\nDatum,9.1.2027\n":  "4-5",
		table + "Approved by,Ann\nL-9,Bern\n":        "",
		table + "spare,Ann\nL-9,Bern\nlost,Geneva\n": "",
		table + "a,x\nb,x\nc,x\nd,x\ne,x\nf,x\n":     "",
		table + "a,x\nb,x\nc,x\nd,x\ne,x\nEnd,\n":    "9",
		table + "Page 1 of 1,Ann\n":                  "4",
		"id,site\nUSD,x\nEUR,x\nApproved by,Ann\n":   "4",
		"id,site\nL-7,Basel\nspare,Lyon\n":           "",
	} {
		_, err := readKeys(t, Options{}, content)
		if (err == nil) != (expectedLines == "") || err != nil && !strings.Contains(fmt.Sprint(err), "--record-lines "+expectedLines+",") {
			t.Errorf("%q gives the error %v, expected the ambiguous lines %q", content, err, expectedLines)
		}
	}
}
